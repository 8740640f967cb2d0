package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Release;
import dev.leasehold.internal.wire.Wire;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes that each end of a connection sends. The dialler speaks first, and sends nothing
 * more until it has the answer.
 *
 * @param refusal why the listener turns the dialler away; empty if it does not
 * @param level what both ends can read
 */
record Hello(String clusterId, Address sender, String refusal, String release, Level level) {
  static final String NO_CLUSTER = "";
  static final int WIRE_VERSION = 1;

  private static final int MAGIC = 0x4C484C44;
  private static final int HEADER_BYTES = 7;
  private static final int MAX_BODY_BYTES = 2048;
  private static final int TLS_ALERT = 21;
  private static final int TLS_HANDSHAKE = 22;

  Hello(String clusterId, Address sender, String refusal) {
    this(clusterId, sender, refusal, Release.NAME, Level.CURRENT);
  }

  void write(Buffer out) {
    out.writeInt(MAGIC);
    int start = out.writeByte(WIRE_VERSION).writeShort(0).writerIndex();
    Wire.putString(out, clusterId);
    Address.put(out, sender);
    Wire.putString(out, refusal);
    Wire.putString(out, release);
    out.writeByte(level.ordinal());
    ByteBuffer.wrap(out.array()).putShort(start - Short.BYTES, (short) (out.writerIndex() - start));
  }

  /** Reads a hello, or reads nothing and returns null if only a part of one has arrived. */
  static @Nullable Hello read(Buffer in) {
    if (in.readableBytes() < HEADER_BYTES) {
      return null;
    }
    ByteBuffer header = in.nioBuffer();
    if (header.get(0) == TLS_HANDSHAKE || header.get(0) == TLS_ALERT) {
      throw new MalformedException("the other end uses TLS, and this process does not");
    }
    if (header.getInt() != MAGIC) {
      throw new MalformedException("the other end is not a Leasehold process");
    }
    int version = Byte.toUnsignedInt(header.get());
    if (version != WIRE_VERSION) {
      throw new MalformedException("wire version " + version + ", not " + WIRE_VERSION);
    }
    int length = header.getChar();
    if (length > MAX_BODY_BYTES) {
      throw new MalformedException("a greeting of " + length + " bytes");
    }
    if (in.readableBytes() < HEADER_BYTES + length) {
      return null;
    }
    Buffer body = in.skipBytes(HEADER_BYTES).readSlice(length);
    String clusterId = Wire.getString(body);
    Address sender = Address.get(body);
    String refusal = Wire.getString(body);
    // Every release ignores what follows the fields that it knows, so later ones can add more.
    return body.isReadable()
        ? new Hello(
            clusterId, sender, refusal, Wire.getString(body), Level.common(body.readUnsignedByte()))
        : new Hello(clusterId, sender, refusal, "0.3.0", Level.V0_3);
  }
}
