package dev.leasehold.server.inspect;

import dev.leasehold.Table;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine;

/** {@code keep-history}. */
@CommandLine.Command(
    name = "keep-history",
    description = "Shows or sets for how long a table keeps its keys' history.")
public final class KeepHistoryCommand extends KeepCommand {
  public KeepHistoryCommand() {
    super("history");
  }

  @Override
  Optional<Duration> keptFor(Table<byte[]> table) {
    return table.history().keptFor();
  }

  @Override
  void keepFor(Table<byte[]> table, Duration wanted) {
    table.history().keepFor(wanted);
  }

  @Override
  void shortenTo(Table<byte[]> table, Duration wanted) {
    table.history().shortenTo(wanted);
  }

  @Override
  void discard(Table<byte[]> table) {
    table.history().discard();
  }
}
