package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.RequestId;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The part of {@link StoreContract} about archived receipts, and what the horizon removes. */
abstract class ReceiptContract extends RowContract {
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
  void aProofIsKeptUntilItsKeyIsErased() throws Exception {
    StoreClient store = connect(LONG);
    RequestId id = RequestId.of("order", Instant.now());
    Receipt proven = new Receipt(id, 7, Receipt.Outcome.APPLIED, Receipt.mismatch(), -9);
    Write write = firstWrite(store, ada, "sword");
    assertThat(store.commit(commit(archiving(write, proven)))).isTrue();
    Receipt found = Objects.requireNonNull(store.findReceipt(ada, id).receipt());
    assumeTrue(found.proof() != 0 || store.store().keepsHistory(), "an older store may drop it");
    assertThat(found).usingRecursiveComparison().isEqualTo(proven);

    assumeTrue(store.store().canErase());
    Write last = next(write, null);
    assertThat(
            store.commit(
                commit(new Write(ada, last.epoch(), last.row(), List.of(), last.margins(), true))))
        .isTrue();
    assertThat(store.findReceipt(ada, id).receipt()).isEqualTo(proven.erased());
  }

  @Test
  void aCallIsKeptUntilItsKeyIsErased() throws Exception {
    StoreClient store = connect(LONG);
    RequestId id = RequestId.of("order", Instant.now());
    Receipt asked = new Receipt(id, 7, Receipt.Outcome.APPLIED, null, 0, bytes("1 Quay Street"));
    Write write = firstWrite(store, ada, "sword");
    assertThat(store.commit(commit(archiving(write, asked)))).isTrue();
    assertThat(store.findReceipt(ada, id).receipt()).usingRecursiveComparison().isEqualTo(asked);

    assumeTrue(store.store().canErase());
    Write last = next(write, null);
    Write erasing = new Write(ada, last.epoch(), last.row(), List.of(), last.margins(), true);
    assertThat(store.commit(commit(erasing))).isTrue();
    assertThat(store.findReceipt(ada, id).receipt()).isEqualTo(asked.erased());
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
    // A name is given again only once it is free, so the second may have replaced the first.
    for (Receipt receipt : receipts.subList(1, 3)) {
      assertThat(store.findReceipt(ada, receipt.id()).receipt()).isEqualTo(receipt);
    }
    assertThat(store.findReceipt(ada, receipts.get(0).id()).receipt()).isNotNull();
  }

  @Test
  void aCommitIsRejectedWholeIfANameThatItCallsNewIsUsedOrTooOld() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().checksNames());
    Instant now = Instant.now();
    Receipt used = receipt("used", now);
    Write first = firstWrite(store, ada, "sword");
    Commit landed = commit(naming(archiving(first, used), used.id()));
    assertThat(store.commit(landed)).isTrue();
    assertThat(store.commit(landed)).as("a resend, which finds its own name").isTrue();
    Write other = naming(firstWrite(store, key("other"), "shield"), used.id());
    RequestId fresh = RequestId.of("fresh", now);

    for (RequestId id :
        List.of(
            used.id(),
            RequestId.of("used", now.plusSeconds(60)),
            RequestId.of("old", now.minus(LONG).minus(LONG)))) {
      assertThat(store.commit(commit(List.of(naming(next(first, "axe"), fresh, id), other))))
          .as("%s", id)
          .isFalse();
    }
    assertThat(store.read(other.key()).row().value()).isNull();
    assertThat(store.commit(commit(List.of(naming(next(first, "axe"), fresh), other)))).isTrue();
  }

  private static Write naming(Write write, RequestId... ids) {
    return write.with(new Attachment.NewNames(List.of(ids)));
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

    Write erase = erasing(store, archiving(next(first, null), alongside));
    Commit erasure = commit(erase);
    assertThat(store.commit(erasure)).isTrue();
    assertThat(store.commit(erasure)).isTrue();
    Write reborn = archiving(next(erase, "bow"), datedBack);
    assertThat(store.commit(commit(reborn))).isTrue();

    assertArchived(store, ada, before.erased(), datedAhead.erased(), alongside, datedBack);
    assertArchived(store, ada, mismatch.erased());
    assertArchived(store, neighbour.key(), before);

    // A key that is written again in the erasing commit has a value, and may share that commit.
    assertThat(store.commit(commit(next(neighbour, "axe"), erasing(store, next(reborn, "club")))))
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
    assertThat(store.commit(commit(erasing(store, next(first, null)), unclaimed))).isFalse();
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

  private static Write archiving(Write write, Receipt... receipts) {
    return new Write(write.key(), write.epoch(), write.row(), List.of(receipts));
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
}
