package dev.leasehold.internal.key;

import dev.leasehold.Limits;
import dev.leasehold.internal.shard.CommitForm;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Commit;
import java.util.List;

/**
 * How much of a message one write can take. The {@link Limits} keep any write within a message of
 * its own, but the largest leave no room for others.
 */
public final class CommitSize {
  /** A partner's names and numbers, which each key's record and change list. */
  private static final long PARTNER_BYTES = Limits.MAX_KEY_BYTES + Limits.MAX_NAME_BYTES + 32;

  /** The argument in history, the changes' ways back, and receipts with their ledgers. */
  private static final long OTHER_BYTES = Limits.MAX_VALUE_BYTES + (3L << 20);

  private CommitSize() {}

  /** Returns the most that a write adds to a commit, if its tables keep history and changes. */
  public static long mostFor(List<Draft> drafts, Effect effect) {
    long keys = drafts.size();
    long bytes = 2 * Effect.bytesOf(effect.values()) + effect.resultBytes();
    for (int i = 0; i < keys; i++) {
      bytes += drafts.get(i).value.size();
    }
    return bytes + 2 * keys * (keys - 1) * PARTNER_BYTES + OTHER_BYTES;
  }

  /** Encodes a commit to see whether it can be sent, with room for its envelope. */
  static boolean fitsMessage(Commit commit) {
    return commit.bytes() < Message.MAX_BYTES / 2
        || Wire.toBytes(out -> CommitForm.put(out, commit)).length < Message.MAX_BYTES - 1024;
  }

  /** Whether a write of that size may not fit beside a batch that is nearly full. */
  public static boolean mayFillMessage(long bytes) {
    return bytes > Message.MAX_BYTES / 2;
  }
}
