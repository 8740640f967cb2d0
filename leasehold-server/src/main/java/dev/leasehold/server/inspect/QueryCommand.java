package dev.leasehold.server.inspect;

import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.Table;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code query}. */
@CommandLine.Command(
    name = "query",
    description = {
      "Lists keys in the order of one of a table's indexes.",
      "A VALUE is a number, true, false or a text. Put double quotes around a text that looks like one of the others."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class QueryCommand extends MemberCommand {
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,100}(\\.\\d{1,100})?([eE][-+]?\\d{1,4})?");

  @Parameters(paramLabel = "TABLE", description = "Such as lot.")
  String tableName;

  @Option(
      names = "--by",
      required = true,
      paramLabel = "FIELDS",
      description = "The index, such as type,price.")
  String fields;

  @Option(
      names = "--where",
      paramLabel = "VALUE",
      description = "The first field's value. Repeat it for the next fields.")
  List<String> where = new ArrayList<>();

  @Option(
      names = "--at-least",
      paramLabel = "VALUE",
      description = "The lowest value of the field after those.")
  @Nullable String atLeast;

  @Option(names = "--at-most", paramLabel = "VALUE", description = "Its highest value.")
  @Nullable String atMost;

  @Option(
      names = "--starting-with",
      paramLabel = "TEXT",
      description = "What its text starts with.")
  @Nullable String start;

  @Option(names = "--descending", description = "Begins at the index's end.")
  boolean descending;

  @Option(names = "--values", description = "Shows the values too.")
  boolean values;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "The most keys to list, up to 1000. Default: 50.")
  int limit = 50;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "Goes on where an earlier list stopped.")
  @Nullable String after;

  /** The value is JSON's text, or null if none was asked for. */
  record Found(String key, @Nullable String value) {}

  /** {@code next} is null if there are no more. */
  record Listing(String table, List<Found> items, @Nullable String next) implements Report {
    @Override
    public void print(Terminal terminal) {
      for (Found item : items) {
        terminal.line(
            Names.of(new Key(table, item.key)) + (item.value == null ? "" : " " + item.value));
      }
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    if (limit < 1 || limit > Limits.MAX_INDEX_PAGE) {
      throw new IllegalArgumentException("--limit must be from 1 to " + Limits.MAX_INDEX_PAGE);
    }
    return withTable(inquiry, tableName(tableName), this::list);
  }

  private Listing list(Table<byte[]> table) throws IOException {
    Query<byte[]> query = narrowed(IndexCommand.existing(table, fields));
    Listing listing;
    if (values) {
      Page<Page.Item<byte[]>> page = patiently(() -> query.page(after, limit));
      List<Found> items =
          page.items().stream()
              .map(item -> new Found(item.key(), new String(item.value(), StandardCharsets.UTF_8)))
              .toList();
      listing = new Listing(table.name(), items, page.next());
    } else {
      Page<String> page = patiently(() -> query.keys(after, limit));
      listing =
          new Listing(
              table.name(),
              page.items().stream().map(key -> new Found(key, null)).toList(),
              page.next());
    }
    if (listing.next != null && !json) {
      say("There may be more. To go on, add --after=" + listing.next);
    }
    return listing;
  }

  private Query<byte[]> narrowed(Query<byte[]> all) {
    Query<byte[]> query = all.where(where.stream().map(QueryCommand::valueOf).toArray());
    query = atLeast == null ? query : query.atLeast(valueOf(atLeast));
    query = atMost == null ? query : query.atMost(valueOf(atMost));
    query = start == null ? query : query.startingWith(start);
    return descending ? query.descending() : query;
  }

  private static Object valueOf(String typed) {
    if (NUMBER.matcher(typed).matches()) {
      return new BigDecimal(typed);
    } else if (typed.equals("true") || typed.equals("false")) {
      return Boolean.valueOf(typed);
    }
    boolean isQuoted = typed.length() > 1 && typed.startsWith("\"") && typed.endsWith("\"");
    return isQuoted ? typed.substring(1, typed.length() - 1) : typed;
  }
}
