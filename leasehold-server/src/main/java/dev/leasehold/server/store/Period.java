package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Feeds;

/** What a shard knows of one of a {@link TableHistory}'s periods. */
final class Period {
  /** How much time has surely passed since the last record was filed in it. */
  long ageMillis;

  /** The latest of the times that its records bear. It is 0 only if it has none. */
  long newestMillis;

  /** For each part of a feed, the highest serial here, or 0. A table's history has no parts. */
  private long[] lastSerials = {};

  boolean isEmpty() {
    return newestMillis == 0;
  }

  void file(long timeMillis) {
    newestMillis = Math.max(newestMillis, Math.max(1, timeMillis));
  }

  long lastSerial(int part) {
    return part < lastSerials.length ? lastSerials[part] : 0;
  }

  void raiseSerial(int part, long serial) {
    if (serial > lastSerial(part)) {
      lastSerials = lastSerials.length > 0 ? lastSerials : new long[Feeds.PARTS];
      lastSerials[part] = serial;
    }
  }

  /** Returns the period that has the records of both. */
  Period with(Period other) {
    Period both = new Period();
    both.ageMillis =
        isEmpty()
            ? other.ageMillis
            : other.isEmpty() ? ageMillis : Math.min(ageMillis, other.ageMillis);
    both.newestMillis = Math.max(newestMillis, other.newestMillis);
    for (int part = 0; part < Feeds.PARTS; part++) {
      both.raiseSerial(part, Math.max(lastSerial(part), other.lastSerial(part)));
    }
    return both;
  }

  /** Returns the most bytes that {@link #put} can write. */
  int mostBytes() {
    return 2 * Long.BYTES + 1 + 10 * lastSerials.length;
  }

  static void put(Buffer out, Period period) {
    out.writeLong(period.ageMillis).writeLong(period.newestMillis);
    Wire.putNumber(out, period.lastSerials.length);
    for (long serial : period.lastSerials) {
      Wire.putNumber(out, serial);
    }
  }

  static Period get(Buffer in) {
    Period period = new Period();
    period.ageMillis = in.readLong();
    period.newestMillis = in.readLong();
    for (int part = 0, parts = Wire.getCount(in); part < parts; part++) {
      long serial = Wire.getNumber(in);
      if (part < Feeds.PARTS) {
        period.raiseSerial(part, serial);
      }
    }
    return period;
  }

  @Override
  public String toString() {
    return "up to " + newestMillis + " aged " + ageMillis;
  }
}
