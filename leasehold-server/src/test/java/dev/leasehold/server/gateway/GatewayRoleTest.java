package dev.leasehold.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.Leading;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.server.FakeEnv;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.lang.reflect.Proxy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gateway whose store answers nothing. */
class GatewayRoleTest {
  private static final Address MEMBER = new Address("member", 1);

  private final FakeEnv env = new FakeEnv(new Address("gateway", 1));
  private final GatewayRole role = new GatewayRole(env, new Rpc(env), 1 << 30);
  private int atTheStore;

  @BeforeEach
  void serve() {
    role.serve(
        (Store)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Store.class},
                (proxy, method, arguments) -> {
                  if (method.getReturnType() == Call.class) {
                    atTheStore++;
                    return (Call) () -> atTheStore--;
                  }
                  return 0L;
                }));
  }

  @Test
  void itDrawsNoMemberInWhileItsRequestsAreStuck() {
    read(1);
    role.receive(MEMBER, new Probe(7));
    pass(150);
    role.receive(MEMBER, new Probe(8));

    assertThat(env.sent).containsExactly(new Leading(7));
  }

  @Test
  void aRequestGoesToTheStoreTwiceAtMostAndIsHandedBackInTheEnd() {
    for (int i = 0; i < 5; i++) {
      read(1);
    }
    assertThat(atTheStore).isEqualTo(2);

    pass(16_000);

    assertThat(atTheStore).isZero();
    assertThat(env.sent).containsExactly(new Busy(1));
  }

  @Test
  void aBurstIsTakenButALongQueueThatIsLateTakesNoMore() {
    for (int call = 0; call < 5000; call++) {
      read(call);
    }
    pass(300);
    read(5000);

    assertThat(env.sent).containsExactly(new Busy(5000));
  }

  @Test
  void lateReadsMakeItRefuseNothingElse() {
    for (int call = 0; call < 5000; call++) {
      read(call);
    }
    pass(300);
    role.receive(MEMBER, new Request(5000, new ClaimKey(new Key("gold", "bob"), 1)));

    assertThat(env.sent).isEmpty();
    assertThat(atTheStore).isEqualTo(5001);
  }

  private void read(long call) {
    role.receive(MEMBER, new Request(call, new ReadKey(new Key("gold", "ada"))));
  }

  private void pass(long millis) {
    env.stall(millis);
    role.endTurn();
  }
}
