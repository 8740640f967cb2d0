package dev.leasehold.server.inspect;

import dev.leasehold.Limits;
import dev.leasehold.internal.api.ToolAccess;
import dev.leasehold.internal.migrate.ClusterAccess.Item;
import dev.leasehold.internal.migrate.Migrator;
import dev.leasehold.internal.migrate.Tally;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.version.Subject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code migrate}. {@link Migrator} has the steps. */
@CommandLine.Command(
    name = "migrate",
    description =
        "Takes a table to a declared version, up or down, while the game runs. It waits until no"
            + " member lacks that version, has all members write it, and converts the other values."
            + " If it is interrupted, the same command goes on. Exits with 3 if a value is left.")
public final class MigrateCommand extends MemberCommand {
  /** By then a commit has landed, or its owner has given its key up or lost its lease. */
  private static final Duration SETTLING = Duration.ofSeconds(5);

  @Parameters(index = "0", arity = "0..1", paramLabel = "TABLE", description = "Such as player.")
  @Nullable String table;

  @Option(
      names = "--topic",
      paramLabel = "TOPIC",
      description = "In place of TABLE. Stored events stay as they are.")
  @Nullable String topic;

  @Option(
      names = "--timers",
      paramLabel = "COMMAND/VERSION",
      description = "In place of TABLE: the arguments of one command's timers, such as deliver/1.")
  @Nullable String timers;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "N",
      description = "The version. Data without one is version 0.")
  int version;

  @Option(
      names = "--dry-run",
      description =
          "Changes nothing, and names the values that would fail or not survive the way back.")
  boolean dryRun;

  @Option(
      names = "--one-way",
      description =
          "Goes ahead although a migration has no function down. Nothing then checks the function"
              + " up, and what it leaves out is lost.")
  boolean isOneWay;

  @Option(
      names = "--lose-and-save",
      paramLabel = "FILE",
      description =
          "Also rolls back the values that lose a part by it. This new file gets each of them first,"
              + " as export writes them.")
  @Nullable Path file;

  /**
   * What has become of a table, a topic or a command's timers.
   *
   * @param converted in a dry run, how many would be
   * @param found how many items of each version the last pass has found
   * @param failing how many cannot be converted
   * @param losing how many would lose a part
   * @param examples the first of those two kinds
   */
  record Part(
      String subject,
      String items,
      long converted,
      Map<Integer, Long> found,
      long failing,
      long losing,
      List<String> examples,
      boolean complete) {}

  record Migrated(int version, boolean dryRun, List<Part> parts) implements Report {
    @Override
    public void print(Terminal terminal) {
      for (Part part : parts) {
        terminal.line(
            part.items.equals("events")
                ? "The stored events of %s stay as they are.".formatted(part.subject)
                : "%s %s for %s."
                    .formatted(
                        dryRun ? "Nothing was changed. Would convert" : "Converted",
                        Tally.counted(part.converted, part.items),
                        part.subject));
        terminal.line(stateOf(part));
      }
    }

    private String stateOf(Part part) {
      if (part.complete) {
        return "All these %s are of version %d, and no other version is left."
            .formatted(part.items, version);
      } else if (dryRun) {
        return part.found.entrySet().stream()
            .map(each -> each.getValue() + " of version " + each.getKey())
            .collect(Collectors.joining(", ", "Found: ", part.found.isEmpty() ? "none." : "."));
      }
      return "Version %d is written, but %s of another version are left. Keep the migration until this command says that none is."
          .formatted(version, part.items);
    }

    @Override
    public List<String> problems() {
      List<String> problems = new ArrayList<>();
      for (Part part : parts) {
        problems.addAll(part.examples);
        if (part.failing > 0) {
          problems.add(
              "%s cannot be converted, and will stay unchanged. Mend the data or the migration, and run this again."
                  .formatted(Tally.counted(part.failing, part.items)));
        }
        if (part.losing > 0) {
          problems.add(
              "%s would lose a part on the way down, and will stay unchanged. Change the data, or mend the function down. With --lose-and-save FILE, that part is lost, and only the file has it."
                  .formatted(Tally.counted(part.losing, part.items)));
        }
      }
      return problems;
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    Subject subject = subject();
    if (dryRun && file != null) {
      throw new IllegalArgumentException("--dry-run saves nothing, so leave out --lose-and-save");
    }
    try (FileChannel saved = file == null ? null : Retirement.create(file)) {
      Migrator.Order order =
          new Migrator.Order(
              version,
              dryRun,
              isOneWay,
              saved == null ? null : (of, items) -> save(of, items, saved),
              SETTLING,
              true,
              this::say);
      return withMembers(
          inquiry,
          members ->
              new Migrated(
                  version,
                  dryRun,
                  Migrator.run(ToolAccess.of(members), subject, order).stream()
                      .map(this::partOf)
                      .toList()));
    } catch (IllegalStateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private Subject subject() {
    if (Stream.of(table, topic, timers).filter(Objects::nonNull).count() != 1) {
      throw new IllegalArgumentException("Give one of TABLE, --topic and --timers");
    } else if (topic != null) {
      return Subject.topic(Names.text("The topic's name", topic, Limits.MAX_NAME_BYTES));
    } else if (timers != null) {
      int slash = timers.lastIndexOf('/');
      if (slash < 1 || !timers.substring(slash + 1).matches("-?\\d{1,9}")) {
        throw new IllegalArgumentException(
            "--timers takes a command's name and its own version, such as deliver/1");
      }
      return Subject.timers(
          Names.text("The command's name", timers.substring(0, slash), Limits.MAX_NAME_BYTES),
          Integer.parseInt(timers.substring(slash + 1)));
    }
    String name = TableNames.check(tableName(Objects.requireNonNull(table)));
    if (TableNames.isReserved(name)) {
      throw new IllegalArgumentException("The library's own tables have no versions");
    }
    return Subject.table(name);
  }

  private Part partOf(Migrator.Outcome outcome) {
    return new Part(
        outcome.subject().toString(),
        outcome.subject().items(),
        dryRun ? outcome.last().convertible() : outcome.converted(),
        outcome.last().byVersion(),
        outcome.last().failing(),
        outcome.last().losing(),
        outcome.last().problems(),
        outcome.isComplete());
  }

  private synchronized void save(Subject subject, List<Item> items, FileChannel saved) {
    try {
      ByteArrayOutputStream lines = new ByteArrayOutputStream();
      for (Item item : items) {
        if (subject.kind() == Subject.Kind.TIMERS) {
          JsonLines.writeTimer(lines, item.name(), item.bytes());
        } else {
          JsonLines.write(lines, item.name(), item.bytes(), item.expires());
        }
      }
      lines.writeTo(Channels.newOutputStream(saved));
      saved.force(false);
    } catch (IOException e) {
      throw new UncheckedIOException("The values could not be saved: " + e.getMessage(), e);
    }
  }
}
