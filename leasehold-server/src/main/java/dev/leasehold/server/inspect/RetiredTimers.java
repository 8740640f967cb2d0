package dev.leasehold.server.inspect;

import dev.leasehold.Timers;
import dev.leasehold.internal.schema.SchemaEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/**
 * Saves the waiting timers whose arguments may have a field that is being retired, which a build
 * that lacks the field will run without it. No entry describes an argument, so any field of that
 * name counts.
 */
final class RetiredTimers {
  private final Timers timers;
  private final SchemaEntry entry;
  private final String path;

  /** A digest of each line that has been written. */
  private final Set<UUID> saved = new HashSet<>();

  RetiredTimers(Timers timers, SchemaEntry entry, String path) {
    this.timers = timers;
    this.entry = entry;
    this.path = path;
  }

  int count() {
    return saved.size();
  }

  /** Writes a line for each one that it has not written yet. */
  void saveTo(OutputStream out) throws IOException {
    try {
      TimersCommand.visitEach(timers, timer -> save(timer, out));
    } catch (UnsupportedOperationException storeKeepsNone) {
      // Then none can have the field.
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private void save(Timers.Entry timer, OutputStream out) {
    byte[] argument = timer.argument();
    if (argument == null || !entry.maySetAnywhere(path, argument)) {
      return;
    }
    try {
      ByteArrayOutputStream line = new ByteArrayOutputStream();
      JsonLines.writeString(line, "{\"table\":", timer.table());
      JsonLines.writeString(line, ",\"key\":", timer.key());
      JsonLines.writeString(line, ",\"timer\":", timer.name());
      JsonLines.writeString(line, ",\"time\":", timer.time().toString());
      JsonLines.writeString(line, ",\"command\":", timer.command());
      line.write(JsonLines.ascii(",\"version\":" + timer.version() + ","));
      JsonLines.writeValue(line, argument, null);
      line.write(JsonLines.ascii("}\n"));
      if (saved.add(UUID.nameUUIDFromBytes(line.toByteArray()))) {
        line.writeTo(out);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
