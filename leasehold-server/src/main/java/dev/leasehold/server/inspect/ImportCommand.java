package dev.leasehold.server.inspect;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Table;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.internal.api.LocalTables;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.server.inspect.ImportLane.Line;
import dev.leasehold.server.inspect.ImportLane.Mark;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code import}. {@link ImportLane} says why each line is written exactly once. */
@CommandLine.Command(
    name = "import",
    description =
        "Puts each line of a file of JSON Lines into a table, exactly once, over any value that its"
            + " key has. If it is interrupted, the same command goes on from there. Exits with 3 if"
            + " a line was bad.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class ImportCommand extends MemberCommand {
  /** So many bad lines at the start mean a file of another kind. */
  private static final int MOST_BAD_BEFORE_A_GOOD_ONE = 1000;

  @Parameters(index = "0", paramLabel = "TABLE", description = "Such as inventory.")
  String tableName;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "Lines such as {\"key\":\"ada\",\"value\":{\"gold\":5}}.")
  Path file;

  @Option(names = "--if-absent", description = "Leaves a key that has a value as it is.")
  boolean ifAbsent;

  @Option(
      names = "--dry-run",
      description = "Checks the file and says what would be written. It writes nothing.")
  boolean dryRun;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description =
          "A file is imported into a table once under each name. Give a new one to write all of its"
              + " lines again.")
  String name = "";

  @Option(
      names = "--force",
      description =
          "Stores values unchecked if no member that has opened the table runs, and takes a text's"
              + " bytes for a number. The game may then be unable to read or write them.")
  boolean force;

  private Table<byte[]> target;
  private RepairCheck fields;

  /**
   * An earlier run has reached the file's end, so no line is due, whatever its lane's mark says.
   */
  private boolean hasEnded;

  /**
   * What this run and the earlier ones have done together, or would have after a dry run.
   *
   * @param keys the lines that were written
   * @param kept the lines whose keys had a value, and were left alone
   * @param earlier how many of those two were done before this run
   * @param present in a dry run, how many of the other lines have a key with a value
   * @param passedOver the good lines that an earlier run took for bad, and went past
   * @param torn whether the store has lost a part of what an earlier run wrote
   */
  record Imported(
      long keys,
      long kept,
      long earlier,
      long present,
      long badLines,
      long passedOver,
      boolean torn,
      boolean dryRun)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      if (earlier > 0 && earlier == keys + kept) {
        terminal.line(
            "Nothing was written: this file has been imported into this table already. To write it"
                + " again, over what has changed since, give a new --name.");
        return;
      }
      terminal.line(
          (dryRun ? "Nothing was written. Would import " : "Imported ") + keys + " keys.");
      if (earlier > 0) {
        terminal.line(earlier + " lines were done by an earlier run, and are not written again.");
      }
      if (kept > 0) {
        terminal.line(kept + " more lines are left out, since their keys have a value.");
      } else if (present > 0) {
        terminal.line(present + " of them would replace a value.");
      }
    }

    @Override
    public List<String> problems() {
      List<String> problems = new ArrayList<>();
      if (badLines > 0) {
        problems.add(
            "Bad lines that were left out: "
                + badLines
                + "."
                + (dryRun
                    ? ""
                    : " Mend them in a file of their own, since a changed file is written whole."));
      }
      if (passedOver > 0) {
        problems.add(
            "Lines that are not written, since the store has lost their progress, or that an earlier"
                + " run took for bad or could not read: "
                + passedOver
                + ". Import the lines that it named in a file of their own. Or give a new --name"
                + " with --if-absent, which also brings back keys that were deleted since.");
      }
      if (torn) {
        problems.add(
            "The store has lost a part of what an earlier run wrote, and no line is written twice."
                + " To get lost keys back, give a new --name with --if-absent, which also brings"
                + " back keys that were deleted since.");
      }
      return problems;
    }
  }

  private record Counts(long good, long bad, long fed, long lastLine) {}

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    String table = tableName(tableName);
    if (LocalTables.contains(table)) {
      throw new IllegalArgumentException(
          "The table "
              + table
              + " says how far this cluster's own work has come. With keys of another cluster or time"
              + " in it, some of that work would be left out. Copy only the other tables");
    }
    if (!name.isEmpty()) {
      Names.text("--name", name, Limits.MAX_NAME_BYTES);
    }
    requireNoOldProgress();
    try (ImportFile source = new ImportFile(file)) {
      return withMembers(
          inquiry,
          members -> {
            fields = RepairCheck.of(members.get(0).table(table, Codecs.raw()));
            return run(source, table, members);
          });
    }
  }

  /** Release 0.4.0 kept its progress beside the file, and only to within a batch of lines. */
  private void requireNoOldProgress() throws IOException {
    Path old = file.resolveSibling(file.getFileName() + ".progress");
    if (Files.exists(old)) {
      throw new IOException(
          old
              + " is of an unfinished import by release 0.4.0, which did not record exactly what it"
              + " had written. Delete it, and import with --if-absent to keep the present values");
    }
  }

  private Report run(ImportFile source, String table, List<Leasehold> members)
      throws IOException, InterruptedException {
    String id = table + "/" + ImportFile.digestOf(identity(source));
    Table<byte[]> marks = members.get(0).table(ImportLane.TABLE, Codecs.raw());
    ImportGuard guard = new ImportGuard(marks, table, file, name, identity(source));
    List<ImportLane> found = readLanes(table, id, members);
    hasEnded = done(found) > 0 && !guard.isSet();
    // Another run may have ended since the marks were read.
    List<ImportLane> lanes = hasEnded ? readLanes(table, id, members) : found;
    target = members.get(0).table(table, Codecs.raw());
    long earlier = done(lanes);
    if (earlier > 0) {
      say("An earlier run has done " + earlier + " lines.");
    } else {
      warnIfNew(target);
    }

    guard.requireSameFile();
    if (dryRun) {
      return tryOut(source, lanes, earlier);
    }
    Counts counts;
    try (ImportPump pump = pump(lanes, (lane, lines) -> lane.write(lines, keepsValues()))) {
      counts = feed(source, lanes, pump, guard::begin);
    }
    if (counts.bad > 0) {
      // A deploy or a later release may make a bad line good.
      lanes.parallelStream().forEach(lane -> patiently(() -> lane.passTo(counts.lastLine)));
    }
    if (!hasEnded) {
      guard.end();
    }
    return new Imported(
        sum(lanes, Mark::written),
        sum(lanes, Mark::kept),
        earlier,
        0,
        counts.bad,
        counts.good - done(lanes),
        lanes.stream().anyMatch(ImportLane::isTorn),
        false);
  }

  private ImportPump pump(List<ImportLane> lanes, BiConsumer<ImportLane, List<Line>> work) {
    long earlier = done(lanes);
    return new ImportPump(lanes, work, lines -> say((earlier + lines) + " keys so far."));
  }

  private static List<ImportLane> readLanes(String table, String id, List<Leasehold> members) {
    return IntStream.range(0, ImportLane.COUNT)
        .parallel()
        .mapToObj(i -> new ImportLane(members.get(i % members.size()), table, id, i))
        .toList();
  }

  private String identity(ImportFile source) {
    return name + "\n" + source.digest;
  }

  private boolean isOfEntries() {
    return target.name().equals(SchemaEntry.TABLE);
  }

  /** An entry says what its table's stored values mean, so it is never replaced. */
  private boolean keepsValues() {
    return ifAbsent || isOfEntries();
  }

  /** The values that go with a different entry may mean something else to the builds here. */
  private boolean isRivalEntry(JsonLines.Line line) {
    String table = isOfEntries() ? tableOfEntry(line.key()) : null;
    // A copy can replace its entry, so it is held to that even where it is absent itself.
    byte[] present =
        table != null && !(ifAbsent && table.equals(line.key()))
            ? patiently(() -> target.get(table))
            : null;
    return present != null && !Arrays.equals(present, line.value());
  }

  /** Takes the key of an entry, or of one of its copies. */
  private static String tableOfEntry(String key) {
    String table = key.replaceFirst("^[^/]*/(.+)/\\d+$", "$1");
    return !table.equals(key) && EntryCopies.namesOf(table).contains(key) ? table : key;
  }

  private Report tryOut(ImportFile source, List<ImportLane> lanes, long earlier)
      throws IOException, InterruptedException {
    LongAdder present = new LongAdder();
    Counts counts;
    try (ImportPump pump = pump(lanes, (lane, lines) -> present.add(lane.countPresent(lines)))) {
      counts = feed(source, lanes, pump, () -> {});
    }
    long kept = sum(lanes, Mark::kept) + (keepsValues() ? present.sum() : 0);
    long passedOver = counts.good - counts.fed - earlier;
    return new Imported(
        counts.good - kept - passedOver,
        kept,
        earlier,
        present.sum(),
        counts.bad,
        passedOver,
        lanes.stream().anyMatch(ImportLane::isTorn),
        true);
  }

  /** Gives the pump each good line that is not done, after running {@code first}. */
  private Counts feed(ImportFile source, List<ImportLane> lanes, ImportPump pump, Runnable first)
      throws IOException, InterruptedException {
    LineReader lines = source.lines();
    long good = 0;
    long bad = 0;
    long fed = 0;
    ImportLines items = new ImportLines(lines, fields, force);
    for (ImportLines.Item item = items.next(); item != null; item = items.next()) {
      JsonLines.Line read = item.read();
      if (read == null) {
        if (good + bad == 0
            && new String(item.text(), StandardCharsets.UTF_8).matches("(?s)\ufeff?\\s*\\[.*")) {
          throw new IOException(
              file
                  + " starts as a JSON array. Give each object a line of its own, with a tool that rounds no large number, as jq may. Nothing was imported");
        }
        say("Line " + item.number() + " is left out: " + item.problem());
        if (++bad >= MOST_BAD_BEFORE_A_GOOD_ONE && good == 0) {
          throw new IOException(
              file
                  + " is not JSON Lines in UTF-8, of the form that export writes. Nothing was imported");
        }
        continue;
      }
      String problem = problemOf(Value.of(read.value()), item.problem());
      if (!problem.isEmpty()) {
        say("Line " + item.number() + " is left out: " + problem);
        bad++;
        continue;
      }
      boolean isDue =
          !hasEnded && item.number() > lanes.get(ImportLane.of(read.key())).mark().line();
      if (isDue && isRivalEntry(read)) {
        say(
            "Line %s is left out: the table '%s' has another entry here, which stays. Before you copy its values, start the build that wrote them in this cluster, which checks that it fits"
                .formatted(item.number(), tableOfEntry(read.key())));
        bad++;
        continue;
      }
      byte[] value = isDue ? items.toStore(item) : read.value();
      if (good++ == 0 && !hasEnded) {
        first.run();
      }
      if (isDue) {
        fed++;
        pump.add(new Line(item.number(), read.key(), value, read.expires()));
      }
    }
    pump.finish();
    return new Counts(good, bad, fed, lines.number());
  }

  /** The entry's reason comes first, since it names each field at fault. */
  private String problemOf(Value value, String inMembers) {
    try {
      return patiently(
          () -> {
            fields.requireByEntry(value, Value.ABSENT, dryRun);
            return inMembers;
          });
    } catch (CodecException e) {
      return String.valueOf(e.getMessage());
    }
  }

  private static long done(List<ImportLane> lanes) {
    return sum(lanes, mark -> mark.written() + mark.kept());
  }

  private static long sum(List<ImportLane> lanes, ToLongFunction<Mark> count) {
    return lanes.stream().map(ImportLane::mark).mapToLong(count).sum();
  }
}
