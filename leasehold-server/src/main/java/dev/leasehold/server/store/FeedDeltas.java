package dev.leasehold.server.store;

import dev.leasehold.Limits;
import dev.leasehold.internal.history.Undo;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.FeedLayout.Locator;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a large entry of a feed as its difference from an earlier one of the key, its base. A base
 * is whole, and in the same period, so the two move and expire together. Every version between them
 * has an entry that is no erasure, so an erasure never takes only the base.
 *
 * <p>All replicas must file the same bytes, also one that replays the log after an upgrade.
 */
final class FeedDeltas {
  /** A smaller entry costs less to write than its base does to look up. */
  private static final int LEAST_BYTES = 32 << 10;

  /**
   * Differences grow until the next base. If each write changes about a hundred bytes, the total is
   * least when they may reach this many times the square root of the entry's size.
   */
  private static final int MOST_PER_ROOT = 16;

  private FeedDeltas() {}

  /** An entry's locator, and the value of its record. */
  record Filed(Locator locator, byte[] value) {}

  static boolean isLarge(byte[] body) {
    return body.length >= LEAST_BYTES && body.length <= Limits.MAX_VALUE_BYTES;
  }

  /** Returns how to file a large entry, or null if it is best kept whole. */
  static @Nullable Filed shorten(
      Storage storage,
      HistorySetting feed,
      long period,
      long serial,
      Key key,
      long version,
      byte[] body) {
    byte[] stored = storage.get(FeedLayout.locatorKey(feed, period, key, version - 1));
    if (stored == null) {
      return null;
    }
    Locator last = Locator.of(stored);
    Locator own =
        last.hasBase()
            ? new Locator(serial, last.baseVersion(), last.baseSerial())
            : new Locator(serial, version - 1, last.serial());
    byte[] base = storage.get(baseKey(feed, period, key, own));
    if (base == null) {
      return null;
    }
    byte[] delta = Undo.of(/* before= */ body, /* after= */ base, false);
    return delta.length > MOST_PER_ROOT * StrictMath.sqrt(body.length)
        ? null
        : new Filed(own, Wire.toBytes(out -> out.writeBytes(own.toBytes()).writeBytes(delta)));
  }

  /** Returns the body of an entry's record. */
  static byte[] bodyOf(Entry record, HistorySetting feed, long period, Storage.Sorted records) {
    if (!FeedLayout.isDelta(record.key())) {
      return record.value();
    }
    Buffer in = new Buffer(record.value());
    byte[] base =
        records.get(baseKey(feed, period, FeedLayout.keyIn(record.key()), Locator.get(in)));
    byte[] delta = in.toArray();
    if (base == null || !Undo.left(delta, base)) {
      throw new IllegalStateException("The storage has lost the base of a feed's entry");
    }
    return Objects.requireNonNull(Undo.apply(delta, base));
  }

  private static byte[] baseKey(HistorySetting feed, long period, Key key, Locator entry) {
    return FeedLayout.entryKey(
        feed, period, Locator.whole(entry.baseSerial()), key, entry.baseVersion());
  }
}
