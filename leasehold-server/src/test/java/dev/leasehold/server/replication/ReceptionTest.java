package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.server.FakeEnv;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReceptionTest {
  private static final Address SELF = new Address("replica", 1);

  @Test
  void anElectionHoldsOnlySoManyBytesOfRequests() throws IOException {
    FakeEnv env = new FakeEnv(SELF);
    ReplicaSettings settings =
        new ReplicaSettings("numbers", SELF, List.of(SELF), null, Path.of("unused"), 1 << 20);
    var host =
        new RoleHost<CompletableFuture<Boolean>>(
            env, settings, null, tasks -> {}, term -> false, null, level -> {}, failure -> {});
    host.createRole(NumbersRole::new);
    host.caughtUp();
    Reception reception = new Reception(host, new NoMemory(), order -> {});

    for (int election = 0; election < 2; election++) {
      env.sent.clear();
      host.follow(null);
      for (int call = 0; call < 100; call++) {
        reception.receive(SELF, new Request(call, GroupId.UNNAMED, new Verdict(true)));
      }
      assertThat(env.sent).hasSize(100 - 16).allMatch(Busy.class::isInstance);
      env.stall(1000);
      var unused = reception.endTurn();
    }
  }
}
