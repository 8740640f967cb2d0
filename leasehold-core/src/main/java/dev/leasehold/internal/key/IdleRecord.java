package dev.leasehold.internal.key;

import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a stowed key lies in its cell. It never leaves the process.
 *
 * <pre>
 * 2 bytes   the name's length in chars, doubled, plus 1 if each char takes two bytes
 * 2 bytes   the value's length plus 1, or 0 if there is none
 * 1 byte    the value's traits
 * the name, the value, and what {@link Entry#pack} writes
 * </pre>
 *
 * <p>{@link #isNamed} and {@link #value} are for readers, whose cell may be overwritten at any
 * moment. They may then answer anything, but never throw.
 */
final class IdleRecord {
  private static final int VALUE_LENGTH = 2;
  private static final int TRAITS = 4;
  private static final int NAME = 5;

  private IdleRecord() {}

  /** The name and the value must each be shorter than a cell. */
  static void write(Buffer out, String name, Entry entry) {
    int wide = 0;
    for (int i = 0; i < name.length(); i++) {
      wide |= name.charAt(i) > 0xFF ? 1 : 0;
    }
    Value value = entry.committed();
    byte[] bytes = value.bytes();
    out.writeShort(name.length() << 1 | wide);
    out.writeShort(bytes == null ? 0 : bytes.length + 1).writeByte(value.traits());
    for (int i = 0; i < name.length(); i++) {
      if (wide == 1) {
        out.writeByte(name.charAt(i) >> Byte.SIZE);
      }
      out.writeByte(name.charAt(i));
    }
    if (bytes != null) {
      out.writeBytes(bytes);
    }
    entry.pack(out);
  }

  static boolean isNamed(Cells cells, int address, String name) {
    byte[] chunk = cells.chunk(address);
    int at = cells.offset(address);
    if (chunk == null || at + NAME > chunk.length) {
      return false;
    }
    int shape = unsignedShort(chunk, at);
    if (shape >> 1 != name.length() || valueOffset(at, shape) > chunk.length) {
      return false;
    }
    for (int i = 0; i < name.length(); i++) {
      if (charAt(chunk, at, shape, i) != name.charAt(i)) {
        return false;
      }
    }
    return true;
  }

  static String name(Cells cells, int address) {
    byte[] chunk = Objects.requireNonNull(cells.chunk(address));
    int at = cells.offset(address);
    int shape = unsignedShort(chunk, at);
    char[] name = new char[shape >> 1];
    for (int i = 0; i < name.length; i++) {
      name[i] = charAt(chunk, at, shape, i);
    }
    return new String(name);
  }

  /** Returns a copy of the value, or null if the cell plainly holds no record. */
  static @Nullable Value value(Cells cells, int address) {
    byte[] chunk = cells.chunk(address);
    int at = cells.offset(address);
    if (chunk == null || at + NAME > chunk.length) {
      return null;
    }
    int from = valueOffset(at, unsignedShort(chunk, at));
    int to = from + unsignedShort(chunk, at + VALUE_LENGTH) - 1;
    return to > chunk.length
        ? null
        : Value.restore(
            to < from ? null : Arrays.copyOfRange(chunk, from, to), null, chunk[at + TRAITS]);
  }

  static Entry entry(Cells cells, int address, Lease lease, int uses) {
    Value value = Objects.requireNonNull(value(cells, address));
    byte[] chunk = Objects.requireNonNull(cells.chunk(address));
    int at = cells.offset(address);
    int rest = valueOffset(at, unsignedShort(chunk, at)) + value.size();
    return Entry.unpack(new Buffer(chunk).readerIndex(rest), lease, value, uses);
  }

  private static int valueOffset(int at, int shape) {
    return at + NAME + (shape >> 1 << (shape & 1));
  }

  private static char charAt(byte[] chunk, int at, int shape, int i) {
    return (char)
        ((shape & 1) == 0 ? chunk[at + NAME + i] & 0xFF : unsignedShort(chunk, at + NAME + 2 * i));
  }

  private static int unsignedShort(byte[] chunk, int at) {
    return (chunk[at] & 0xFF) << Byte.SIZE | (chunk[at + 1] & 0xFF);
  }
}
