package dev.leasehold.internal.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LedgerTest {
  private static final long NOW = 1_800_000_000_000L;
  private static final long DAY = TimeUnit.DAYS.toMillis(1);
  private static final Key KEY = new Key("players", "ada");
  private static final Value VALUE = Value.of(new byte[1000]);

  /** Two times, no receipt, no margins and no large update, and then the life. */
  private static final String ERASED = "0181a0f1c2b13480a0f1c2b1340000000081a0f1c2b134";

  private final Ledger ledger = Ledger.decode(Ledger.blank(0), Value.ABSENT);

  private static Receipt generated(long sequence, long issuedAtMillis) {
    return new Receipt(
        new RequestId("", 1, sequence, issuedAtMillis), 0, Receipt.Outcome.APPLIED, new byte[] {7});
  }

  private static Receipt supplied(String name, long issuedAtMillis, int resultBytes) {
    return new Receipt(
        RequestId.of(name, Instant.ofEpochMilli(issuedAtMillis)),
        1,
        Receipt.Outcome.APPLIED,
        new byte[resultBytes]);
  }

  private Commit.Write commit(long wallMillis) {
    Commit.Write write = ledger.seal(KEY, 1, 1, null, VALUE, wallMillis);
    ledger.committed();
    return write;
  }

  private static boolean needsLookup(Ledger ledger, RequestId id, long wallMillis) {
    return ledger.needsLookup(new Stamp(id, !id.generated(), 0), wallMillis, DAY);
  }

  private static Ledger reload(Commit.Write write) {
    return Ledger.decode(write.row().ledger(), VALUE);
  }

  @Test
  void namesThatWereArchivedCostTheLibrarysEarlierIdsNoLookUp() {
    ledger.add(supplied("order", NOW, 1), true, Value.ABSENT);
    Ledger woken = reload(commit(NOW));

    assertThat(needsLookup(woken, generated(1, NOW - 50).id(), NOW)).isFalse();
    assertThat(needsLookup(woken, supplied("other", NOW - 50, 1).id(), NOW)).isTrue();
  }

  @Test
  void theLibrarysIdsAreLookedUpAsFarAsAnyWasArchivedOrMayBeLost() {
    ledger.add(generated(1, NOW - 50), true, Value.ABSENT);
    ledger.add(supplied("order", NOW, 1), true, Value.ABSENT);
    Commit.Write write = commit(NOW);
    Ledger restored = Ledger.decode(Ledger.underHorizon(write.row(), NOW - 20).ledger(), VALUE);

    assertThat(needsLookup(reload(write), generated(1, NOW - 50).id(), NOW)).isTrue();
    assertThat(needsLookup(reload(write), generated(2, NOW - 20).id(), NOW)).isFalse();
    assertThat(needsLookup(restored, generated(2, NOW - 20).id(), NOW)).isTrue();
  }

  @Test
  void aLedgerWithOneMarkHasItForAllIds() {
    Ledger earlier = Ledger.decode(HexFormat.of().parseHex(ERASED), Value.ABSENT);

    assertThat(needsLookup(earlier, generated(1, NOW).id(), NOW)).isTrue();
  }

  /** Enough members and calls that the row packs them, with gaps, disorder and large results. */
  @Test
  void aBusyKeyHasEachReceiptUntilItIsSettledOrArchived() {
    Random random = new Random(1);
    List<Receipt> unsettled = new ArrayList<>();
    Set<RequestId> archived = new HashSet<>();
    long nowMillis = NOW;
    for (int call = 1; call <= 30_000; call++) {
      long sequence = 2L * call - (random.nextInt(20) == 0 ? 101 : 0);
      byte[] result = new byte[random.nextInt(50) == 0 ? 300 : random.nextInt(40)];
      random.nextBytes(result);
      RequestId id = new RequestId("", 1 + random.nextInt(5), sequence, nowMillis);
      assertThat(ledger.find(id, nowMillis, DAY)).isNull();
      unsettled.add(new Receipt(id, 0, Receipt.Outcome.APPLIED, result));
      ledger.add(unsettled.get(unsettled.size() - 1), false, Value.ABSENT);
      if (unsettled.size() > 200) {
        // The first few are never settled, so they grow old.
        RequestId settled = unsettled.remove(5 + random.nextInt(1 + random.nextInt(30))).id();
        ledger.settle(settled);
        assertThat(ledger.inRow(settled)).isNull();
      }
      if (call % 100 == 0) {
        nowMillis += 20;
        Commit.Write write = commit(nowMillis);
        write.archive().forEach(receipt -> archived.add(receipt.id()));
        Ledger stored = reload(write);
        List<Receipt> kept = unsettled.stream().filter(r -> !archived.contains(r.id())).toList();
        assertThat(stored.idsInRow()).hasSize(kept.size());
        for (Receipt receipt : kept) {
          assertThat(stored.inRow(receipt.id()).result()).isEqualTo(receipt.result());
          assertThat(ledger.inRow(receipt.id()).result()).isEqualTo(receipt.result());
        }
        if (call % 12_000 == 0) {
          assertThat(archived).contains(unsettled.get(0).id());
          unsettled.subList(0, 5).clear();
        }
      }
    }
    assertThat(archived).hasSize(10);

    ledger.erase(nowMillis);
    Commit.Write erasure = commit(nowMillis);
    assertThat(reload(erasure).idsInRow()).isEmpty();
    assertThat(erasure.archive()).hasSize(unsettled.size());
  }

  @Test
  void everyWriteRebuildsItsValueFromTheLastWholeOne() {
    Random random = new Random(1);
    byte[] stored = Ledger.blank(0);
    Value before = Value.ABSENT;
    byte[] whole = null;
    int patches = 0;
    for (int version = 1; version <= 20_000; version++) {
      Value after = Value.of(edit(before.bytes(), random));
      Commit.Write write = Ledger.decode(stored, before).seal(KEY, 1, version, before, after, NOW);
      if (write.isPatch()) {
        patches++;
        assertThat(write.margins().fill(write.row().value(), whole)).isEqualTo(after.bytes());
      } else {
        whole = write.row().value();
        assertThat(whole).isEqualTo(after.bytes());
      }
      stored = write.row().ledger();
      before = after;
    }
    assertThat(patches).isBetween(5_000, 19_000);
  }

  /** Replaces a short stretch by another. With two letters, the margins often overlap. */
  private static byte[] edit(byte[] value, Random random) {
    if (value == null) {
      return new byte[random.nextInt(200)];
    }
    if (random.nextInt(100) == 0) {
      return null;
    }
    int from = random.nextInt(value.length + 1);
    int kept = Math.max(0, value.length - from - random.nextInt(5));
    byte[] edited = Arrays.copyOf(value, from + random.nextInt(5) + kept);
    for (int i = from; i < edited.length - kept; i++) {
      edited[i] = (byte) (random.nextInt(8) / 7);
    }
    System.arraycopy(value, value.length - kept, edited, edited.length - kept, kept);
    return edited;
  }

  @Test
  void aSmallChangeIsSentAloneOnceTheValueHasBeenWrittenWhole() {
    byte[] changed = VALUE.bytes().clone();
    changed[10] = 1;
    Value next = Value.of(changed);
    Commit.Write first = ledger.seal(KEY, 1, 1, VALUE, VALUE, NOW);
    assertThat(first.isPatch()).isFalse();
    Commit.Write second = reload(first).seal(KEY, 1, 2, VALUE, next, NOW);
    assertThat(second.margins()).isEqualTo(new Margins(10, 989));
    assertThat(second.row().value()).containsExactly(1);
    assertThat(reload(first).seal(KEY, 1, 2, null, next, NOW).row().value()).isEqualTo(changed);
  }

  @Test
  void aReceiptFollowsTheRowUntilItIsSettled() {
    Receipt receipt = generated(1, NOW);
    ledger.add(receipt, false, VALUE);
    assertThat(reload(commit(NOW)).find(receipt.id(), NOW, DAY))
        .usingRecursiveComparison()
        .isEqualTo(receipt);
    ledger.settle(receipt.id());
    assertThat(reload(commit(NOW)).find(receipt.id(), NOW, DAY)).isNull();
  }

  @Test
  void anUpdatesResultIsNotStoredTwice() {
    RequestId id = generated(1, NOW).id();
    ledger.add(new Receipt(id, 0, Receipt.Outcome.APPLIED, VALUE.bytes()), false, VALUE);
    Commit.Write write = commit(NOW);
    assertThat(write.row().ledger()).hasSizeLessThan(50);
    assertThat(reload(write).find(id, NOW, DAY).result()).isEqualTo(VALUE.bytes());
  }

  @Test
  void aCallersIdIsLookedUpOnlyIfItsNameCouldBeInTheArchive() {
    Receipt receipt = supplied("order-1", NOW, 1);
    ledger.add(receipt, true, VALUE);
    Commit.Write write = commit(NOW);
    assertThat(write.archive()).containsExactly(receipt);
    assertThat(needsLookup(ledger, supplied("order-2", NOW - 1, 1).id(), NOW)).isFalse();
    assertThat(needsLookup(reload(write), receipt.id(), NOW)).isTrue();
    for (long later : new long[] {NOW + 1, NOW + DAY - 1, NOW + DAY}) {
      RequestId again = supplied("order-1", later, 1).id();
      assertThat(needsLookup(reload(write), again, later)).isEqualTo(later < NOW + DAY);
      assertThat(ledger.find(again, later, DAY)).isEqualTo(later < NOW + DAY ? receipt : null);
    }
  }

  @Test
  void aBusyKeyLooksUpEveryNameThatItHasDropped() {
    int names = 3 * IdFilter.GENERATION_IDS;
    for (int i = 0; i < names; i++) {
      ledger.add(supplied("order-" + i, NOW + i / 100, 1), true, VALUE);
      if (i % 1000 == 0) {
        commit(NOW);
      }
    }
    long later = NOW + 10_000;
    for (int i = 0; i < names; i++) {
      RequestId again = supplied("order-" + i, later, 1).id();
      assertThat(ledger.find(again, later, DAY) != null || needsLookup(ledger, again, later))
          .isTrue();
    }
  }

  @Test
  void aLookupStopsCountingOnceAReceiptThatItCouldHaveMissedIsDropped() {
    Receipt twin = supplied("order-1", NOW, 1);
    ledger.archive().noteAbsent(twin.id(), ledger.archive().mark());
    ledger.add(twin, true, VALUE);
    ledger.add(supplied("order-2", NOW, 2 << 20), true, VALUE);
    commit(NOW);
    assertThat(ledger.find(twin.id(), NOW, DAY)).isNull();
    assertThat(needsLookup(ledger, twin.id(), NOW)).isTrue();
  }

  @Test
  void aLookupStillCountsIfOnlyOtherReceiptsWereDroppedUntilThoseAreForgotten() {
    ledger.add(supplied("earlier", NOW, 1), true, VALUE);
    Ledger woken = reload(commit(NOW));
    RequestId id = supplied("order", NOW, 1).id();
    woken.archive().noteAbsent(id, woken.archive().mark());

    for (int i = 1; i <= 3 * IdFilter.GENERATION_IDS; i++) {
      woken.add(supplied("other-" + i, NOW, 1), true, VALUE);
      if (i % 1000 == 0) {
        var unused = woken.seal(KEY, 1, 1, null, VALUE, NOW);
        woken.committed();
      }
      if (i == IdFilter.GENERATION_IDS) {
        assertThat(needsLookup(woken, id, NOW)).isFalse();
      }
    }
    assertThat(needsLookup(woken, id, NOW)).isTrue();
  }

  @Test
  void everyReceiptIsFoundUntilItIsDurableHoweverManyComeAfterIt() {
    List<Receipt> all = new ArrayList<>();
    for (int i = 0; i < 3 * IdFilter.GENERATION_IDS; i++) {
      all.add(supplied("order-" + i, NOW + i, 1));
      ledger.add(all.get(i), true, VALUE);
      if (i == 5) {
        commit(NOW);
      }
      ledger.committed();
    }

    for (int i = 6; i < all.size(); i += 997) {
      assertThat(ledger.find(all.get(i).id(), NOW, DAY)).isSameAs(all.get(i));
    }
  }

  @Test
  void anOldReceiptLeavesTheRowForTheArchive() {
    Receipt old = generated(1, NOW);
    long later = NOW + TimeUnit.MINUTES.toMillis(11);
    ledger.add(old, false, VALUE);
    ledger.add(generated(2, later), false, VALUE);
    Commit.Write write = commit(later);
    assertThat(write.archive()).containsExactly(old);
    Ledger reloaded = reload(write);
    assertThat(reloaded.find(old.id(), NOW, DAY)).isNull();
    assertThat(needsLookup(reloaded, old.id(), NOW)).isTrue();
    assertThat(needsLookup(reloaded, generated(3, NOW + 1).id(), later)).isFalse();
  }

  @Test
  void anOwnersClockThatIsFarAheadDropsNothing() {
    Receipt receipt = generated(1, NOW);
    ledger.add(receipt, false, VALUE);
    assertThat(reload(commit(NOW + TimeUnit.DAYS.toMillis(1))).find(receipt.id(), NOW, DAY))
        .isNotNull();
  }

  @Test
  void aRowStaysSmallWhenNobodySettles() {
    for (int i = 1; i <= 50_000; i++) {
      ledger.add(generated(i, NOW), false, VALUE);
    }
    Commit.Write write = commit(NOW);
    assertThat(write.row().ledger()).hasSizeLessThan(130 << 10);
    assertThat(needsLookup(reload(write), generated(1, NOW).id(), NOW)).isTrue();
  }

  @Test
  void fullBatchesThatAreSettledTwoCommitsLaterAreNotArchived() {
    int batch = 2048;
    for (int i = 1; i <= 10 * batch; i++) {
      ledger.add(
          new Receipt(generated(i, NOW).id(), 0, Receipt.Outcome.APPLIED, new byte[24]),
          false,
          VALUE);
      ledger.settle(generated(i - 3 * batch, NOW).id());
      if (i % batch == 0) {
        assertThat(commit(NOW).archive()).isEmpty();
      }
    }
  }

  @Test
  void unsettledReceiptsLeaveACrowdedRowForTheArchive() {
    for (int i = 1; i <= 100; i++) {
      ledger.add(generated(i, NOW), false, VALUE);
    }
    ledger.add(generated(101, NOW + 5_000), false, VALUE);
    Commit.Write write = commit(NOW + 5_000);
    assertThat(write.archive()).hasSize(93);
    assertThat(needsLookup(reload(write), generated(1, NOW).id(), NOW + 5_000)).isTrue();
  }

  @Test
  void opensFormatOne() {
    Ledger stored =
        Ledger.decode(HexFormat.of().parseHex("016400010064050900000101" + "07"), VALUE);
    assertThat(stored.find(new RequestId("", 5, 9, 100), NOW, DAY).result()).containsExactly(7);
  }

  private RequestId addUpdate(long sequence) {
    RequestId id = generated(sequence, NOW).id();
    ledger.add(new Receipt(id, 0, Receipt.Outcome.APPLIED, VALUE.bytes()), false, VALUE);
    return id;
  }

  @Test
  void deletingAKeyLeavesOnlyDigestsOfItsLargeUpdates() {
    RequestId id = addUpdate(1);
    Value next = Value.of(new byte[1]);
    byte[] stored = ledger.seal(KEY, 1, 1, null, next, NOW).row().ledger();
    assertThat(Ledger.decode(stored, next).find(id, NOW, DAY).result()).isEqualTo(VALUE.bytes());

    Commit.Write delete = Ledger.decode(stored, next).seal(KEY, 1, 2, null, Value.ABSENT, NOW);
    assertThat(delete.row().ledger()).hasSizeLessThan(20);
    Value digest = Value.of(delete.archive().get(0).result());
    assertThat(digest.size()).isLessThan(20);
    assertThat(Receipts.isDigestOf(digest, VALUE)).isTrue();
    assertThat(Receipts.isDigestOf(digest, Value.of(new byte[999]))).isFalse();
  }

  @Test
  void anEraseTakesEveryEarlierResultOutOfTheRowAndTheCommit() {
    addUpdate(1);
    ledger.add(supplied("order", NOW, 5), true, VALUE);
    ledger.erase(NOW);
    Receipt later = supplied("later", NOW, 5);
    ledger.add(later, true, VALUE);
    Commit.Write write = commit(NOW);
    assertThat(write.erases()).isTrue();
    assertThat(HexFormat.of().formatHex(write.row().ledger())).isEqualTo(ERASED);
    assertThat(write.archive())
        .hasSize(3)
        .filteredOn(r -> r.result() != null)
        .containsExactly(later);
    assertThat(commit(NOW).erases()).isFalse();
  }

  @Test
  void eachErasureRaisesTheLifeWhateverTheClockSays() {
    Ledger erased = Ledger.decode(HexFormat.of().parseHex(ERASED), Value.ABSENT);
    long first = erased.life();
    assertThat(first).isEqualTo(NOW + 1);
    erased.erase(NOW - DAY);
    Row row = erased.row(2, Value.ABSENT);
    assertThat(Ledger.lifeOf(row)).isGreaterThan(first);

    Ledger afterPurge = Ledger.decode(Ledger.blank(row.newestRequestMillis()), Value.ABSENT);
    afterPurge.erase(NOW - DAY);
    assertThat(afterPurge.life()).isGreaterThan(Ledger.lifeOf(row));
  }

  @Test
  void aRetryPastTheRetentionIsTooLateUnderEitherKindOfId() {
    for (RequestId id : List.of(generated(1, NOW).id(), supplied("order", NOW, 0).id())) {
      Stamp retry = new Stamp(id, true, 1);
      Store.Lookup laggingHorizon = new Store.Lookup(null, 0);
      ledger.archive().noteAbsent(id, ledger.archive().mark());
      assertThat(ledger.needsLookup(retry, NOW + 10_001, 10_000)).isTrue();
      assertThat(Receipts.isTooLate(retry, laggingHorizon, NOW + 10_001, 10_000)).isTrue();
      assertThat(Receipts.isTooLate(retry, laggingHorizon, NOW + 10_000, 10_000)).isFalse();
    }
  }

  @Test
  void opensALedgerThatMarksALargeUpdate() {
    byte[] stored = HexFormat.of().parseHex("016400010064050900000101" + "07" + "0000" + "0101");
    Commit.Write delete = Ledger.decode(stored, VALUE).seal(KEY, 1, 2, null, Value.ABSENT, 100);
    assertThat(delete.archive()).singleElement().matches(Fingerprints::lacksResult);
  }

  @Test
  void everyRetryFromBeforeARestoreIsLookedUpWheneverItsKeyIsLoaded() {
    Row stored = commit(NOW - DAY).row();
    long restoredMillis = NOW - 100;
    List<RequestId> lost =
        List.of(
            generated(1, restoredMillis).id(),
            supplied("order", restoredMillis, 0).id(),
            supplied("rounded up", restoredMillis + 999, 0).id());

    for (long wallMillis = NOW; wallMillis < NOW + 60_000; wallMillis += 100) {
      Row loaded = Ledger.underHorizon(stored, restoredMillis);
      for (RequestId id : lost) {
        Stamp retry = new Stamp(id, true, 0);
        assertThat(Ledger.decode(loaded.ledger(), VALUE).needsLookup(retry, wallMillis, DAY))
            .isTrue();
      }
    }
    Row ordinary = Ledger.underHorizon(stored, NOW - DAY);
    assertThat(
            Ledger.decode(ordinary.ledger(), VALUE)
                .needsLookup(new Stamp(supplied("new", NOW, 0).id(), true, 0), NOW, DAY))
        .isFalse();
  }

  @Test
  void aBorrowerLooksUpARetryFromBeforeARestoreWhateverTheLendersClockSays() {
    long restoredMillis = NOW - 100;
    Row lent = Ledger.underHorizon(commit(NOW - DAY).row(), restoredMillis);

    Stamp retry = new Stamp(supplied("order", restoredMillis, 0).id(), true, 0);
    assertThat(Ledger.decode(lent.ledger(), VALUE).needsLookup(retry, NOW, DAY)).isTrue();
  }
}
