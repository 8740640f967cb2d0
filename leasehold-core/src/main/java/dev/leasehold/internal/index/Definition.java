package dev.leasehold.internal.index;

import dev.leasehold.Limits;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.HistorySetting;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index. It has no name but its table and its fields.
 *
 * <p>A store keeps it as a {@link HistorySetting} that keeps no history, so it travels as those do.
 * The index exists while that setting's era is odd.
 */
public record Definition(String table, List<Field> fields) {
  /** What the names of indexes' settings start with. The fields and the table follow. */
  public static final String PREFIX = "leasehold.index/";

  private static final int MOST_FIELD_BYTES = 200;
  private static final Pattern NAME = Pattern.compile("[^-\\s,/*\\[\\]][^,/*\\[\\]]*");

  /**
   * One of the fields that it is sorted by.
   *
   * @param paths where the value may be, as names of nested members. The first that has one counts.
   */
  public record Field(List<List<String>> paths, boolean descends) {
    static Field parse(String text) {
      Text.check("An index's field", text, MOST_FIELD_BYTES);
      boolean descends = text.startsWith("-");
      List<List<String>> paths = new ArrayList<>();
      for (String path : text.substring(descends ? 1 : 0).split("\\|", -1)) {
        List<String> names =
            List.of(path.substring(path.startsWith("$.") ? 2 : 0).split("\\.", -1));
        if (!names.stream().allMatch(name -> NAME.matcher(name).matches())) {
          throw new IllegalArgumentException(
              "'%s' is not a field. Write price, wallet.gold for a nested one, or -price for the highest first"
                  .formatted(text));
        }
        paths.add(names);
      }
      return new Field(List.copyOf(paths), descends);
    }

    /** Returns the same field in the opposite order. */
    public Field reversed() {
      return new Field(paths, !descends);
    }

    @Override
    public String toString() {
      return paths.stream()
          .map(path -> String.join(".", path))
          .collect(Collectors.joining("|", descends ? "-" : "", ""));
    }
  }

  /** Reads fields as a user writes them, or throws {@link IllegalArgumentException}. */
  public static Definition of(String table, String... fields) {
    if (fields.length < 1 || fields.length > Limits.MAX_INDEX_FIELDS) {
      throw new IllegalArgumentException(
          "An index has 1 to " + Limits.MAX_INDEX_FIELDS + " fields, not " + fields.length);
    }
    return new Definition(table, Stream.of(fields).map(Field::parse).toList());
  }

  /** Returns the index whose setting has this name, or null if the name is another thing's. */
  public static @Nullable Definition named(String name) {
    int slash = name.startsWith(PREFIX) ? name.indexOf('/', PREFIX.length()) : -1;
    if (slash < 0) {
      return null;
    }
    try {
      return of(name.substring(slash + 1), name.substring(PREFIX.length(), slash).split(",", -1));
    } catch (IllegalArgumentException malformed) {
      return null;
    }
  }

  /** Returns the index that a setting says exists, if it says that of any. */
  public static @Nullable Definition existingBy(HistorySetting setting) {
    return setting.era() % 2 == 1 ? named(setting.table()) : null;
  }

  /** Returns the setting that drops an index which exists, or creates one which does not. */
  public static HistorySetting toggled(HistorySetting present) {
    long era = present.era() + 1;
    return new HistorySetting(present.table(), era, era, 0, HistorySetting.NOT_YET);
  }

  /** Returns the name of its setting. */
  public String name() {
    return PREFIX + String.join(",", fieldNames()) + "/" + table;
  }

  /** Returns the fields as a user writes them. */
  public List<String> fieldNames() {
    return fields.stream().map(Field::toString).toList();
  }

  /** Returns the name of an entry's key, which follows its fields. */
  public String nameIn(byte[] entry) {
    int start = SortKeys.lengthOf(entry, fields.size());
    return new String(entry, start, entry.length - start, StandardCharsets.UTF_8);
  }

  /** Whether the first field of an entry or a sort key is a number. */
  public boolean startsWithNumber(byte[] entry) {
    return SortKeys.startsWithNumber(entry, fields.get(0).descends());
  }

  /** Returns that number. */
  public BigDecimal firstNumberIn(byte[] entry) {
    return SortKeys.firstNumber(entry, fields.get(0).descends());
  }

  @Override
  public String toString() {
    return table + "(" + String.join(", ", fieldNames()) + ")";
  }
}
