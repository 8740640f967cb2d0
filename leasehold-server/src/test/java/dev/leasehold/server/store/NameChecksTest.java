package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.store.Attachment.NewNames;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A commit that brings callers' names which its owner has not looked up. */
class NameChecksTest extends ThreeShards {
  private static final Address OTHER_MEMBER = new Address("member", 2);

  private static RequestId id(String name, long afterMillis) {
    return RequestId.of(name, Instant.ofEpochMilli(TestShards.START_MILLIS + afterMillis));
  }

  /** Each version has another time, as a retry does that has not kept its first. */
  private Commit order(String name, long version, Key... keys) {
    return order(id(name, 2000 * version), version, keys);
  }

  private Commit order(RequestId id, long version, Key... keys) {
    Receipt receipt = new Receipt(id, 0, Receipt.Outcome.APPLIED, null);
    Commit plain = cluster.commitOf(new Row(version, 0, new byte[0], null), List.of(receipt), keys);
    NewNames names = new NewNames(List.of(id));
    return plain.withOnly(plain.writes().stream().map(write -> write.with(names)).toList());
  }

  private boolean lands(Commit commit) {
    return cluster.commit(commit).join();
  }

  @Test
  void landsOnlyIfTheNameIsNewToItsKey() {
    assertThat(lands(order("sword", 1, a))).isTrue();
    assertThat(lands(order("sword", 2, a))).isFalse();
    assertThat(lands(order("shield", 2, a))).isTrue();
    assertThat(lands(order("sword", 1, b))).isTrue();
    assertThat(cluster.versions(a, b)).containsExactly(2L, 1L);
  }

  @Test
  void eachShardChecksItsOwnPart() {
    cluster.commit(1, a, c);
    assertThat(lands(order("sword", 1, b))).isTrue();
    assertThat(lands(order("sword", 2, a, b, c))).isFalse();
    assertThat(lands(order("sword", 2, b, a, c))).isFalse();
    assertThat(lands(order("shield", 2, a, b, c))).isTrue();
    assertThat(cluster.versions(a, b, c)).containsOnly(2L);
  }

  @Test
  void aNameIsFoundInACommitThatIsAcknowledgedButOnlyPreparedHere() {
    cluster.stop(Finish.class::isInstance);
    assertThat(lands(order("sword", 1, a, b))).isTrue();
    assertThat(lands(order("sword", 2, b))).isFalse();
    assertThat(lands(order("shield", 2, b))).isTrue();
  }

  @Test
  void aResendDoesNotTakeItsOwnNameForAUsedOne() {
    for (Commit commit : List.of(order("sword", 1, a), order("shield", 1, b, c))) {
      assertThat(lands(commit)).isTrue();
      assertThat(lands(commit)).isTrue();
    }
  }

  @Test
  void norDoesOneThatComesWhileItsPartIsPrepared() {
    Commit commit = order("sword", 1, a, b);
    cluster.stop(Prepare.class::isInstance);
    var first = cluster.commit(commit);
    var second = cluster.commit(commit);
    cluster.resume();
    assertThat(List.of(first.join(), second.join())).containsOnly(true);
  }

  @Test
  void aNewLeaderFirstAppliesWhatItsPredecessorCommitted() {
    assertThat(lands(order("sword", 1, a))).isTrue();
    home.changeLeader(false, true);
    var reuse = cluster.commit(order("sword", 2, a));
    cluster.pass(500);
    assertThat(reuse.reply).isNull();
    home.resume();
    assertThat(reuse.join()).isFalse();
  }

  @Test
  void theCommitsThatWaitForTheirCheckTakeABoundedPartOfTheHeap() {
    home.changeLeader(false, true);
    Row large = new Row(1, 0, new byte[0], new byte[Limits.MAX_VALUE_BYTES]);
    Commit plain = cluster.commitOf(large, List.of(), a);
    NewNames names = new NewNames(List.of(id("sword", 2000)));
    Commit commit = plain.withOnly(List.of(plain.writes().get(0).with(names)));
    for (int call = 1001; call <= 1020; call++) {
      Request request = new Request(call, GroupId.shard(0), new CommitWrites(commit));
      cluster.deliver(new TestShards.Packet(OTHER_MEMBER, home.replicas().get(1), request));
    }
    cluster.settle();

    assertThat(cluster.delivered).filteredOn(each -> each.message() instanceof Busy).hasSize(4);
    home.resume();
    assertThat(lands(order("shield", 2, a))).isTrue();
  }

  @Test
  void aWriteThatFollowsACommitWhichIsStillInTheLogIsRejected() {
    assertThat(lands(order("bow", 1, a))).isTrue();
    home.pause();
    var first = cluster.commit(order("sword", 2, a));
    var second = cluster.commit(order("sword", 3, a));
    home.resume();
    assertThat(first.join()).isTrue();
    assertThat(second.join()).isFalse();
  }

  @Test
  void anIdThatTheShardMayHaveForgottenIsRejected() {
    cluster.pass(3 * TestShards.RETENTION.toMillis());
    assertThat(lands(order(id("sword", 0), 1, a))).isFalse();
  }
}
