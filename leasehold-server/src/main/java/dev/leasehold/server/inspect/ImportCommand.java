package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdException;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** {@code import}. */
@CommandLine.Command(
    name = "import",
    description =
        "Puts each line of a file of JSON Lines into a table, over any value that its key has. If it"
            + " is interrupted, the same command goes on from there. Exits with 3 if a line was bad.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class ImportCommand extends MemberCommand {
  private static final int MOST_MEMBERS = 3;
  private static final int BATCH_LINES = 100_000;
  private static final long BATCH_BYTES = Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** So many bad lines at the start mean a file of another kind. */
  private static final int MOST_BAD_BEFORE_A_GOOD_ONE = 1000;

  @Parameters(index = "0", paramLabel = "TABLE", description = "Such as inventory.")
  String tableName;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "Lines such as {\"key\":\"ada\",\"value\":{\"gold\":5}}.")
  Path file;

  record Imported(long keys, long badLines) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line("Imported " + keys + " keys.");
    }

    @Override
    public List<String> problems() {
      return badLines == 0 ? List.of() : List.of("Bad lines that were left out: " + badLines + ".");
    }
  }

  private record Batch(Map<String, byte[]> values, Progress end) {}

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    String name = tableName(tableName);
    if (Files.isDirectory(file)) {
      throw new IOException(file + " is a folder, not a file of JSON Lines");
    }
    String job =
        "import %d bytes of %s to %s of %s"
            .formatted(
                Files.size(file),
                Files.getLastModifiedTime(file),
                name,
                inquiry.cluster.clusterId());
    Progress from = Progress.load(file, job);
    // One member's engine is one thread, which would set the pace. A given port has room for one.
    int count =
        listen != null && !listen.strip().endsWith(":0")
            ? 1
            : Math.max(1, Math.min(MOST_MEMBERS, Runtime.getRuntime().availableProcessors() / 4));
    List<Leasehold> members = new ArrayList<>();
    try (InputStream in = Files.newInputStream(file)) {
      in.skipNBytes(from.offset());
      while (members.size() < count) {
        members.add(join(inquiry.cluster, count));
      }
      return copy(
          new LineReader(in, from.offset()),
          from,
          members.stream().map(member -> member.table(name, Codecs.bytes())).toList());
    } finally {
      members.parallelStream().forEach(Leasehold::close);
    }
  }

  /**
   * One batch is read while the one before is written. They never overlap, so a later line wins.
   */
  private Report copy(LineReader lines, Progress from, List<Table<byte[]>> tables)
      throws IOException {
    if (from.lines() > 0) {
      say("Going on after line " + from.lines() + ".");
    }
    boolean resumable =
        Files.isRegularFile(file)
            && Files.isWritable(Objects.requireNonNull(file.toAbsolutePath().getParent()));
    Progress done = from;
    long saidNanos = Clock.SYSTEM.nanos();
    for (Batch batch = read(lines, from); batch.end.offset() > done.offset(); ) {
      CompletableFuture<Void> written = putAll(batch.values, tables);
      Batch next = read(lines, batch.end);
      await(written, done, resumable);
      done = batch.end;
      batch = next;
      if (resumable) {
        done.save(file);
      }
      if (Clock.SYSTEM.nanos() - saidNanos >= Timing.SECOND_NANOS) {
        saidNanos = Clock.SYSTEM.nanos();
        say(done.keys() + " keys so far.");
      }
    }
    if (resumable) {
      Files.deleteIfExists(Progress.fileOf(file));
    }
    return new Imported(done.keys(), done.badLines());
  }

  private static CompletableFuture<Void> putAll(
      Map<String, byte[]> values, List<Table<byte[]>> tables) {
    List<Map<String, byte[]>> shares =
        tables.stream().<Map<String, byte[]>>map(table -> new LinkedHashMap<>()).toList();
    values.forEach(
        (key, value) -> shares.get(Math.floorMod(key.hashCode(), shares.size())).put(key, value));
    return CompletableFuture.allOf(
        IntStream.range(0, tables.size())
            .mapToObj(i -> tables.get(i).async().putAll(shares.get(i)))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static void await(CompletableFuture<Void> written, Progress done, boolean resumable)
      throws IOException {
    try {
      written.join();
    } catch (CompletionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwable reason =
          cause instanceof LeaseholdException && cause.getCause() != null
              ? cause.getCause()
              : cause;
      throw new IOException(
          "The import stopped after line %d: %s. Run it again to %s"
              .formatted(done.lines(), reason.getMessage(), resumable ? "go on" : "start over"),
          e);
    }
  }

  private Batch read(LineReader lines, Progress from) throws IOException {
    Map<String, byte[]> values = new LinkedHashMap<>();
    long number = from.lines();
    long keys = from.keys();
    long bad = from.badLines();
    while (number - from.lines() < BATCH_LINES && lines.offset() - from.offset() < BATCH_BYTES) {
      byte[] line = lines.next();
      if (line == null) {
        break;
      }
      number++;
      try {
        if (line.length > LineReader.MOST_BYTES) {
          throw new IllegalArgumentException("it has over " + LineReader.MOST_BYTES + " bytes");
        } else if (!isBlank(line)) {
          JsonLines.Line read = JsonLines.read(line);
          values.put(read.key(), read.value());
          keys++;
        }
      } catch (IllegalArgumentException e) {
        say("Line " + number + " is left out: " + e.getMessage());
        if (++bad >= MOST_BAD_BEFORE_A_GOOD_ONE && keys == 0) {
          throw new IOException(
              file
                  + " is not JSON Lines in UTF-8, of the form that export writes. Nothing was imported",
              e);
        }
      }
    }
    return new Batch(values, from.at(lines.offset(), number, keys, bad, null));
  }

  private static boolean isBlank(byte[] line) {
    for (byte next : line) {
      if (!Character.isWhitespace(next)) {
        return false;
      }
    }
    return true;
  }
}
