package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.History;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code history}. */
@CommandLine.Command(name = "history", description = "Lists a key's writes, and what each changed.")
public final class HistoryCommand extends PastCommand {
  private static final int USUAL_LIMIT = 100;

  /** A report holds each value that it lists. */
  private static final long MOST_BYTES = 16 << 20;

  private static final int RECORD_BYTES = 256;

  @Option(
      names = "--since",
      paramLabel = "TIME",
      description =
          "Only the writes from then on, such as 2027-01-05T21:00Z, or 2h for two hours ago.")
  @Nullable String since;

  @Option(
      names = "--before",
      paramLabel = "RECORD",
      description = "Only the writes before that one.")
  @Nullable String before;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Only the newest N. Default: " + USUAL_LIMIT + ", or all with --since.")
  @Nullable Integer limit;

  private long bytes;
  private boolean hasMore;

  /**
   * The oldest write comes first.
   *
   * @param next what to give to {@code --before} for the older writes that were left out
   */
  record Writes(
      String key, long version, String wholeSince, @Nullable String next, List<PastWrite> writes)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      if (writes.isEmpty()) {
        terminal.line(key + " has no write in that time.");
      } else {
        terminal.table(
            "RECORD,TIME,WRITE",
            writes,
            write -> row(write.record(), write.time(), write.sentence()));
      }
      terminal.line(
          next != null
              ? "There are older writes: add --before " + next
              : "The history has every write since " + wholeSince + ".");
    }
  }

  @Override
  History.@Nullable Id start() {
    return before == null ? null : History.Id.parse(before);
  }

  @Override
  Report read(Past past) {
    Instant from = since == null ? Instant.MIN : Times.moment(since);
    int most = limit != null ? limit : since != null ? Integer.MAX_VALUE : USUAL_LIMIT;
    if (most < 1) {
      throw new IllegalArgumentException("--limit must be at least 1");
    }
    List<PastWrite> writes = new ArrayList<>();
    past.goBack(
        entry -> {
          if (entry.time().isBefore(from)) {
            return false;
          }
          hasMore = writes.size() == most || bytes > MOST_BYTES;
          if (!hasMore) {
            PastWrite write = PastWrite.of(entry);
            bytes += RECORD_BYTES + sizeOf(write.value()) + sizeOf(write.argument());
            writes.add(write);
          }
          return !hasMore;
        });
    Collections.reverse(writes);
    return new Writes(
        Names.of(past.key()),
        past.newest().version(),
        past.newest().since().toString(),
        hasMore ? writes.get(0).record() : null,
        writes);
  }

  private static int sizeOf(@Nullable Payload payload) {
    return payload == null ? 0 : payload.bytes();
  }
}
