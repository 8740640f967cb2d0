package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.api.LongScan;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.store.Scan;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * {@code export}. It never goes on from an interrupted run, whose lines may hold keys that have
 * been erased since.
 */
@CommandLine.Command(name = "export", description = "Writes a table to a file of JSON Lines.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class ExportCommand extends MemberCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "Such as inventory.")
  String tableName;

  @Parameters(index = "1", paramLabel = "FILE", description = "The file to create.")
  Path file;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only the keys that start with this.")
  String prefix = "";

  @Option(
      names = "--without-timers",
      description = "Does not look for timers of these keys, which no export holds.")
  boolean withoutTimers;

  record Exported(long keys, String file, long timersLeft) implements Report {
    @Override
    public List<String> problems() {
      return timersLeft == 0
          ? List.of()
          : List.of(
              "The file does not hold the timers of these keys, which number %d. A copy would lose them, and all that they carry. Let them run or cancel them, or move the cluster with backup and restore. If you want only the values, add --without-timers."
                  .formatted(timersLeft));
    }

    @Override
    public void print(Terminal terminal) {
      terminal.line("Wrote " + keys + " keys to " + file + ".");
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    String name = tableName(tableName);
    String start = Names.prefix(prefix);
    if (Files.exists(file)) {
      throw new FileAlreadyExistsException(file.toString());
    }
    Path partial = file.resolveSibling(file.getFileName() + ".partial");
    // It holds the table's values in the clear.
    try (FileChannel channel =
        FileChannel.open(
            partial,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")))) {
      if (channel.tryLock() == null) {
        throw new IOException("Another export is writing " + partial);
      }
      partial.toFile().deleteOnExit();
      try {
        channel.truncate(0);
        // Release 0.4.0 kept this file, which names a key.
        Files.deleteIfExists(file.resolveSibling(partial.getFileName() + ".progress"));
        Report report = withMember(inquiry, member -> export(member, name, start, channel));
        Files.move(partial, file);
        Folders.sync(Objects.requireNonNull(file.toAbsolutePath().getParent()));
        return report;
      } finally {
        Files.deleteIfExists(partial);
      }
    }
  }

  /** Timers come first, since one that ran between the two steps would otherwise be in neither. */
  private Report export(Leasehold member, String name, String start, FileChannel channel)
      throws IOException, InterruptedException {
    LongAdder timers = new LongAdder();
    if (!withoutTimers && !TableNames.isReserved(name)) {
      TimersCommand.visitEach(
          member.timers(),
          timer -> timers.add(timer.table().equals(name) && timer.key().startsWith(start) ? 1 : 0));
    }
    long keys = copy(member.table(name, Codecs.raw()), start, channel);
    return new Exported(keys, file.toString(), timers.sum());
  }

  private long copy(Table<byte[]> table, String start, FileChannel channel)
      throws IOException, InterruptedException {
    OutputStream out = new BufferedOutputStream(Channels.newOutputStream(channel), 1 << 20);
    long keys = 0;
    long saidNanos = Clock.SYSTEM.nanos();
    String after = null;
    Set<String> kinds = patiently(RepairCheck.of(table)::kinds);
    LongScan<byte[]> scan = new LongScan<>(table, start);
    var coming = fetch(scan, after);
    while (coming != null) {
      String at = after;
      Page<Page.Item<byte[]>> page = coming.join();
      if (page == null) {
        page = patiently(() -> table.scan(start, at, Scan.MOST_KEYS));
      }
      after = page.next();
      coming = after == null ? null : fetch(scan, after);
      for (Page.Item<byte[]> item : page.items()) {
        JsonLines.write(out, item.key(), item.value(), item.expiresAt().orElse(null), kinds);
        keys++;
      }
      if (Clock.SYSTEM.nanos() - saidNanos >= Timing.SECOND_NANOS) {
        saidNanos = Clock.SYSTEM.nanos();
        say(keys + " keys so far.");
      }
    }
    out.flush();
    channel.force(false);
    scan.holdBack();
    return keys;
  }

  /** Reads a page while the one before is written. It completes with null if that fails. */
  private static CompletableFuture<@Nullable Page<Page.Item<byte[]>>> fetch(
      LongScan<byte[]> scan, @Nullable String after) {
    return scan.page(after).handle((page, failure) -> page);
  }
}
