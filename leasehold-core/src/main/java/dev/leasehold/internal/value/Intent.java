package dev.leasehold.internal.value;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;

/** What a procedure asks for besides new values. It commits with them, or not at all. */
public sealed interface Intent {
  /** About what one takes in a commit besides its texts and bytes. */
  int FIXED_BYTES = 64;

  /** Returns the place, among the procedure's keys, of the key whose write carries it. */
  int cell();

  /** Returns about how many bytes it adds to the commit. */
  long bytes();

  /**
   * Files a timer at a key, in place of one with the same name.
   *
   * @param name empty for a command that is sent, which gets a name of its own. Only then may the
   *     key be another than the cell's.
   * @param body a {@link TimerBody}
   */
  record SetTimer(
      int cell, Key key, String name, long dueMillis, int failures, String command, byte[] body)
      implements Intent {
    private static final int KIND = 0;

    @Override
    public long bytes() {
      return (long) FIXED_BYTES + Text.utf8Bytes(key + name + command) + body.length;
    }
  }

  /** Removes a timer of the cell's key, if it has one by that name. */
  record CancelTimer(int cell, String name) implements Intent {
    private static final int KIND = 1;

    @Override
    public long bytes() {
      return (long) FIXED_BYTES + Text.utf8Bytes(name);
    }
  }

  /** Adds an event to the feed. */
  record Emit(int cell, String topic, byte[] body) implements Intent {
    private static final int KIND = 2;

    @Override
    public long bytes() {
      return (long) FIXED_BYTES + Text.utf8Bytes(topic) + body.length;
    }
  }

  static void put(Buffer out, Intent intent) {
    out.writeByte(intent.cell());
    if (intent instanceof SetTimer set) {
      Encodings.putKey(out.writeByte(SetTimer.KIND), set.key);
      Wire.putString(out, set.name);
      Wire.putNumber(out, set.dueMillis);
      Wire.putNumber(out, set.failures);
      Wire.putString(out, set.command);
      Wire.putBytes(out, set.body);
    } else if (intent instanceof CancelTimer cancel) {
      Wire.putString(out.writeByte(CancelTimer.KIND), cancel.name);
    } else if (intent instanceof Emit emit) {
      Wire.putString(out.writeByte(Emit.KIND), emit.topic);
      Wire.putBytes(out, emit.body);
    }
  }

  static Intent get(Buffer in) {
    int cell = in.readUnsignedByte();
    int kind = in.readUnsignedByte();
    return switch (kind) {
      case SetTimer.KIND ->
          new SetTimer(
              cell,
              Encodings.getKey(in),
              Wire.getString(in),
              Wire.getNumber(in),
              Math.toIntExact(Wire.getNumber(in)),
              Wire.getString(in),
              Wire.getBytes(in));
      case CancelTimer.KIND -> new CancelTimer(cell, Wire.getString(in));
      case Emit.KIND -> new Emit(cell, Wire.getString(in), Wire.getBytes(in));
      default -> throw new MalformedException("an intent of the unknown kind " + kind);
    };
  }
}
