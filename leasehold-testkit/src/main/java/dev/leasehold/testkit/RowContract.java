package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.Limits;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** The part of {@link StoreContract} about claims, commits and reads. */
abstract class RowContract extends ContractFixture {
  @Test
  void anAbsentKeyIsReadAndClaimedWithNoValue() throws Exception {
    StoreClient store = connect(LONG);
    assertThat(store.read(ada).row().value()).isNull();
    assertThat(store.read(ada).waitNanos()).isNotPositive();
    Store.Claim claim = store.claim(ada, epoch);
    assertThat(claim.epoch()).isEqualTo(epoch);
    assertThat(rowOf(claim).value()).isNull();
    assertThat(rowOf(claim).ledger()).isEmpty();
    assertThat(rowOf(claim).newestRequestMillis()).isZero();
  }

  @Test
  void theNextOwnerAndAnyReaderGetTheWholeRow() throws Exception {
    StoreClient first = connect(LONG);
    StoreClient second = connect(LONG);
    Write write = firstWrite(first, ada, "sword");
    assertThat(first.commit(commit(write))).isTrue();
    assertThat(second.read(ada).row()).usingRecursiveComparison().isEqualTo(write.row());
    assertThat(second.claim(ada, epoch + 1).row())
        .usingRecursiveComparison()
        .isEqualTo(write.row());
  }

  @Test
  void aClaimIsFencedOnlyBelowTheStoredEpoch() throws Exception {
    StoreClient store = connect(LONG);
    store.claim(ada, epoch + 5);
    assertThat(store.claim(ada, epoch + 5).row()).isNotNull();
    Store.Claim late = store.claim(ada, epoch);
    assertThat(late.row()).isNull();
    assertThat(late.epoch()).isEqualTo(epoch + 5);
  }

