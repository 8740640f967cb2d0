package dev.leasehold.internal.key;

import dev.leasehold.Codec;
import dev.leasehold.internal.peer.Puts;
import dev.leasehold.internal.value.HeapGauge;
import dev.leasehold.internal.value.Value;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The keys that this member has of one table, and what it has learnt of that table. */
public final class OwnedTable {
  /** Until a value has been seen, so few are loaded at once that the largest would fit. */
  private static final int UNKNOWN_BYTES = 1 << 20;

  public final String name;

  /** Any thread may read it. */
  public final Map<String, Entry> entries = new ConcurrentHashMap<>();

  /** The copies that this member keeps of others' keys. Any thread may read it. */
  public final Map<String, Entry> copies = new ConcurrentHashMap<>();

  /** Whether keys that are read from the store tend to be used here again. */
  public final Tendency reused = new Tendency();

  /** Whether keys that this member asks for tend to be free. */
  public final Tendency granted = new Tendency();

  private volatile @Nullable Codec<?> codec;
  private volatile int likelyBytes = UNKNOWN_BYTES;
  private boolean sawValue;
  private @Nullable HeapGauge gauge;
  private @Nullable Puts puts;

  OwnedTable(String name) {
    this.name = name;
  }

  synchronized void open(Codec<?> opened) {
    Codec<?> earlier = codec;
    if (earlier == null) {
      puts = new Puts(opened);
      codec = opened;
    } else if (!earlier.equals(opened)) {
      throw new IllegalArgumentException("Table '" + name + "' is already open with another codec");
    }
  }

  /** Returns null if this process has not opened the table. */
  public @Nullable Codec<?> codec() {
    return codec;
  }

  /** The table must be open. */
  public Puts puts() {
    return Objects.requireNonNull(puts);
  }

  /** Returns the heap that a value takes, with its decoding if readers will share one. */
  public long heapBytes(Value value) {
    Codec<?> opened = codec;
    if (gauge == null && opened != null) {
      gauge = new HeapGauge(opened);
    }
    return gauge == null ? value.size() : gauge.bytes(value);
  }

  /** Returns the size to expect of a value that has yet to arrive. Any thread may ask. */
  public int likelyBytes() {
    return likelyBytes;
  }

  boolean hasSeenValue() {
    return sawValue;
  }

  /** Learns from a value that has arrived, or that may have to be loaded again. */
  public void saw(Value value) {
    int bytes = value.size();
    int before = likelyBytes;
    int after;
    if (!sawValue) {
      sawValue = value.bytes() != null;
      after = sawValue ? bytes : before / 2;
    } else {
      after = Math.max(bytes, before - before / 16);
    }
    if (after != before) {
      likelyBytes = after;
    }
  }
}
