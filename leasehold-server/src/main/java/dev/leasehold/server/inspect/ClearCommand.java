package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.migrate.Clearing;
import dev.leasehold.internal.migrate.Tally;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.TableNames;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code clear}. */
@CommandLine.Command(
    name = "clear",
    description =
        "Deletes every key of a table while the game runs, after it has asked. A key that is written"
            + " meanwhile may stay. If it is interrupted, the same command deletes the rest.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class ClearCommand extends MemberCommand {
  @Parameters(index = "0", paramLabel = "TABLE", description = "Such as scores.")
  String name;

  @Option(names = "--yes", description = "Does not ask.")
  boolean yes;

  private long reportedNanos;

  record Cleared(String table, long keys) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(
          keys == 0
              ? "The table '%s' has no keys, so nothing was changed.".formatted(table)
              : "Deleted %s of the table '%s'.".formatted(Tally.counted(keys, "keys"), table));
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    String table = tableName(name);
    if (TableNames.isReserved(table)) {
      throw new IllegalArgumentException("The library's own tables cannot be cleared");
    }
    return withMembers(inquiry, members -> new Cleared(table, clear(members, table)));
  }

  private long clear(List<Leasehold> members, String table) throws IOException {
    List<Table<byte[]>> views =
        members.stream().map(member -> member.table(table, Codecs.raw())).toList();
    if (!hasKeys(views.get(0))) {
      return 0;
    } else if (!yes) {
      new Questions(this::say)
          .confirm("Delete every key of the table '%s' for good?".formatted(table), "--yes");
    }
    reportedNanos = Clock.SYSTEM.nanos();
    return Clearing.of(views, this::report);
  }

  private void report(long deleted) {
    if (Clock.SYSTEM.nanos() - reportedNanos >= Timing.SECOND_NANOS) {
      reportedNanos = Clock.SYSTEM.nanos();
      say(deleted + " keys so far.");
    }
  }
}
