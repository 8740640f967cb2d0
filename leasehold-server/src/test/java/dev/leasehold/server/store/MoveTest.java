package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Report;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.TestShards.Packet;
import dev.leasehold.server.store.TestShards.Pending;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What must move with a shard's keys, and what a move must wait for. Shard 0 gives all to 1. */
class MoveTest {
  private final TestShards cluster = new TestShards(3);
  private final RangeMap before = cluster.map();
  private final Move move = Move.of(before, 0, 1, before.share(0));
  private final Key moving = cluster.claimed(0, "moving");
  private final Key other = cluster.claimed(2, "other");

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void aDirectReadAtTheTargetStillWaitsOutTheLastCommit() {
    cluster.pass(1000);
    cluster.commit(1, moving).join();
    startMove();

    Store.Reading reading = cluster.read(moving).join();
    assertThat(report(1).map()).isEqualTo(move.next());
    assertThat(reading.row().version()).isOne();
    assertThat(reading.waitNanos()).isGreaterThan(30 * Timing.MILLISECOND_NANOS);
  }

  @Test
  void theEpochAndAResendOfTheLastCommitAreKnownAtTheTarget() {
    Commit commit = cluster.commitOf(1, moving);
    cluster.commit(commit).join();
    cluster.claim(moving, 5).join();
    startMove();

    assertThat(cluster.commit(commit).join()).isTrue();
    assertThat(cluster.claim(moving, 4).join().row()).isNull();
    assertThat(cluster.commit(2, moving).join()).isFalse();
  }

  @Test
  void aCommitThatIsDecidedElsewhereLandsBeforeItsKeyMoves() {
    cluster.stop(body -> body instanceof Finish);
    assertThat(cluster.commit(1, other, moving).join()).isTrue();
    startMove();
    assertThat(report(1).map()).isEqualTo(before);

    cluster.pass(100);
    assertThat(report(1).map()).isEqualTo(move.next());
    assertThat(cluster.versions(other, moving)).containsExactly(1L, 1L);
  }

  @Test
  void aLockWhoseHomeIsSilentHoldsUpTheMoveAndNoOtherKey() {
    Key free = cluster.claimed(0, "free");
    cluster.shards.get(2).pause();
    cluster.stop(body -> body instanceof SpanMessages.Resolve);
    cluster.commit(1, other, moving);
    startMove();

    Pending<Boolean> held = cluster.commit(1, free);
    cluster.pass(150);
    assertThat(held.reply).isTrue();
    assertThat(report(1).map()).isEqualTo(before);
  }

  @Test
  void aShardWithNoKeysIsNeededUntilTheOthersKnowItsDecisions() {
    cluster.stop(body -> body instanceof Finish);
    assertThat(cluster.commit(1, moving, other).join()).isTrue();
    startMove();
    assertThat(report(0).map().share(0)).isZero();
    assertThat(report(0).needed()).isTrue();

    cluster.resume();
    assertThat(report(0).needed()).isFalse();
  }

  @Test
  void aReceiptThatHasMovedIsFoundByItsName() {
    RequestId id = new RequestId("order", 0, 0, TestShards.START_MILLIS);
    Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, null);
    Row row = new Row(1, 0, new byte[0], new byte[1]);
    cluster.commit(cluster.commitOf(row, List.of(receipt), moving)).join();
    startMove();
    cluster.pass(2000);
    RequestId later = new RequestId("order", 0, 0, TestShards.START_MILLIS + 2000);
    assertThat(cluster.findReceipt(moving, later).join().receipt()).isEqualTo(receipt);
  }

  @Test
  void theSourceKeepsNoRecordOfWhatHasMoved() {
    cluster.commit(1, moving).join();
    startMove();
    cluster.pass(2000);
    assertThat(cluster.shards.get(0).count(Records.KEYS, Kinds.END)).isZero();
  }

  @Test
  void aLateOrderOfTheCoordinatorBeforeARebuildLosesNoWrite() {
    cluster.stop(body -> body instanceof Survey survey && survey.move() != null);
    cluster.order(move).call.cancel();
    cluster.planned = null;
    assertThat(report(0).moving()).isFalse();

    assertThatOneShardServesAfterTheNewCoordinatorsChange();
  }

  @Test
  void itsLateConfirmationLosesNoneEither() {
    cluster.stop(body -> body instanceof Progress);
    startMove();
    cluster.planned = null;
    assertThat(report(0).moving()).isFalse();

    assertThatOneShardServesAfterTheNewCoordinatorsChange();
  }

  /** The source is slow to hear its target, and hears first that a shard has been added. */
  private void assertThatOneShardServesAfterTheNewCoordinatorsChange() {
    List<Packet> late = List.copyOf(cluster.stopped);
    assertThat(late).isNotEmpty();
    cluster.stop(
        body ->
            isA("Session", body)
                && cluster.delivered.stream().anyMatch(packet -> isA("Adopt", packet.body())));
    late.forEach(cluster::deliver);
    cluster.pass(100);
    List<List<Address>> grown = new ArrayList<>(before.groups());
    grown.add(List.of(new Address("added", 1)));
    cluster.call(0, new Survey(0, before.with(1, grown), null)).join();

    assertThat(cluster.commit(1, moving).join()).isTrue();
    assertThat(cluster.call(1, new ReadKey(moving)).join()).isInstanceOf(MapIs.class);
  }

  private static boolean isA(String name, Message body) {
    return body.getClass().getSimpleName().equals(name);
  }

  private void startMove() {
    cluster.order(move).join();
  }

  private Report report(int shard) {
    return (Report) cluster.call(shard, new Survey(shard, before, null)).join();
  }
}