  @Test
  void aRowNamesTheOwnerOfItsEpochUntilThatHasEnded() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().namesOwners());
    assertThat(store.read(ada).owner()).isEqualTo(Store.Reading.UNKNOWN);
    long version = rowOf(store.claimFor(7, ada, epoch)).version();
    assertThat(store.commit(commit(write(ada, epoch, version + 1, "sword")))).isTrue();
    assertThat(store.claim(ada, epoch).row()).isNotNull();
    assertThat(store.read(ada).owner()).isEqualTo(7);
    assertThat(store.read(ada).epoch()).isEqualTo(epoch);

    store.claimFor(Store.Reading.NOBODY, ada, epoch);

    assertThat(store.read(ada).owner()).isEqualTo(Store.Reading.NOBODY);
    assertThat(store.read(ada).epoch()).isEqualTo(epoch);
    assertThat(store.commit(commit(write(ada, epoch, version + 2, "axe")))).isTrue();
  }

  @Test
  void anEpochHasOneOwner() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().namesOwners());
    store.claimFor(7, ada, epoch);
    assertThat(store.claimFor(7, ada, epoch).row()).isNotNull();

    Store.Claim second = store.claimFor(8, ada, epoch);

    assertThat(second.row()).isNull();
    assertThat(second.epoch()).isEqualTo(epoch);
    assertThat(store.read(ada).owner()).isEqualTo(7);
    store.claimFor(Store.Reading.NOBODY, ada, epoch);
    assertThat(store.claimFor(8, ada, epoch).row()).isNull();
    assertThat(store.claimFor(8, ada, epoch + 1).row()).isNotNull();
  }

  @Test
  void anOwnerOrAReleaseCountsOnlyForItsOwnEpoch() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().namesOwners());
    store.claimFor(7, ada, epoch + 1);
    store.claimFor(Store.Reading.NOBODY, ada, epoch);
    assertThat(store.read(ada).owner()).isEqualTo(7);

    store.claim(ada, epoch + 2);
    assertThat(store.read(ada).owner()).isEqualTo(Store.Reading.UNKNOWN);

    long version = rowOf(store.claimFor(8, ada, epoch + 3)).version();
    assumeTrue(store.read(ada).claimable());
    assertThat(store.commit(commit(write(ada, epoch + 4, version + 1, "axe").claiming()))).isTrue();
    assertThat(store.read(ada).owner()).isIn(Store.Reading.UNKNOWN, Store.Reading.NOBODY);
  }

  @Test
  void aClaimAloneFencesTheOldOwnersDelayedWrite() throws Exception {
    StoreClient old = connect(LONG);
    Write delayed = firstWrite(old, ada, "late");
    connect(LONG).claim(ada, epoch + 1);
    assertThat(old.commit(commit(delayed))).isFalse();
    assertThat(old.read(ada).row().value()).isNull();
  }

  @Test
  void aCommitNeedsExactlyTheEpochAndTheVersion() throws Exception {
    StoreClient store = connect(LONG);
    assertThat(store.commit(commit(write(ada, epoch, 1, "unclaimed")))).isFalse();
    Write right = firstWrite(store, ada, "right");
    long version = right.row().version();
    assertThat(store.commit(commit(write(ada, epoch + 1, version, "wrong")))).isFalse();
    assertThat(store.commit(commit(write(ada, epoch, version + 1, "wrong")))).isFalse();
    assertThat(store.commit(commit(right))).isTrue();
    assertThat(store.commit(commit(write(ada, epoch, version, "wrong")))).isFalse();
    assertThat(valueOf(store, ada)).isEqualTo("right");
  }

  @Test
  void aResendIsRecognisedEvenAfterANewClaim() throws Exception {
    StoreClient store = connect(LONG);
    for (int keys : new int[] {1, 12}) {
      List<Write> writes = firstWrites(store, "of" + keys, keys);
      Commit commit = commit(writes);
      assertThat(store.commit(commit)).isTrue();
      assertThat(store.commit(commit)).isTrue();
      writes.forEach(write -> store.claim(write.key(), epoch + 1));
      assertThat(store.commit(commit)).isTrue();
      assertThat(store.read(writes.get(0).key()).row().version())
          .isEqualTo(writes.get(0).row().version());
    }
  }

  @Test
  void aLateCopyUndoesNoLaterCommit() throws Exception {
    StoreClient store = connect(LONG);
    Write write = firstWrite(store, ada, "old");
    Commit first = commit(write);
    store.commit(first);
    store.commit(commit(next(write, "new")));
    store.commit(first);
    assertThat(valueOf(store, ada)).isEqualTo("new");
  }

  @Test
  void oneFencedKeyStopsTheWholeCommit() throws Exception {
    StoreClient store = connect(LONG);
    for (int fenced = 0; fenced < 6; fenced++) {
      List<Write> writes = firstWrites(store, "fenced" + fenced, 6);
      store.claim(writes.get(fenced).key(), epoch + 1);
      assertThat(store.commit(commit(writes))).isFalse();
      for (Write write : writes) {
        assertThat(rowOf(store.claim(write.key(), epoch + 2)).value()).isNull();
      }
    }
  }

  @Test
  void aKeyThatWasLentAgainAfterItsFenceStopsTheWholeCommit() throws Exception {
    StoreClient store = connect(LONG);
    List<Write> writes = new ArrayList<>(firstWrites(store, "lent", 6));
    Write stale = writes.get(3);
    store.claim(stale.key(), epoch + 1);
    writes.add(new Write(stale.key(), epoch + 1, stale.row(), List.of()));
    for (int order = 0; order < 2; order++) {
      assertThat(store.commit(commit(writes))).isFalse();
      Collections.reverse(writes);
    }
    for (Write write : writes) {
      assertThat(rowOf(store.claim(write.key(), epoch + 2)).value()).isNull();
    }
  }

  @Test
  void theNextCommitOfAThousandKeysMayComeAtOnceFromAnotherMember() throws Exception {
    List<StoreClient> members = List.of(connect(LONG), connect(LONG));
    List<Write> writes = firstWrites(members.get(0), "player", 1000);
    for (int round = 0; round < 6; round++) {
      assertThat(members.get(round % 2).commit(commit(writes))).isTrue();
      String value = "round " + round;
      writes = new ArrayList<>(writes.stream().map(write -> next(write, value)).toList());
      Collections.rotate(writes, 1);
    }
    for (Write write : writes.subList(0, 20)) {
      assertThat(valueOf(members.get(0), write.key())).isEqualTo("round 4");
    }
  }

  @Test
  void ofRivalCommitsInOneBatchAtMostOneLandsAndNoOtherIsHarmed() throws Exception {
    StoreClient client = connect(LONG);
    List<Write> writes = firstWrites(client, "key", 8);
    Write shared = writes.get(0);
    List<Commit> commits =
        List.of(
            commit(shared, writes.get(1), writes.get(2)),
            commit(writes.get(3), writes.get(4), shared),
            commit(writes.get(5), writes.get(6)),
            commit(writes.get(7)));
    List<Boolean> landed =
        client.together(
            commits.stream()
                .<Function<Consumer<Boolean>, Call>>map(c -> done -> client.store().commit(c, done))
                .toList());
    assertThat(landed.subList(0, 2)).contains(false);
    assertThat(landed.subList(2, 4)).containsOnly(true);
    assertThat(valueOf(client, writes.get(1).key()) != null).isEqualTo(landed.get(0));
    assertThat(valueOf(client, writes.get(4).key()) != null).isEqualTo(landed.get(1));
  }

  @Test
  void emptyAbsentAndHugeValuesAndOddKeysStayDistinct() throws Exception {
    StoreClient store = connect(LONG);
    byte[] huge = new byte[Limits.MAX_VALUE_BYTES];
    new Random(1).nextBytes(huge);
    Map<Key, byte[]> values =
        Map.of(
            key("a"),
            new byte[0],
            key("A"),
            huge,
            key("a\0"),
            new byte[] {0},
            key("\u00e9\ud83d\ude00'"),
            new byte[] {1},
            key("k".repeat(Limits.MAX_KEY_BYTES)),
            new byte[] {2},
            key("/b"),
            new byte[] {3},
            new Key(table + "/", "b"),
            new byte[] {4});
    List<Write> writes = new ArrayList<>();
    values.forEach(
        (key, value) -> {
          Row row = new Row(rowOf(store.claim(key, epoch)).version() + 1, 0, new byte[0], value);
          writes.add(new Write(key, epoch, row, List.of()));
        });
    assertThat(store.commit(commit(writes))).isTrue();
    values.forEach((key, value) -> assertThat(store.read(key).row().value()).isEqualTo(value));
  }

  @Test
  void aReadWaitsOutTheLastCommitsWindowWhateverFollowsIt() throws Exception {
    StoreClient store = connect(LONG);
    List<Write> writes = firstWrites(store, "key", 6);
    Duration window = Duration.ofMinutes(10);
    Commit commit = new Commit(epoch, ++sequence, (int) window.toMillis(), writes);
    long sentNanos = System.nanoTime();
    store.commit(commit);
    store.commit(commit);
    for (Write write : writes) {
      store.claim(write.key(), epoch + 1);
      long waitNanos = store.read(write.key()).waitNanos();
      long least = window.toNanos() - (System.nanoTime() - sentNanos);
      assertThat(waitNanos).isBetween(least, Timing.surelyAfter(window.toNanos()));
    }
  }

  @Test
  void aFirstCommitMayCarryItsClaim() throws Exception {
    StoreClient old = connect(LONG);
    StoreClient store = connect(LONG);
    Write stored = firstWrite(old, ada, "sword");
    old.commit(commit(stored));
    for (Key key : List.of(ada, key("absent"))) {
      Write first = claiming(store, key, epoch + 1, "axe");
      Commit commit = commit(first);
      assertThat(store.commit(commit)).isTrue();
      assertThat(store.commit(commit)).isTrue();
      assertThat(store.claim(key, epoch).row()).isNull();
      assertThat(store.commit(commit(next(first, "bow")))).isTrue();
      store.commit(commit);
      assertThat(valueOf(store, key)).isEqualTo("bow");
    }
    assertThat(store.read(ada).horizonMillis()).isLessThan(System.currentTimeMillis());
  }

  @Test
  void aCommitWithItsClaimIsRejectedAfterAnotherWriteOrAHigherClaim() throws Exception {
    StoreClient store = connect(LONG);
    Write overtaken = claiming(store, ada, epoch + 1, "stale");
    assertThat(store.commit(commit(firstWrite(store, ada, "sword")))).isTrue();
    assertThat(store.commit(commit(overtaken))).isFalse();
    assertThat(valueOf(store, ada)).isEqualTo("sword");

    Write fenced = claiming(store, ada, epoch + 2, "fenced");
    long version = rowOf(store.claim(ada, epoch + 3)).version();
    assertThat(store.commit(commit(fenced))).isFalse();
    assertThat(store.commit(commit(write(ada, epoch + 3, version + 1, "still owned")))).isTrue();
  }

  @Test
  void claimsAndPlainWritesShareACommitWholeOrNotAtAll() throws Exception {
    StoreClient store = connect(LONG);
    List<Write> writes = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      writes.add(claiming(store, key("cold" + i), epoch, "first"));
      writes.add(firstWrite(store, key("owned" + i), "first"));
    }
    Write lentBefore = writes.get(5);
    List<Write> twice = new ArrayList<>(writes);
    twice.add(claiming(store, lentBefore.key(), epoch + 1, "second"));
    assertThat(store.commit(commit(twice))).isFalse();
    writes.forEach(write -> assertThat(valueOf(store, write.key())).isNull());

    writes.set(5, twice.get(12));
    Commit commit = commit(writes);
    assertThat(store.commit(commit)).isTrue();
    assertThat(store.commit(commit)).isTrue();
    assertThat(store.commit(commit(writes.stream().map(w -> next(w, "next")).toList()))).isTrue();
  }

  /** Reads a key, and returns the write that may follow. Skips the test if none may. */
  private static Write claiming(StoreClient store, Key key, long epoch, String value) {
    Store.Reading reading = store.read(key);
    assumeTrue(reading.claimable());
    return write(key, epoch, reading.row().version() + 1, value).claiming();
  }

  @Test
  void aCancelledCallGetsNoReply() throws Exception {
    StoreClient client = connect(LONG);
    AtomicBoolean replied = new AtomicBoolean();
    client
        .engine()
        .execute(() -> client.store().claim(ada, epoch, c -> replied.set(true)).cancel());
    client.claim(ada, epoch + 1);
    client.claim(ada, epoch + 2);
    assertThat(replied).isFalse();
  }
}
