package dev.leasehold.lab.peers;

import com.hazelcast.map.EntryProcessor;
import com.hazelcast.nio.serialization.ByteArraySerializer;
import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.load.Value;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;

/**
 * Runs an update at the Hazelcast member that has its key.
 *
 * <p>Only one entry changes atomically, so receipts live in the entry: its first byte counts them,
 * they follow, newest first, and then comes the value. It keeps the last 127, as Hazelcast's users
 * must; a retry that comes later runs again.
 */
@SuppressWarnings(
    "serial") // Hazelcast's interface is Serializable, but Serializer is what it uses.
record EntryUpdate(Update update) implements EntryProcessor<Integer, byte[], byte[]> {
  private static final int MAX_RECEIPTS = Byte.MAX_VALUE;
  private static final int ANSWER_BYTES = 1 + Value.STATE_BYTES;
  private static final int RECEIPT_BYTES = Long.BYTES + ANSWER_BYTES;

  /** Returns an entry with no receipts. */
  static byte[] entry(Value value) {
    byte[] bytes = Value.BINARY.encode(value);
    return ByteBuffer.allocate(1 + bytes.length).put((byte) 0).put(bytes).array();
  }

  static Value value(byte[] entry) {
    return Value.BINARY.decode(Arrays.copyOfRange(entry, receiptAt(entry[0]), entry.length));
  }

  private static int receiptAt(int index) {
    return 1 + index * RECEIPT_BYTES;
  }

  @Override
  public byte[] process(Map.Entry<Integer, byte[]> entry) {
    byte[] old = entry.getValue();
    for (int i = 0; update.withReceipt() && i < old[0]; i++) {
      if (ByteBuffer.wrap(old).getLong(receiptAt(i)) == update.id()) {
        return Arrays.copyOfRange(old, receiptAt(i) + Long.BYTES, receiptAt(i + 1));
      }
    }
    Value value = value(old);
    boolean allowed = value.state().allows(update.change());
    byte[] bytes = Value.BINARY.encode(allowed ? value.plus(update.id(), update.change()) : value);
    byte[] answer =
        ByteBuffer.allocate(ANSWER_BYTES)
            .put(allowed ? Update.APPLIED : Update.REFUSED)
            .put(bytes, 0, Value.STATE_BYTES)
            .array();
    int added = update.withReceipt() ? 1 : 0;
    int receipts = Math.min(old[0] + added, MAX_RECEIPTS);
    var out = ByteBuffer.allocate(receiptAt(receipts) + bytes.length).put((byte) receipts);
    if (update.withReceipt()) {
      out.putLong(update.id()).put(answer);
    }
    entry.setValue(out.put(old, 1, (receipts - added) * RECEIPT_BYTES).put(bytes).array());
    return answer;
  }

  /** The form in which it travels between members. */
  static final class Serializer implements ByteArraySerializer<EntryUpdate> {
    @Override
    public int getTypeId() {
      return 1;
    }

    @Override
    public byte[] write(EntryUpdate processor) {
      Update update = processor.update;
      return ByteBuffer.allocate(Integer.BYTES + 2 * Long.BYTES + 1)
          .putInt(update.key())
          .putLong(update.id())
          .putLong(update.change())
          .put((byte) (update.withReceipt() ? 1 : 0))
          .array();
    }

    @Override
    public EntryUpdate read(byte[] bytes) {
      var in = ByteBuffer.wrap(bytes);
      return new EntryUpdate(
          new Update(in.getInt(), Recorder.NO_KEY, in.getLong(), in.getLong(), in.get() == 1));
    }
  }
}
