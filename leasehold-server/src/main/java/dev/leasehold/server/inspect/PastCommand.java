package dev.leasehold.server.inspect;

import dev.leasehold.History;
import dev.leasehold.Table;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** A command that reads one key's history. */
@SuppressWarnings("NullAway.Init") // picocli sets the options
abstract class PastCommand extends MemberCommand {
  private static final int PAGE = 1000;

  @Parameters(index = "0", paramLabel = "TABLE/KEY", description = "Such as inventory/ada.")
  String name;

  /** A key's history, as of the moment at which its newest page was read. */
  record Past(History<byte[]> history, Key key, History.Listing<byte[]> newest) {
    /** Shows the writes to a visitor, the newest first, for as long as it returns true. */
    void goBack(Predicate<History.Entry<byte[]>> visitor) {
      History.Listing<byte[]> page = newest;
      while (page.entries().stream().allMatch(visitor) && page.next() != null) {
        History.Id next = page.next();
        page = patiently(() -> history.list(key.name(), next, PAGE));
      }
    }
  }

  /** Returns the record before which to begin, or null for the newest. */
  History.@Nullable Id start() {
    return null;
  }

  /** Does what must come before the history is read. */
  void prepare(Table<byte[]> table, Key key) {}

  abstract Report read(Past past) throws IOException;

  @Override
  final Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    Key key = Names.key(name);
    return withTable(
        inquiry,
        key.table(),
        table -> {
          prepare(table, key);
          History<byte[]> history = table.history();
          try {
            return read(
                new Past(history, key, patiently(() -> history.list(key.name(), start(), PAGE))));
          } catch (IllegalStateException e) {
            throw new IOException(
                e.getMessage() + " (`leasehold keep-history` shows and changes the setting)", e);
          }
        });
  }
}
