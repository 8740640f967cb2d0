package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import java.util.List;

/** One entry of the lease group's log: all that its leader decided in a turn. */
record LeaseEntry(long wallMillis, List<Change> changes) {
  private static final int JOIN = 1;
  private static final int SILENCE = 2;
  private static final int REVOKE = 3;
  private static final int END = 4;
  private static final int MARK = 5;
  private static final int EXPIRY = 6;
  private static final int LEVEL = 7;

  sealed interface Change {}

  /** Admits a member under the next id, which is at least {@code lowestId}. */
  record Admit(long lowestId, long nonce, Address address) implements Change {}

  /** At least this much of the member's lease has passed. Zero: it was heard from again. */
  record Silence(long member, long nanos) implements Change {}

  /** The member is renewed no more. */
  record StopRenewing(long member) implements Change {}

  /** The member's lease ends, at its own request if {@code left}. */
  record End(long member, boolean left) implements Change {}

  /** Replaces the external store's mark, if it is as expected. */
  record ReplaceMark(byte[] expected, byte[] next) implements Change {}

  /** Every process of the cluster can read this level, and no older one may come. */
  record RaiseLevel(Level level) implements Change {}

  /** Changes nothing. Earlier releases logged it to keep older members out. */
  record AllowExpiry() implements Change {}

  byte[] toBytes() {
    return Wire.toBytes(
        out -> {
          Wire.putNumber(out.writeByte(Blocks.VERSION), wallMillis);
          Wire.putList(out, changes, LeaseEntry::put);
        });
  }

  static LeaseEntry of(byte[] bytes) {
    Buffer in = new Buffer(bytes);
    Blocks.checkVersion("a lease entry", in.readUnsignedByte());
    return new LeaseEntry(Wire.getNumber(in), Wire.getList(in, LeaseEntry::get));
  }

  private static void put(Buffer out, Change change) {
    if (change instanceof Admit admit) {
      Wire.putNumber(out.writeByte(JOIN), admit.lowestId);
      Address.put(out.writeLong(admit.nonce), admit.address);
    } else if (change instanceof Silence silence) {
      Wire.putNumber(out.writeByte(SILENCE), silence.member);
      Wire.putNumber(out, silence.nanos);
    } else if (change instanceof StopRenewing stop) {
      Wire.putNumber(out.writeByte(REVOKE), stop.member);
    } else if (change instanceof End end) {
      Wire.putNumber(out.writeByte(END), end.member);
      out.writeBoolean(end.left);
    } else if (change instanceof ReplaceMark mark) {
      Wire.putBytes(out.writeByte(MARK), mark.expected);
      Wire.putBytes(out, mark.next);
    } else if (change instanceof AllowExpiry) {
      out.writeByte(EXPIRY);
    } else if (change instanceof RaiseLevel raise) {
      out.writeByte(LEVEL).writeByte(raise.level.ordinal());
    }
  }

  private static Change get(Buffer in) {
    int kind = in.readByte();
    return switch (kind) {
      case JOIN -> new Admit(Wire.getNumber(in), in.readLong(), Address.get(in));
      case SILENCE -> new Silence(Wire.getNumber(in), Wire.getNumber(in));
      case REVOKE -> new StopRenewing(Wire.getNumber(in));
      case END -> new End(Wire.getNumber(in), in.readBoolean());
      case MARK -> new ReplaceMark(Wire.getBytes(in), Wire.getBytes(in));
      case EXPIRY -> new AllowExpiry();
      case LEVEL -> new RaiseLevel(Level.common(in.readUnsignedByte()));
      default -> throw new MalformedException("a lease change of kind " + kind);
    };
  }
}
