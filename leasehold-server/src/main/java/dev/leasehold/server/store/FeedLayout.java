package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The feeds' part of a shard's {@link Records}. They have eras and periods as history has.
 *
 * <pre>
 * 6 feed era period part serial position key version     an entry's body
 * 6 feed era period part serial position key 1 version   one of the {@link FeedDeltas}
 * 9 feed era period key version                          its {@link Locator}, by which a key finds it
 * </pre>
 *
 * The part and the position are the key's. For the serial, see {@link HistoryTables}.
 */
final class FeedLayout implements Kind {
  static final byte[] ENTRIES = {6};
  static final byte[] LOCATORS = {9};

  private static final int PLACE_BYTES = 1 + Long.BYTES + Integer.BYTES;

  @Override
  public Keeper keeperFor(ShardState state) {
    return new ShardFeeds(state);
  }

  @Override
  public Storage.@Nullable Index indexOf(byte[] recordKey) {
    return recordKey[0] == ENTRIES[0] ? Storage.Index.FEEDS : null;
  }

  @Override
  public byte[] firstBytes() {
    return new byte[] {ENTRIES[0], LOCATORS[0]};
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return keyIn(recordKey);
  }

  @Override
  public int periodLength(byte[] recordKey) {
    return HistoryLayout.lengthUpToPeriod(recordKey);
  }

  /**
   * An entry's place in its part of a feed. Two entries have one serial only if they were filed by
   * different shards, and then their keys have different positions.
   */
  record Place(long serial, long position) implements Comparable<Place> {
    static final Place FIRST = new Place(0, 0);

    static Place of(byte[] entryKey) {
      Buffer in = afterPeriod(entryKey).skipBytes(1);
      return new Place(in.readLong(), Integer.toUnsignedLong(in.readInt()));
    }

    @Override
    public int compareTo(Place other) {
      int bySerial = Long.compare(serial, other.serial);
      return bySerial != 0 ? bySerial : Long.compare(position, other.position);
    }
  }

  /** Returns the least key of any entry of this period and part that is at a place or after it. */
  static byte[] entriesFrom(HistorySetting feed, long period, int part, Place place) {
    return Records.written(at(feed, period, part, place));
  }

  /** An entry's serial and, unless it is whole, the version and the serial of its base. */
  record Locator(long serial, long baseVersion, long baseSerial) {
    private static final long NONE = -1;

    static Locator whole(long serial) {
      return new Locator(serial, NONE, NONE);
    }

    boolean hasBase() {
      return baseVersion != NONE;
    }

    byte[] toBytes() {
      Buffer out = Records.scratch();
      Wire.putNumber(out, serial);
      if (hasBase()) {
        Wire.putNumber(out, baseVersion);
        Wire.putNumber(out, baseSerial);
      }
      return Records.written(out);
    }

    static Locator get(Buffer in) {
      long serial = Wire.getNumber(in);
      return in.isReadable()
          ? new Locator(serial, Wire.getNumber(in), Wire.getNumber(in))
          : whole(serial);
    }

    static Locator of(byte[] value) {
      return get(new Buffer(value));
    }
  }

  static byte[] entryKey(HistorySetting feed, long period, Locator at, Key key, long version) {
    long position = key.position();
    Buffer out = at(feed, period, Feeds.partOf(position), new Place(at.serial, position));
    Encodings.putKey(out, key);
    return Records.written((at.hasBase() ? out.writeByte(1) : out).writeLong(version));
  }

  static boolean isDelta(byte[] entryKey) {
    Buffer in = afterPeriod(entryKey).skipBytes(PLACE_BYTES);
    in.skipBytes(Wire.getCount(in));
    return in.skipBytes(Wire.getCount(in)).readableBytes() > Long.BYTES;
  }

  static byte[] locatorKey(HistorySetting feed, long period, Key key, long version) {
    Buffer out = HistoryLayout.in(LOCATORS, feed, period);
    Encodings.putKey(out, key);
    return Records.written(out.writeLong(version));
  }

  static Key keyIn(byte[] recordKey) {
    boolean isEntry = recordKey[0] == ENTRIES[0];
    return Encodings.getKey(afterPeriod(recordKey).skipBytes(isEntry ? PLACE_BYTES : 0));
  }

  static long versionOf(byte[] recordKey) {
    return ByteBuffer.wrap(recordKey).getLong(recordKey.length - Long.BYTES);
  }

  private static Buffer at(HistorySetting feed, long period, int part, Place place) {
    Buffer out = HistoryLayout.in(ENTRIES, feed, period).writeByte(part);
    return out.writeLong(place.serial).writeInt((int) place.position);
  }

  private static Buffer afterPeriod(byte[] recordKey) {
    return new Buffer(recordKey).skipBytes(HistoryLayout.lengthUpToPeriod(recordKey));
  }
}
