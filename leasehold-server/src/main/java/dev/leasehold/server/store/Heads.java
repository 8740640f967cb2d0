package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the heads of the keys in recent use, so that a commit reads nothing from storage. There are
 * two generations: when the young one is full, the old one is dropped whole.
 */
final class Heads {
  private final Storage storage;
  private final Clock clock;
  private final long generationBytes;
  private RecordTable young;
  private RecordTable old;

  /** Any commit of a key that is in neither generation had landed by this time. */
  private long forgottenNanos;

  Heads(Storage storage, Env env, long generationBytes) {
    this.storage = storage;
    this.clock = env.clock();
    this.generationBytes = generationBytes;
    this.young = new RecordTable(env.random().nextLong(), 0);
    this.old = young.successor();
    this.forgottenNanos = clock.nanos();
  }

  /** Returns the head of a key, or null if it has no record. */
  @Nullable Head get(byte[] claimKey) {
    byte[] cached = young.get(claimKey);
    if (cached != null) {
      return decode(claimKey, cached);
    }
    cached = old.get(claimKey);
    Head head = cached != null ? decode(claimKey, cached) : load(claimKey);
    if (head != null) {
      put(head);
    }
    return head;
  }

  void put(Head head) {
    ByteBuffer fields = ByteBuffer.allocate(3 * Long.BYTES);
    fields.putLong(head.epoch()).putLong(head.version()).putLong(head.landedNanos());
    keep(head.claimKey(), fields.array());
  }

  void remove(byte[] claimKey) {
    keep(claimKey, new byte[0]);
  }

  private void keep(byte[] claimKey, byte[] fields) {
    if (young.bytes() > generationBytes) {
      old = young;
      young = old.successor();
      forgottenNanos = clock.nanos();
    }
    young.put(claimKey, fields);
  }

  private static @Nullable Head decode(byte[] claimKey, byte[] cached) {
    ByteBuffer fields = ByteBuffer.wrap(cached);
    return cached.length == 0
        ? null
        : new Head(claimKey, fields.getLong(), fields.getLong(), fields.getLong());
  }

  private @Nullable Head load(byte[] claimKey) {
    byte[] stored = storage.get(claimKey);
    if (stored == null) {
      return null;
    }
    ClaimRecord claim = ClaimRecord.of(stored);
    byte[] row = storage.get(Records.rowKey(claimKey));
    return row == null
        ? new Head(claimKey, claim.epoch(), claim.version(), Head.NEVER)
        : new Head(claimKey, claim.epoch(), RowRecord.of(row).row().version(), forgottenNanos);
  }
}
