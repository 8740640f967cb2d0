package dev.leasehold.server.inspect;

import dev.leasehold.internal.log.VisibleText;
import java.io.PrintWriter;
import java.nio.charset.Charset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Prints for a person. Keys, values and reasons come from players, so whatever could move the
 * cursor, reorder a line or hide is written as a Java escape, which the commands also read.
 */
public final class Terminal {
  private static final Pattern ESCAPE = Pattern.compile("\\\\u(\\p{XDigit}{4})");

  private final PrintWriter out;

  Terminal(PrintWriter out) {
    this.out = out;
  }

  void line(String text) {
    out.println(safe(text));
  }

  /** Prints aligned columns. Null is shown as a dash. */
  void table(List<List<?>> rows) {
    List<List<String>> cells =
        rows.stream()
            .map(
                row ->
                    row.stream().map(cell -> cell == null ? "-" : safe(cell.toString())).toList())
            .toList();
    int[] widths = new int[cells.get(0).size()];
    cells.forEach(row -> Arrays.setAll(widths, i -> Math.max(widths[i], row.get(i).length())));
    for (List<String> row : cells) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length - 1; i++) {
        line.append(row.get(i)).append(" ".repeat(widths[i] - row.get(i).length() + 2));
      }
      out.println(line.append(row.get(widths.length - 1)));
    }
  }

  /** Prints a line for each item, under a heading whose columns are parted by commas. */
  <T> void table(String heading, List<T> items, Function<T, List<?>> row) {
    List<List<?>> rows = new ArrayList<>();
    rows.add(Arrays.asList(heading.split(",", -1)));
    items.forEach(item -> rows.add(row.apply(item)));
    table(rows);
  }

  static List<?> row(@Nullable Object... cells) {
    return Arrays.asList(cells);
  }

  /** Returns a constant's name as the commands show it, such as {@code catching-up}. */
  static String word(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns the text with everything escaped that is not plainly visible. */
  public static String safe(String text) {
    return VisibleText.of(text, Charset.defaultCharset().newEncoder()::canEncode);
  }

  /** Returns text that {@link #unescape} turns back into this, even after {@link #safe}. */
  static String quote(String text) {
    return ESCAPE.matcher(text).replaceAll("\\\\u005cu$1");
  }

  static String unescape(String text) {
    return ESCAPE
        .matcher(text)
        .replaceAll(
            found ->
                Matcher.quoteReplacement(Character.toString(Integer.parseInt(found.group(1), 16))));
  }
}
