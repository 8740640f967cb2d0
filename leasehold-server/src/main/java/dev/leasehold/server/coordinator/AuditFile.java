package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * An {@link Audit} that appends to a file, which all the roles of one process may share. It
 * survives the process's death, but is not synced.
 */
public final class AuditFile implements Audit, Closeable {
  private static final String FORMAT = "Leasehold audit file";
  private static final int JOINED = 1;
  private static final int EXPIRED = 2;
  private static final int GRANTED = 3;
  private static final int RELEASED = 4;

  private final Blocks file;
  private final Buffer block = new Buffer(256);
  private long lastWallMillis;

  private AuditFile(Blocks file) {
    this.file = file;
  }

  /** Opens a file to append to, or creates it. */
  public static AuditFile open(Path path) throws IOException {
    return new AuditFile(Blocks.append(path, FORMAT));
  }

  /** Reads the events in the order in which they were recorded, but for a torn last block. */
  public static void read(Path path, Consumer<Event> events) throws IOException {
    try (Blocks file = Blocks.read(path, FORMAT)) {
      for (Buffer in = file.next(); in != null; in = file.next()) {
        for (long wallMillis = 0; in.isReadable(); ) {
          wallMillis += Wire.getNumber(in);
          events.accept(get(in, wallMillis));
        }
      }
    }
  }

  private static Event get(Buffer in, long wallMillis) {
    int kind = in.readByte();
    return switch (kind) {
      case JOINED -> new Joined(wallMillis, Member.get(in));
      case EXPIRED -> new Expired(wallMillis, Wire.getNumber(in), in.readBoolean());
      case GRANTED ->
          new Granted(
              wallMillis,
              Encodings.getKey(in),
              Wire.getNumber(in),
              Wire.getNumber(in),
              Wire.getNumber(in));
      case RELEASED ->
          new Released(wallMillis, Encodings.getKey(in), Wire.getNumber(in), Wire.getNumber(in));
      default -> throw new MalformedException("an audit event of kind " + kind);
    };
  }

  @Override
  public synchronized void record(Event event) {
    Wire.putNumber(block, event.wallMillis() - lastWallMillis);
    lastWallMillis = event.wallMillis();
    if (event instanceof Joined joined) {
      Member.put(block.writeByte(JOINED), joined.member());
    } else if (event instanceof Expired expired) {
      Wire.putNumber(block.writeByte(EXPIRED), expired.member());
      block.writeBoolean(expired.left());
    } else if (event instanceof Granted granted) {
      Encodings.putKey(block.writeByte(GRANTED), granted.key());
      Wire.putNumber(block, granted.member());
      Wire.putNumber(block, granted.epoch());
      Wire.putNumber(block, granted.replacedEpoch());
    } else if (event instanceof Released released) {
      Encodings.putKey(block.writeByte(RELEASED), released.key());
      Wire.putNumber(block, released.member());
      Wire.putNumber(block, released.epoch());
    }
  }

  @Override
  public synchronized void flush() {
    if (!block.isReadable()) {
      return;
    }
    try {
      file.write(block);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write the audit file", e);
    }
    block.clear();
    lastWallMillis = 0;
  }

  @Override
  public synchronized void close() throws IOException {
    try (file) {
      flush();
    }
  }
}
