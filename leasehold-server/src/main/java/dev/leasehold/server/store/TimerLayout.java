package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.shard.TimerForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The timers' part of a shard's {@link Records}. Each has two, which move with its key.
 *
 * <pre>
 * 7 key name                 a {@link Named}
 * 8 failing due key name     the rest of the timer, in one of two queues
 * </pre>
 */
final class TimerLayout implements Kind {
  static final byte[] NAMES = {7};
  static final byte[] QUEUES = {8};
  static final byte[] END = {9};

  /** The length of what all keys of a queue start with. */
  private static final int QUEUE_BYTES = 2;

  /** Follows a prefix, and is above every name as it is written. */
  private static final byte[] AFTER_ALL_NAMES = {-1, -1, -1, -1, -1};

  @Override
  public Keeper keeperFor(ShardState state) {
    return new ShardTimers(state);
  }

  @Override
  public Storage.Index indexOf(byte[] recordKey) {
    return Storage.Index.TIMERS;
  }

  /** An erasure finds a key's timers by their names. */
  @Override
  public byte @Nullable [] groupOf(byte[] recordKey) {
    return recordKey.length > NAMES.length && !isQueued(recordKey)
        ? namesOf(keyIn(recordKey))
        : null;
  }

  @Override
  public byte[] firstBytes() {
    return new byte[] {NAMES[0], QUEUES[0]};
  }

  @Override
  public Key keyOf(byte[] recordKey) {
    return keyIn(recordKey);
  }

  /**
   * Which timer has a name, and where it is in the queues.
   *
   * @param erasure its key's version among the {@link ErasedTimers} when it was set, or 0
   */
  record Named(long token, boolean failing, long dueMillis, long erasure) {
    static Named of(Timer timer) {
      return new Named(timer.token(), timer.isFailing(), timer.dueMillis(), 0);
    }

    static Named of(byte[] bytes) {
      Buffer in = new Buffer(bytes);
      return new Named(
          in.readLong(),
          in.readBoolean(),
          Wire.getNumber(in),
          in.isReadable() ? Wire.getNumber(in) : 0);
    }

    Named after(long erasingVersion) {
      return new Named(token, failing, dueMillis, erasingVersion);
    }

    byte[] toBytes() {
      Buffer out = Records.scratch().writeLong(token).writeBoolean(failing);
      Wire.putNumber(out, dueMillis);
      if (erasure != 0) {
        Wire.putNumber(out, erasure);
      }
      return Records.written(out);
    }

    byte[] queueKey(Key key, String name) {
      Buffer out = queue(failing);
      TimerForm.putPlace(out, dueMillis, key, name);
      return Records.written(out);
    }
  }

  static boolean isQueued(byte[] recordKey) {
    return recordKey[0] == QUEUES[0];
  }

  /** Returns what the keys of a key's names start with. */
  static byte[] namesOf(Key key) {
    return Records.written(names(key));
  }

  /** Returns the end of the range that starts at a {@link #namesOf}. */
  static byte[] endOf(byte[] names) {
    return Records.written(Records.scratch().writeBytes(names).writeBytes(AFTER_ALL_NAMES));
  }

  static String nameIn(byte[] nameKey, byte[] names) {
    return Wire.getString(new Buffer(nameKey).skipBytes(names.length));
  }

  static byte[] nameKey(Key key, String name) {
    Buffer out = names(key);
    Wire.putString(out, name);
    return Records.written(out);
  }

  /** Returns the key of a timer's name, given that of either of its records. */
  static byte[] nameKeyOf(byte[] recordKey) {
    Buffer in = fromKey(recordKey);
    return nameKey(Encodings.getKey(in), Wire.getString(in));
  }

  /** Returns what the keys of a queue start with. */
  static byte[] queueOf(boolean failing) {
    return Records.written(queue(failing));
  }

  /** Returns the least key of a queue's timers from a time on. The time is taken as unsigned. */
  static byte[] queueFrom(boolean failing, long dueMillis) {
    return Records.written(queue(failing).writeLong(dueMillis));
  }

  static boolean isFailing(byte[] queueKey) {
    return queueKey[1] != 0;
  }

  static long dueMillisOf(byte[] queueKey) {
    return ByteBuffer.wrap(queueKey).getLong(QUEUE_BYTES);
  }

  static Key keyIn(byte[] recordKey) {
    return Encodings.getKey(fromKey(recordKey));
  }

  private static Buffer fromKey(byte[] recordKey) {
    return new Buffer(recordKey).skipBytes(isQueued(recordKey) ? QUEUE_BYTES + Long.BYTES : 1);
  }

  static byte[] contentOf(Timer timer) {
    Buffer out = Records.scratch();
    TimerForm.putContent(out, timer);
    return Records.written(out);
  }

  static Timer timerOf(byte[] queueKey, byte[] content) {
    return TimerForm.get(new Buffer(queueKey).skipBytes(QUEUE_BYTES), new Buffer(content));
  }

  private static Buffer names(Key key) {
    Buffer out = Records.scratch().writeBytes(NAMES);
    Encodings.putKey(out, key);
    return out;
  }

  private static Buffer queue(boolean failing) {
    return Records.scratch().writeBytes(QUEUES).writeBoolean(failing);
  }
}
