package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * An {@link Audit} in a file, at about 30 bytes an event. Each turn's events are one block, written
 * before the turn's replies and never synced: they outlive a killed process, but not a power cut.
 */
public final class AuditFile implements Audit {
  private static final List<Kind> KINDS = List.of(Kind.values());

  private static final String FORMAT = "Leasehold store audit file";

  private final Blocks file;
  private final Buffer block = new Buffer(256);

  /** Opens a file to append to, and cuts off a block that was not written whole. */
  public AuditFile(Path path) throws IOException {
    this.file = Blocks.append(path, FORMAT);
  }

  /** Gives a file's events in log order, each once, although a restart wrote some again. */
  public static void read(Path path, Consumer<Event> events) throws IOException {
    long lastIndex = Long.MIN_VALUE;
    try (Blocks file = Blocks.read(path, FORMAT)) {
      for (Buffer in = file.next(); in != null; in = file.next()) {
        long seen = lastIndex;
        while (in.isReadable()) {
          Event event =
              new Event(
                  Wire.getNumber(in),
                  Wire.getEnum(in, KINDS),
                  Encodings.getKey(in),
                  Wire.getNumber(in),
                  Wire.getNumber(in));
          if (event.index() > seen) {
            lastIndex = event.index();
            events.accept(event);
          }
        }
      }
    }
  }

  @Override
  public void claimed(long index, Key key, long epoch, long version) {
    add(index, Kind.CLAIM, key, epoch, version);
  }

  @Override
  public void committed(long index, Commit part) {
    for (Commit.Write write : part.writes()) {
      add(index, Kind.COMMIT, write.key(), write.epoch(), write.row().version());
    }
  }

  private void add(long index, Kind kind, Key key, long epoch, long version) {
    Wire.putNumber(block, index);
    Encodings.putKey(block.writeByte(kind.ordinal()), key);
    Wire.putNumber(block, epoch);
    Wire.putNumber(block, version);
  }

  @Override
  public void flush() {
    if (block.isReadable()) {
      try {
        file.write(block);
      } catch (IOException e) {
        throw new UncheckedIOException("The store's audit file cannot be written", e);
      }
      block.clear();
    }
  }

  @Override
  public void close() {
    try (file) {
      flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** What was accepted. The ordinals are stored. */
  public enum Kind {
    CLAIM,
    COMMIT
  }

  /** One key's part in a claim or commit, with the key's version afterwards. */
  public record Event(long index, Kind kind, Key key, long epoch, long version) {}
}
