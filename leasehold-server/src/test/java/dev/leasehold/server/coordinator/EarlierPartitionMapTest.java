package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.DirectoryMessages.Locate;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.MapMessages.AskMap;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.FakeEnv;
import dev.leasehold.store.Key;
import java.util.List;
import org.junit.jupiter.api.Test;

class EarlierPartitionMapTest {
  @Test
  void theLeadersMapDisplacesAHigherVersionFromBeforeARebuild() {
    Layout present = Script.LAYOUT;
    RangeMap earlier = present.partitionMap().with(7, List.of(List.of(new Address("gone", 1))));
    FakeEnv env = new FakeEnv(Script.CLIENT);
    Rpc rpc = new Rpc(env);
    Routes routes = new Routes(rpc, present.with(Tier.PARTITIONS, earlier), Tier.PARTITIONS);
    Key key = new Key("bank", "north");
    routes.call(key, new Locate(key), reply -> {});
    env.stall(1000);
    rpc.endTurn();

    for (Message sent : List.copyOf(env.sent)) {
      if (sent instanceof Request request && request.body() instanceof AskMap) {
        Message map = new MapIs(Tier.PARTITIONS, present.partitionMap());
        rpc.receive(present.coordinators().get(0), new Reply(request.call(), map));
      }
    }
    assertThat(routes.map()).isEqualTo(present.partitionMap());
  }
}
