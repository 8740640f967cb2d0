package dev.leasehold.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * What every {@link Store} must do. Extend it in a JUnit test. Each test uses keys of its own, so
 * tests with the same retention may share a store.
 */
@Timeout(120)
public abstract class StoreContract {
  private static final Duration LONG = Duration.ofHours(24);
  private static final Duration SHORT = Duration.ofSeconds(1);

  /**
   * Rises from test to test, as real epochs do, so that one test's purge fences no other's claim.
   */
  private static final AtomicLong IDS = new AtomicLong();

  private final String table = UUID.randomUUID().toString();
  private final long epoch = IDS.addAndGet(1000);
  private final Key ada = key("ada");
  private long sequence;

  /**
   * Connects one more member to a store that keeps receipts for this long. Within a test the
   * retention is the same, and so must the store be. The subclass closes what it opened.
   */
  protected abstract StoreClient connect(Duration retention) throws Exception;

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
  void aReceiptIsKeptWithItsKeyAndOutlivesTheValue() throws Exception {
    StoreClient store = connect(LONG);
    Instant now = Instant.now();
    Receipt named =
        new Receipt(RequestId.of("order", now), -7, Receipt.Outcome.REFUSED, bytes("no"));
    Receipt generated =
        new Receipt(new RequestId("", 3, 4, now.toEpochMilli()), 8, Receipt.Outcome.APPLIED, null);
    Write write = firstWrite(store, ada, "sword");
    assertThat(store.commit(commit(archiving(write, named, generated)))).isTrue();
    assertThat(store.commit(commit(archiving(next(write, null), named)))).isTrue();
    for (Receipt receipt : List.of(named, generated)) {
      Store.Lookup found = store.findReceipt(ada, receipt.id());
      assertThat(found.receipt()).usingRecursiveComparison().isEqualTo(receipt);
      assertThat(found.horizonMillis()).isLessThan(now.toEpochMilli());
    }
    assertThat(store.findReceipt(key("bo"), named.id()).receipt()).isNull();
    assertThat(store.findReceipt(ada, RequestId.of("orde", now)).receipt()).isNull();
  }

  @Test
  void aCallersReceiptIsFoundByItsNameWhateverTheTime() throws Exception {
    StoreClient store = connect(LONG);
    Instant now = Instant.now();
    List<Receipt> receipts =
        Stream.of(now, now.plusSeconds(60), now.plus(Duration.ofDays(400)))
            .map(time -> new Receipt(RequestId.of("order", time), 7, Receipt.Outcome.APPLIED, null))
            .toList();
    Write write = firstWrite(store, ada, "sword");
    for (Receipt receipt : receipts) {
      assertThat(store.commit(commit(archiving(write, receipt)))).isTrue();
      write = next(write, null);
      for (Instant time : List.of(now.minusMillis(1), now.plus(Duration.ofDays(3)))) {
        assertThat(store.findReceipt(ada, RequestId.of("order", time)).receipt())
            .isEqualTo(receipt);
      }
    }
    for (Receipt receipt : receipts) {
      assertThat(store.findReceipt(ada, receipt.id()).receipt()).isEqualTo(receipt);
    }
  }

