package dev.leasehold.server.inspect;

import dev.leasehold.Table;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Shows or sets for how long a table keeps something. */
@SuppressWarnings("NullAway.Init") // picocli sets the options
abstract class KeepCommand extends MemberCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "Such as inventory.")
  String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TIME",
      description = "Such as 30d or 12h, or none to drop it all. Left out, nothing is changed.")
  @Nullable String time;

  @Option(names = "--yes", description = "Does not ask before records are dropped.")
  boolean yes;

  private final String noun;

  KeepCommand(String noun) {
    this.noun = noun;
  }

  abstract Optional<Duration> keptFor(Table<byte[]> table);

  abstract void keepFor(Table<byte[]> table, Duration wanted);

  abstract void shortenTo(Table<byte[]> table, Duration wanted);

  abstract void discard(Table<byte[]> table);

  record Kept(String table, String keeps, @Nullable Long keptMillis) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(
          "The table '%s' keeps %s."
              .formatted(
                  table,
                  keptMillis == null
                      ? "no " + keeps
                      : "its " + keeps + " for " + Times.of(Duration.ofMillis(keptMillis))));
    }
  }

  @Override
  final Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    Duration wanted = time == null || time.equals("none") ? null : Times.length(time);
    return withTable(
        inquiry,
        tableName(name),
        table -> {
          if (time != null) {
            change(table, wanted);
          }
          Optional<Duration> kept = patiently(() -> keptFor(table));
          return new Kept(table.name(), noun, kept.map(Duration::toMillis).orElse(null));
        });
  }

  private void change(Table<byte[]> table, @Nullable Duration wanted) throws IOException {
    Duration kept = patiently(() -> keptFor(table)).orElse(null);
    if (kept == null) {
      warnIfNew(table);
    } else if (!yes && (wanted == null || wanted.compareTo(kept) < 0)) {
      new Questions(this::say)
          .confirm(
              "The table keeps %s of %s. Drop %s for good?"
                  .formatted(
                      Times.of(kept),
                      noun,
                      wanted == null ? "all of it" : "what is older than " + Times.of(wanted)),
              "--yes");
    }
    try {
      if (wanted == null) {
        discard(table);
      } else if (kept != null && wanted.compareTo(kept) < 0) {
        shortenTo(table, wanted);
      } else {
        keepFor(table, wanted);
      }
    } catch (IllegalStateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
