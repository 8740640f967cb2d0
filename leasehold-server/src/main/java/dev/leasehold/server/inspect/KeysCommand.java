package dev.leasehold.server.inspect;

import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keys}. */
@CommandLine.Command(
    name = "keys",
    description = "Lists a table's keys that have a value, in the store's own order.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class KeysCommand extends MemberCommand {
  @Parameters(paramLabel = "TABLE", description = "Such as inventory.")
  String tableName;

  @Option(
      names = "--prefix",
      paramLabel = "TEXT",
      description = "Only the keys that start with this.")
  String prefix = "";

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most keys to list. Default: 1000.")
  int limit = 1000;

  @Option(
      names = "--after",
      paramLabel = "KEY",
      description = "Goes on where an earlier list stopped.")
  @Nullable String after;

  /** {@code next} is null if there are no more. */
  record Listing(String table, List<String> keys, @Nullable String next) implements Report {
    @Override
    public void print(Terminal terminal) {
      keys.forEach(key -> terminal.line(Names.of(new Key(table, key))));
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be 1 or more");
    }
    String start = Names.prefix(prefix);
    String from = after == null ? null : Names.text("--after", after, Limits.MAX_KEY_BYTES);
    return withTable(inquiry, tableName(tableName), table -> list(table, start, from));
  }

  private Listing list(Table<byte[]> table, String start, @Nullable String from) {
    List<String> keys = new ArrayList<>();
    String next = from;
    do {
      String at = next;
      Page<String> page =
          patiently(() -> table.keys(start, at, Math.min(limit - keys.size(), Scan.MOST_KEYS)));
      keys.addAll(page.items());
      next = page.next();
    } while (next != null && keys.size() < limit);
    if (next != null && !json) {
      say(
          "There may be more than these "
              + limit
              + " keys. Raise --limit, or add --after "
              + Terminal.quote(next));
    }
    return new Listing(table.name(), keys, next);
  }
}
