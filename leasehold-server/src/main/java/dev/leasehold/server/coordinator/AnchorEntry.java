package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.Anchor.Report;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry of the lease group's log that changes the {@link Anchor}. */
sealed interface AnchorEntry {
  int FIRST_BYTE = 'A';
  int RECORD = 1;
  int MOVE = 2;

  byte[] toBytes();

  /** Records those of the calls that were made on the anchor's server. */
  record RecordCalls(long wallMillis, List<Report> reports) implements AnchorEntry {
    @Override
    public byte[] toBytes() {
      return Wire.toBytes(
          out -> {
            Wire.putNumber(begin(out, RECORD), wallMillis);
            Wire.putList(out, reports, Report::put);
          });
    }
  }

  /** Replaces the anchor, if it is as expected. */
  record Move(Anchor expected, Anchor next) implements AnchorEntry {
    @Override
    public byte[] toBytes() {
      return Wire.toBytes(
          out -> {
            Anchor.put(begin(out, MOVE), expected);
            Anchor.put(out, next);
          });
    }
  }

  private static Buffer begin(Buffer out, int kind) {
    return out.writeByte(FIRST_BYTE).writeByte(Blocks.VERSION).writeByte(kind);
  }

  /** Returns null if the entry is about something else. */
  static @Nullable AnchorEntry of(byte[] bytes) {
    Buffer in = new Buffer(bytes);
    if (in.readByte() != FIRST_BYTE) {
      return null;
    }
    Blocks.checkVersion("an entry of the anchor", in.readUnsignedByte());
    int kind = in.readByte();
    return switch (kind) {
      case RECORD -> new RecordCalls(Wire.getNumber(in), Wire.getList(in, Report::get));
      case MOVE -> new Move(Anchor.get(in), Anchor.get(in));
      default -> throw new MalformedException("an entry of the anchor of kind " + kind);
    };
  }
}
