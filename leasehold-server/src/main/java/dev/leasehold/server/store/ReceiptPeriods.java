package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import java.time.Duration;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The periods of issue time in which a shard has receipts. Each is named by its last millisecond,
 * and is dropped whole once the horizon has passed that.
 */
final class ReceiptPeriods {
  /** A look-up reads every period, and an expired receipt stays on the disk for up to one. */
  private static final int IN_RETENTION = 2;

  /** From this many on each is twice as long as the last, so that wild times leave few. */
  private static final int MOST_OF_USUAL_LENGTH = 8;

  /** Hears of each period that is added, before it has any record. */
  LongConsumer onBegin = end -> {};

  private final NavigableSet<Long> ends = new TreeSet<>();
  private long lengthMillis = Resize.toSuit(Duration.ofDays(1)).lengthMillis;

  /** Sets the length of the periods that begin from now on. */
  @Tag(615)
  record Resize(long lengthMillis) implements Message {
    static Resize toSuit(Duration retention) {
      return new Resize(Math.max(1, retention.toMillis() / IN_RETENTION));
    }
  }

  Set<Long> ends() {
    return ends;
  }

  boolean has(Resize size) {
    return lengthMillis == size.lengthMillis;
  }

  void resize(Resize size) {
    lengthMillis = size.lengthMillis;
  }

  /** Returns the period in which to file a receipt. All shards begin the same ones, as a rule. */
  long open(long issuedMillis) {
    int doublings = Math.max(0, ends.size() + 1 - MOST_OF_USUAL_LENGTH);
    long length =
        doublings < Long.numberOfLeadingZeros(lengthMillis)
            ? lengthMillis << doublings
            : Long.MAX_VALUE;
    long rest = Math.min(length - 1 - issuedMillis % length, Long.MAX_VALUE - issuedMillis);
    Long begun = ends.ceiling(issuedMillis);
    if (begun != null && begun <= issuedMillis + rest) {
      return begun;
    }
    add(issuedMillis + rest);
    return issuedMillis + rest;
  }

  void add(long end) {
    if (ends.add(end)) {
      onBegin.accept(end);
    }
  }

  /** Forgets the periods that have ended by this time, and returns whether there were any. */
  boolean dropUpTo(long horizonMillis) {
    Set<Long> past = ends.headSet(horizonMillis, true);
    boolean any = !past.isEmpty();
    past.clear();
    return any;
  }

  byte[] toBytes() {
    return Wire.toBytes(out -> Wire.putList(out.writeLong(lengthMillis), ends, Wire::putNumber));
  }

  static ReceiptPeriods of(byte @Nullable [] bytes) {
    ReceiptPeriods periods = new ReceiptPeriods();
    if (bytes != null) {
      Buffer in = new Buffer(bytes);
      periods.lengthMillis = in.readLong();
      periods.ends.addAll(Wire.getList(in, Wire::getNumber));
    }
    return periods;
  }
}