  @Test
  void erasingLeavesOnlyTheOutcomesOfTheKeysEarlierReceipts() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().canErase());
    Instant now = Instant.now();
    Receipt before = receipt("before", now);
    Receipt datedAhead = receipt("dated ahead", now.plusSeconds(600));
    Receipt alongside = receipt("alongside", now);
    Receipt datedBack = receipt("dated back", now.minusSeconds(600));
    Receipt mismatch =
        new Receipt(
            new RequestId("mismatch", 0, 0, before.id().issuedAtMillis()),
            7,
            Receipt.Outcome.APPLIED,
            Receipt.mismatch());
    Write first = archiving(firstWrite(store, ada, "sword"), before, datedAhead, mismatch);
    Write neighbour = archiving(firstWrite(store, key("bo"), "shield"), before);
    assertThat(store.commit(commit(first, neighbour))).isTrue();

    Write erase = erasing(archiving(next(first, null), alongside));
    Commit erasure = commit(erase);
    assertThat(store.commit(erasure)).isTrue();
    assertThat(store.commit(erasure)).isTrue();
    Write reborn = archiving(next(erase, "bow"), datedBack);
    assertThat(store.commit(commit(reborn))).isTrue();

    assertArchived(store, ada, before.erased(), datedAhead.erased(), alongside, datedBack);
    assertArchived(store, ada, mismatch.erased());
    assertArchived(store, neighbour.key(), before);

    // A key that is written again in the erasing commit has a value, and may share that commit.
    assertThat(store.commit(commit(next(neighbour, "axe"), erasing(next(reborn, "club")))))
        .isTrue();
    assertArchived(store, ada, before.erased(), alongside.erased(), datedBack.erased());
    assertArchived(store, neighbour.key(), before);
    assertThat(valueOf(store, ada)).isEqualTo("club");
  }

  @Test
  void aRefusedCommitErasesNothing() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().canErase());
    Receipt receipt = receiptOfNow();
    Write first = archiving(firstWrite(store, ada, "sword"), receipt);
    assertThat(store.commit(commit(first))).isTrue();
    Write unclaimed = write(key("unclaimed"), epoch, 1, "x");
    assertThat(store.commit(commit(erasing(next(first, null)), unclaimed))).isFalse();
    assertArchived(store, ada, receipt);
  }

  @Test
  void aRefusedCommitArchivesNothing() throws Exception {
    StoreClient store = connect(LONG);
    Receipt receipt = receiptOfNow();
    Write write = archiving(firstWrite(store, ada, "sword"), receipt);
    assertThat(store.commit(commit(write, write(key("unclaimed"), epoch, 1, "x")))).isFalse();
    assertThat(store.findReceipt(ada, receipt.id()).receipt()).isNull();
  }

  @Test
  void aReceiptGoesOnlyOnceTheHorizonHasPassedIt() throws Exception {
    StoreClient store = connect(SHORT);
    Receipt receipt = receiptOfNow();
    store.commit(commit(archiving(firstWrite(store, ada, "sword"), receipt)));
    Store.Lookup found = store.findReceipt(ada, receipt.id());
    while (found.horizonMillis() < receipt.id().issuedAtMillis()) {
      assertThat(found.receipt()).isNotNull();
      Thread.sleep(50);
      long before = found.horizonMillis();
      found = store.findReceipt(ada, receipt.id());
      assertThat(found.horizonMillis())
          .isBetween(before, System.currentTimeMillis() - SHORT.toMillis());
    }
    assertThat(store.claim(ada, epoch + 1).horizonMillis())
        .isGreaterThanOrEqualTo(found.horizonMillis());
  }

  @Test
  void aDeletedKeyLetsNothingLateInAndRepeatsNoVersionEvenIfPurged() throws Exception {
    StoreClient store = connect(SHORT);
    Write created = firstWrite(store, ada, "sword");
    Write deleted = next(created, null);
    Write kept = firstWrite(store, key("bo"), "shield");
    assertThat(store.commit(commit(created, kept))).isTrue();
    assertThat(store.commit(commit(deleted))).isTrue();
    Receipt clock = receiptOfNow();
    long idleMillis = clock.id().issuedAtMillis() + SHORT.toMillis();
    while (store.findReceipt(ada, clock.id()).horizonMillis() < idleMillis) {
      Thread.sleep(50);
    }
    assertThat(store.commit(commit(created))).isFalse();
    Store.Claim late = store.claim(ada, epoch - 1);
    assertThat(late.row()).isNull();
    Row reborn = rowOf(store.claim(ada, late.epoch() + 1));
    assertThat(reborn.value()).isNull();
    assertThat(reborn.version()).isGreaterThanOrEqualTo(deleted.row().version());
    assertThat(store.commit(commit(next(kept, "still owned")))).isTrue();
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
  void aScanShowsEachKeyThatHasAValueOnceWithItsNewestRow() throws Exception {
    StoreClient store = connect(LONG);
    List<Write> writes = firstWrites(store, "key", 300);
    store.commit(commit(writes));
    assertThat(scanAll(store, "", 1000, true)).hasSize(300);

    store.commit(commit(next(writes.get(7), null), next(writes.get(8), "second")));
    store.commit(commit(firstWrite(store, ada, "")));
    store.claim(key("only claimed"), epoch);
    store.commit(commit(firstWrite(store, new Key(table + "2", "key-7"), "another table's")));
    Map<String, String> expected = new HashMap<>(Map.of("ada", ""));
    writes.forEach(write -> expected.put(write.key().name(), "first"));
    expected.put("key-8", "second");
    expected.remove("key-7");
    for (int limit : new int[] {7, 299, 300, Scan.MOST_KEYS}) {
      assertThat(scanAll(store, "", limit, true)).isEqualTo(expected);
    }
    assertThat(scanAll(store, "", 50, false).keySet()).isEqualTo(expected.keySet());
    assertThat(store.commit(commit(next(writes.get(0), "still owned")))).isTrue();
  }

  @Test
  void aScansPrefixIsPlainTextAndMatchesNamesOfAnyLength() throws Exception {
    StoreClient store = connect(LONG);
    List<String> names =
        new ArrayList<>(List.of("a", "b", "a%", "a_", "a\\", "a\0", "a\0b", "ab", "A"));
    names.addAll(
        List.of(
            "\u00e9", "\u00e9a", "\u00ea", "\uffff", "\uffffa", "\ud83d\ude00", "\udbff\udfff"));
    for (int length : new int[] {126, 127, 128, 129, 255, 256, 257, Limits.MAX_KEY_BYTES}) {
      names.addAll(List.of("a".repeat(length), "b".repeat(length), "0".repeat(length)));
    }
    store.commit(commit(names.stream().map(name -> firstWrite(store, key(name), "v")).toList()));
    List<String> prefixes = new ArrayList<>(names);
    prefixes.addAll(List.of("", "aa", "%", "_", "c", "'"));
    for (String prefix : prefixes) {
      assertThat(scanAll(store, prefix, 3, false).keySet())
          .containsExactlyInAnyOrderElementsOf(
              names.stream().filter(name -> name.startsWith(prefix)).toList());
    }
  }

  @Test
  void aScanResumesAfterAKeyThatIsGoneAndTakesLargeValuesAFewAtATime() throws Exception {
    StoreClient store = connect(LONG);
    List<Write> writes = firstWrites(store, "key", 40);
    store.commit(commit(writes));
    String large = "x".repeat(Scan.PAGE_BYTES / 2);
    Map<String, Write> byName = new HashMap<>();
    writes.forEach(write -> byName.put(write.key().name(), next(write, large)));
    byName.values().forEach(write -> store.commit(commit(write)));

    String after = null;
    do {
      Scan.Page page = scan(store, new Scan(table, "", after, 1000, true));
      assertThat(page.items()).hasSizeLessThan(20);
      for (Scan.Item item : page.items()) {
        Write write = Objects.requireNonNull(byName.remove(item.name()), "A key came twice");
        assertThat(item.row()).usingRecursiveComparison().isEqualTo(write.row());
        store.commit(commit(next(write, null)));
      }
      after = page.next();
    } while (after != null);
    assertThat(byName).isEmpty();
  }

  private Map<String, String> scanAll(StoreClient store, String prefix, int limit, boolean values) {
    Map<String, String> found = new HashMap<>();
    String after = null;
    do {
      Scan.Page page = scan(store, new Scan(table, prefix, after, limit, values));
      assertThat(page.items()).hasSizeLessThanOrEqualTo(limit);
      for (Scan.Item item : page.items()) {
        String value = new String(Objects.requireNonNull(item.row().value()), UTF_8);
        assertThat(found.put(item.name(), value)).as("an earlier %s", item.name()).isNull();
      }
      after = page.next();
    } while (after != null);
    return found;
  }

  /** Skips the test if the store cannot scan. */
  private static Scan.Page scan(StoreClient store, Scan scan) {
    try {
      return store.scan(scan);
    } catch (CompletionException e) {
      assumeTrue(!(e.getCause() instanceof UnsupportedOperationException));
      throw e;
    }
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

  private Key key(String name) {
    return new Key(table, name);
  }

  /** Claims a key, and returns the write that may follow. */
  private Write firstWrite(StoreClient store, Key key, String value) {
    return write(key, epoch, rowOf(store.claim(key, epoch)).version() + 1, value);
  }

  private List<Write> firstWrites(StoreClient client, String prefix, int count) {
    List<Key> keys = IntStream.range(0, count).mapToObj(i -> key(prefix + "-" + i)).toList();
    List<Store.Claim> claims =
        client.together(
            keys.stream()
                .<Function<Consumer<Store.Claim>, Call>>map(
                    key -> done -> client.store().claim(key, epoch, done))
                .toList());
    return IntStream.range(0, count)
        .mapToObj(i -> write(keys.get(i), epoch, rowOf(claims.get(i)).version() + 1, "first"))
        .toList();
  }

  private static Write write(Key key, long epoch, long version, @Nullable String value) {
    byte[] ledger = bytes("ledger " + version);
    Row row =
        new Row(version, System.currentTimeMillis(), ledger, value == null ? null : bytes(value));
    return new Write(key, epoch, row, List.of());
  }

  private static Write next(Write last, @Nullable String value) {
    return write(last.key(), last.epoch(), last.row().version() + 1, value);
  }

  private static Write archiving(Write write, Receipt... receipts) {
    return new Write(write.key(), write.epoch(), write.row(), List.of(receipts));
  }

  private static Write erasing(Write write) {
    return new Write(write.key(), write.epoch(), write.row(), write.archive(), Margins.NONE, true);
  }

  private static void assertArchived(StoreClient store, Key key, Receipt... receipts) {
    for (Receipt receipt : receipts) {
      assertThat(store.findReceipt(key, receipt.id()).receipt())
          .usingRecursiveComparison()
          .isEqualTo(receipt);
    }
  }

  private static Receipt receipt(String name, Instant issuedAt) {
    return new Receipt(RequestId.of(name, issuedAt), 7, Receipt.Outcome.APPLIED, bytes(name));
  }

  private static Receipt receiptOfNow() {
    return new Receipt(RequestId.of(1, Instant.now()), 0, Receipt.Outcome.APPLIED, bytes("done"));
  }

  private Commit commit(Write... writes) {
    return commit(List.of(writes));
  }

  private Commit commit(List<Write> writes) {
    return new Commit(epoch, ++sequence, Timing.SHOW_OLD_VALUE_MILLIS, writes);
  }

  private static Row rowOf(Store.Claim claim) {
    return Objects.requireNonNull(claim.row(), "The claim was fenced");
  }

  private static @Nullable String valueOf(StoreClient store, Key key) {
    byte[] value = store.read(key).row().value();
    return value == null ? null : new String(value, UTF_8);
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
