package dev.leasehold.server.inspect;

import dev.leasehold.History;
import dev.leasehold.Table;
import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keep-history}. */
@CommandLine.Command(
    name = "keep-history",
    description = "Shows or sets for how long a table keeps its keys' history.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class KeepHistoryCommand extends MemberCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "Such as inventory.")
  String name;

  @Parameters(
      index = "1",
      arity = "0..1",
      paramLabel = "TIME",
      description =
          "Such as 30d or 12h, or none to drop the history. Left out, nothing is changed.")
  @Nullable String time;

  @Option(names = "--yes", description = "Does not ask before records are dropped.")
  boolean yes;

  record Kept(String table, @Nullable Long keptMillis) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(
          "The table '%s' keeps %s."
              .formatted(
                  table,
                  keptMillis == null
                      ? "no history"
                      : "its history for " + Times.of(Duration.ofMillis(keptMillis))));
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    Duration wanted = time == null || time.equals("none") ? null : Times.length(time);
    return withTable(
        inquiry,
        tableName(name),
        table -> {
          if (time != null) {
            change(table, wanted);
          }
          return new Kept(
              table.name(),
              patiently(table.history()::keptFor).map(Duration::toMillis).orElse(null));
        });
  }

  private void change(Table<byte[]> table, @Nullable Duration wanted) throws IOException {
    History<byte[]> history = table.history();
    Duration kept = patiently(history::keptFor).orElse(null);
    if (kept == null) {
      warnIfNew(table);
    } else if (!yes && (wanted == null || wanted.compareTo(kept) < 0)) {
      new Questions(this::say)
          .confirm(
              "The table keeps %s of history. Drop %s for good?"
                  .formatted(
                      Times.of(kept),
                      wanted == null ? "all of it" : "what is older than " + Times.of(wanted)),
              "--yes");
    }
    try {
      if (wanted == null) {
        history.discard();
      } else {
        history.keepFor(wanted);
      }
    } catch (IllegalStateException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
