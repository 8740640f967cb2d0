package dev.leasehold.server.reshape;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.server.FakeEnv;
import dev.leasehold.server.reshape.MoveMessages.Begin;
import dev.leasehold.server.reshape.MoveMessages.Seal;
import dev.leasehold.server.reshape.MoveMessages.Step;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Report;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A source's leader that has been deposed and does not know it, so that its own map stays old. */
class HandoversTest implements Leadership {
  private static final List<Address> SOURCE = List.of(new Address("source", 1));
  private static final Address COORDINATOR = new Address("coordinator", 1);
  private static final RangeMap BASE =
      RangeMap.founding(List.of(SOURCE, List.of(new Address("target", 1))));
  private static final Move MOVE = Move.of(BASE, 0, 1, RangeMap.SPACE / 4);

  private final FakeEnv env = new FakeEnv(SOURCE.get(0));
  private final Rpc rpc = new Rpc(env);
  private final Holdings holdings = new Holdings(0, BASE);
  private final Handovers handovers =
      new Handovers(
          env,
          rpc,
          Tier.SHARDS,
          BASE::replicas,
          holdings,
          new HoldingsTest.Records(),
          this,
          MapMemory.NONE,
          new Verdict(false));

  @Test
  void aMoveEndsWhenItsTargetHasBeenRemoved() {
    assertThat(survey(MOVE).moving()).isTrue();
    confirm(MOVE);
    turn();
    assertThat(env.sent).anyMatch(m -> m instanceof Request call && call.body() instanceof Begin);

    RangeMap emptied = Move.of(BASE, 1, 0, RangeMap.SPACE / 2).next();
    handovers.learn(emptied.with(3, List.of(SOURCE, List.of())));
    turn();
    turn();

    assertThat(survey(null).moving()).isFalse();
  }

  @Test
  void aSealHoldsOnlySoManyBytesOfRequests() {
    holdings.apply(new Seal(1, MOVE), new HoldingsTest.Records());
    for (int call = 0; call < 100; call++) {
      handovers.redirect(COORDINATOR, call, 4 << 20, () -> {});
    }
    handovers.redirect(COORDINATOR, 100, 0, () -> {});
    assertThat(env.sent).hasSize(100 - 16).allMatch(Busy.class::isInstance);
  }

  private Report survey(Move move) {
    handovers.serve(COORDINATOR, 1, new Survey(0, BASE, move));
    return (Report) ((Reply) env.sent.get(env.sent.size() - 1)).body();
  }

  private void confirm(Move move) {
    Request question = (Request) env.sent.get(0);
    Progress progress = new Progress(new Plan(BASE, new TreeMap<>(), move), 0, "");
    rpc.receive(COORDINATOR, new Reply(question.call(), progress));
  }

  private void turn() {
    env.stall(20);
    var unused = rpc.endTurn();
    unused = handovers.run(env.nanos());
  }

  @Override
  public void propose(Step step, Runnable then) {
    then.run();
  }

  @Override
  public void settle(Predicate<Key> keys) {}
}
