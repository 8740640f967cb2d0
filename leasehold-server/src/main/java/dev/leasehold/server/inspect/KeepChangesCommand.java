package dev.leasehold.server.inspect;

import dev.leasehold.Table;
import java.time.Duration;
import java.util.Optional;
import picocli.CommandLine;

/** {@code keep-changes}. */
@CommandLine.Command(
    name = "keep-changes",
    description = "Shows or sets for how long a table keeps the feed of its changes.")
public final class KeepChangesCommand extends KeepCommand {
  public KeepChangesCommand() {
    super("changes");
  }

  @Override
  Optional<Duration> keptFor(Table<byte[]> table) {
    return table.changes().keptFor();
  }

  @Override
  void keepFor(Table<byte[]> table, Duration wanted) {
    table.changes().keepFor(wanted);
  }

  @Override
  void shortenTo(Table<byte[]> table, Duration wanted) {
    table.changes().shortenTo(wanted);
  }

  @Override
  void discard(Table<byte[]> table) {
    table.changes().discard();
  }
}
