package dev.leasehold.internal.shard;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;

/** Keeps a receipt's {@link Receipt#proof} from the releases that cannot read it. */
final class Proofs {
  private Proofs() {}

  static boolean anyIn(Commit commit) {
    return commit.writes().stream()
        .flatMap(write -> write.archive().stream())
        .anyMatch(receipt -> receipt.proof() != 0);
  }

  static Commit removeFrom(Commit commit) {
    return new Commit(
        commit.member(),
        commit.sequence(),
        commit.showOldMillis(),
        commit.writes().stream().map(Proofs::removeFrom).toList());
  }

  static Store.Lookup removeFrom(Store.Lookup lookup) {
    Receipt receipt = lookup.receipt();
    return receipt == null
        ? lookup
        : new Store.Lookup(receipt.withProof(0), lookup.horizonMillis());
  }

  private static Commit.Write removeFrom(Commit.Write write) {
    return new Commit.Write(
        write.key(),
        write.epoch(),
        write.row(),
        write.archive().stream().map(receipt -> receipt.withProof(0)).toList(),
        write.margins(),
        write.erases(),
        write.claims(),
        write.attachments());
  }
}
