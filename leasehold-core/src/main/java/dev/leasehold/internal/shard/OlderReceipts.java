package dev.leasehold.internal.shard;

import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;

/** Keeps a receipt's proof and its call from the releases that cannot read them. */
final class OlderReceipts {
  private OlderReceipts() {}

  static boolean areReadable(Commit commit, Level level) {
    return level.has(Level.V0_11)
        || commit.writes().stream()
            .flatMap(write -> write.archive().stream())
            .allMatch(receipt -> at(level, receipt).equals(receipt));
  }

  static Commit at(Level level, Commit commit) {
    return commit.withOnly(commit.writes().stream().map(write -> at(level, write)).toList());
  }

  static Store.Lookup at(Level level, Store.Lookup lookup) {
    Receipt receipt = lookup.receipt();
    return receipt == null ? lookup : new Store.Lookup(at(level, receipt), lookup.horizonMillis());
  }

  private static Commit.Write at(Level level, Commit.Write write) {
    return new Commit.Write(
        write.key(),
        write.epoch(),
        write.row(),
        write.archive().stream().map(receipt -> at(level, receipt)).toList(),
        write.margins(),
        write.erases(),
        write.claims(),
        write.attachments());
  }

  private static Receipt at(Level level, Receipt receipt) {
    return receipt
        .withProof(level.has(Level.V0_9) ? receipt.proof() : 0)
        .withCall(level.has(Level.V0_11) ? receipt.call() : null);
  }
}
