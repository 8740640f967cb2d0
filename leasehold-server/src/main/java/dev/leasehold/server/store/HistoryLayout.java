package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.shard.HistoryForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * History's part of a shard's {@link Records}. All that a table has dropped forms one range.
 *
 * <pre>
 * 4 table era period 0 name ~version                   a {@link Filed}; a key's newest comes first
 * 4 table era period 1 partner name version            a mention: the partner's life
 * </pre>
 *
 * A mention says that a filed record has the argument of a transaction with that partner. It
 * belongs to the record's key, and moves with it.
 */
final class HistoryLayout implements Kind {
  static final byte[] START = {4};

  private static final int FILED = 0;
  private static final int MENTION = 1;

  @Override
  public Keeper keeperFor(ShardState state) {
    return new ShardHistory(state);
  }

  @Override
  public Message.Reader steps() {
    return HistorySteps.READER;
  }

  @Override
  public byte[] firstBytes() {
    return START;
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return Place.of(recordKey).key();
  }

  @Override
  public int periodLength(byte[] recordKey) {
    return lengthUpToPeriod(recordKey);
  }

  @Override
  public boolean isReadByKey() {
    return true;
  }

  /** The groups are those of {@link #filedOf} and {@link #mentionsOf}. */
  @Override
  public byte @Nullable [] groupOf(byte[] recordKey) {
    int period = lengthUpToPeriod(recordKey);
    if (period == 0 || period >= recordKey.length) {
      return null;
    }
    Buffer in = new Buffer(recordKey).skipBytes(period);
    if (in.readUnsignedByte() == MENTION) {
      in.skipBytes(Wire.getCount(in));
    }
    return Arrays.copyOf(recordKey, Wire.getCount(in) + in.readerIndex());
  }

  /** Returns the length of what {@link #in} has written, or 0 if the key is too short to tell. */
  static int lengthUpToPeriod(byte[] recordKey) {
    if (recordKey.length < 2 * Long.BYTES) {
      return 0;
    }
    Buffer in = new Buffer(recordKey).skipBytes(1);
    int nameBytes = Math.toIntExact(Wire.getNumber(in));
    return in.readerIndex() + nameBytes + 2 * Long.BYTES;
  }

  /** Returns the least key of any of a table's records of one kind, or of a feed's. */
  static byte[] startOf(byte[] kind, String table) {
    return Wire.toBytes(out -> Wire.putString(out.writeBytes(kind), table));
  }

  static byte[] startOf(byte[] kind, HistorySetting setting, long period) {
    return Records.written(in(kind, setting, period));
  }

  /** Returns what the keys of a name's records in a period start with. */
  static byte[] filedOf(HistorySetting setting, long period, String name) {
    return Records.written(named(setting, period, name));
  }

  static byte[] filedKey(HistorySetting setting, long period, String name, long version) {
    return Records.written(named(setting, period, name).writeLong(~version));
  }

  /** Returns what the keys of a partner's mentions in a period start with. */
  static byte[] mentionsOf(HistorySetting setting, long period, Key partner) {
    return Records.written(mentioning(setting, period, partner));
  }

  static byte[] mentionKey(
      HistorySetting setting, long period, Key partner, String name, long version) {
    Buffer out = mentioning(setting, period, partner);
    Wire.putString(out, name);
    Wire.putNumber(out, version);
    return Records.written(out);
  }

  /** Starts the key of a record in a period. */
  static Buffer in(byte[] kind, HistorySetting setting, long period) {
    Buffer out = Records.scratch().writeBytes(kind);
    Wire.putString(out, setting.table());
    return out.writeLong(setting.era()).writeLong(period);
  }

  private static Buffer named(HistorySetting setting, long period, String name) {
    Buffer out = in(START, setting, period).writeByte(FILED);
    Wire.putString(out, name);
    return out;
  }

  private static Buffer mentioning(HistorySetting setting, long period, Key partner) {
    Buffer out = in(START, setting, period).writeByte(MENTION);
    Encodings.putKey(out, partner);
    return out;
  }

  /** Where one version of a key is filed. */
  record Place(Key key, long era, long period, long version) {
    /** Reads the key of a {@link Filed}, or of a mention of it. */
    static Place of(byte[] recordKey) {
      Buffer in = new Buffer(recordKey).skipBytes(1);
      String table = Wire.getString(in);
      long era = in.readLong();
      long period = in.readLong();
      boolean mention = in.readUnsignedByte() == MENTION;
      if (mention) {
        Encodings.getKey(in);
      }
      Key key = new Key(table, Wire.getString(in));
      return new Place(key, era, period, mention ? Wire.getNumber(in) : ~in.readLong());
    }
  }

  /** The records of the writes that share one version of a key. */
  record Filed(List<HistoryRecord> records) {
    byte[] toBytes() {
      Buffer out = Records.scratch();
      HistoryForm.putRecords(out, records);
      return Records.written(out);
    }

    /** Passes on each partner that needs a mention. */
    void forEachMentioned(Consumer<HistoryRecord.Partner> action) {
      for (HistoryRecord record : records) {
        if (record.argument() != null) {
          record.partners().forEach(action);
        }
      }
    }

    static Filed of(byte[] bytes, long version) {
      return new Filed(HistoryForm.getRecords(new Buffer(bytes), version));
    }
  }
}
