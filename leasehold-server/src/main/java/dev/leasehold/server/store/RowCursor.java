package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.store.Row;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A position among a shard's keys. It jumps over the {@link KeyGaps}, and notes new ones. */
final class RowCursor {
  /** A seek costs about as much as to step over so many keys. */
  private static final int LEAST_GAP_KEYS = 16;

  /** RocksDB steps over purged keys unseen, so only the time that it takes tells of them. */
  private static final long LEAST_GAP_NANOS = 2 * Timing.MILLISECOND_NANOS;

  private static final long NANOS_PER_KEY = 1000;

  private final Storage.Cursor records;
  private final Function<byte[], byte @Nullable []> get;
  private final KeyGaps gaps;
  private final LongSupplier nanos;

  /** The first record of the key at this position, or null at the end of the keys. */
  private byte @Nullable [] key;

  /** No key from here up to this position has a value. */
  private byte @Nullable [] emptyFrom;

  private int emptyKeys;
  private long emptyNanos;
  private int taken;

  /** A key's records. While a move brings them, they need not fit together. */
  record Stored(byte[] whole, byte @Nullable [] patch) {
    Row row() {
      return RowRecord.newest(whole, patch).row();
    }
  }

  /** Takes a cursor and a look-up that show the records of which the gaps are true. */
  RowCursor(
      Storage.Cursor records,
      Function<byte[], byte @Nullable []> get,
      KeyGaps gaps,
      LongSupplier nanos) {
    this.records = records;
    this.get = get;
    this.gaps = gaps;
    this.nanos = nanos;
  }

  /** Runs a reader, and then notes the gap in which it has stopped. */
  <T> T run(Function<RowCursor, T> reader) {
    T result = reader.apply(this);
    noteGap();
    return result;
  }

  /** Goes to the first key from here on that may have a value. Do not aim between its records. */
  void seek(byte[] target) {
    noteGap();
    beginGap(target);
    jump(target);
  }

  /** Returns the key of a record of the key at this position, or null at the end. */
  byte @Nullable [] key() {
    return key;
  }

  /** Returns how many keys have been taken so far. */
  int taken() {
    return taken;
  }

  /** Returns the row at this position, or null if it has no value, and goes to the next key. */
  @Nullable Stored take() {
    byte[] first = Records.firstOf(Objects.requireNonNull(key));
    byte[] past = Records.past(first);
    long startNanos = nanos.getAsLong();
    // A step beyond a key's last record would pass all the tombstones in a gap that follows it.
    boolean beforeGap = gaps.endOf(past) != null;
    Stored row = beforeGap ? lookUp(first) : step(past);
    taken++;
    if (row == null) {
      emptyKeys++;
    } else {
      noteGap();
      beginGap(past);
    }
    if (beforeGap) {
      jump(past);
    } else {
      arrive(startNanos);
    }
    return row;
  }

  private @Nullable Stored lookUp(byte[] claimKey) {
    return withValue(get.apply(Records.rowKey(claimKey)), get.apply(Records.patchKey(claimKey)));
  }

  private @Nullable Stored step(byte[] past) {
    byte[] whole = null;
    byte[] patch = null;
    for (byte[] at = key; at != null && KeyGaps.isBelow(at, past); at = records.key()) {
      if (Records.isRow(at)) {
        whole = records.value();
      } else if (Records.isPatch(at)) {
        patch = records.value();
      }
      records.next();
    }
    return withValue(whole, patch);
  }

  private static @Nullable Stored withValue(byte @Nullable [] whole, byte @Nullable [] patch) {
    return whole != null && RowRecord.hasValue(whole) ? new Stored(whole, patch) : null;
  }

  private void jump(byte[] target) {
    long startNanos = nanos.getAsLong();
    byte[] end = Objects.requireNonNullElse(gaps.endOf(target), target);
    if (Arrays.equals(end, Records.RECEIPTS)) {
      key = null;
    } else {
      records.seek(end);
      arrive(startNanos);
    }
  }

  private void arrive(long startNanos) {
    byte[] found = records.key();
    key = found == null || found[0] != Records.KEYS[0] ? null : found;
    emptyNanos += nanos.getAsLong() - startNanos;
  }

  private void beginGap(byte[] from) {
    emptyFrom = from;
    emptyKeys = 0;
    emptyNanos = 0;
  }

  private void noteGap() {
    if (emptyFrom != null && (emptyKeys >= LEAST_GAP_KEYS || emptyNanos >= LEAST_GAP_NANOS)) {
      byte[] to = key == null ? Records.RECEIPTS : Records.firstOf(key);
      if (KeyGaps.isBelow(emptyFrom, to)) {
        gaps.add(emptyFrom, to, Math.max(emptyKeys, emptyNanos / NANOS_PER_KEY));
      }
    }
    emptyFrom = null;
  }
}
