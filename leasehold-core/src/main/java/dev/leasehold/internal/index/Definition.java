package dev.leasehold.internal.index;

import dev.leasehold.Limits;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.HistorySetting;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An index. Its users know it by its table and its fields. The store also needs to know how the
 * table's class reads those, and has the index once more while that changes; see {@link OpenIndex}.
 *
 * <p>A store keeps it as a {@link HistorySetting} that keeps no history, so it travels as those do.
 * The index exists while that setting's era is odd.
 *
 * @param version the declared version of the class that gave its fields' {@link Filing}s, or {@link
 *     #UNTYPED}
 */
public record Definition(String table, List<Field> fields, int version) {
  /** The version of one that takes the JSON as it is. A process of 0.12.0 knows no other. */
  static final int UNTYPED = -1;

  /**
   * What the names of indexes' settings start with. The fields, their filings and the table follow.
   */
  public static final String PREFIX = "leasehold.index/";

  /**
   * Orders the definitions of one index for a process that could use any. The earliest version's
   * comes first, since values are stored in that while its builds run, and the untyped one last.
   */
  public static final Comparator<Definition> PREFERENCE =
      Comparator.<Definition, Boolean>comparing(each -> !each.isTyped())
          .thenComparingInt(Definition::version)
          .thenComparingInt(each -> -each.name().length())
          .thenComparing(Definition::name);

  /** PostgreSQL cannot look up a name of over 2,700 bytes. */
  private static final int MOST_NAME_BYTES = 2600;

  private static final long BY_USER = 1;
  private static final int MOST_FIELD_BYTES = 200;
  private static final Pattern NAME = Pattern.compile("[^-\\s,/*\\[\\]][^,/*\\[\\]]*");

  /**
   * One of the fields that it is sorted by.
   *
   * @param paths where the value may be, as names of nested members. The first that has one counts.
   */
  public record Field(List<List<String>> paths, boolean descends, Filing filing) {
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
      return new Field(List.copyOf(paths), descends, Filing.NONE);
    }

    /** Returns the same field in the opposite order. */
    private Field reversed() {
      return new Field(paths, !descends, filing);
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
    return new Definition(table, Stream.of(fields).map(Field::parse).toList(), UNTYPED);
  }

  Definition filedBy(List<Filing> filings, int ofVersion) {
    List<Field> filed = new ArrayList<>();
    for (Field field : fields) {
      filed.add(new Field(field.paths, field.descends, filings.get(filed.size())));
    }
    return new Definition(table, List.copyOf(filed), ofVersion);
  }

  List<Filing> filings() {
    return fields.stream().map(Field::filing).toList();
  }

  /** Returns it as its users name it. */
  public Definition untyped() {
    return isTyped() ? filedBy(Collections.nCopies(fields.size(), Filing.NONE), UNTYPED) : this;
  }

  public boolean isTyped() {
    return version != UNTYPED;
  }

  /** Returns it with each field in the opposite order. */
  public Definition reversed() {
    return new Definition(table, fields.stream().map(Field::reversed).toList(), version);
  }

  /** Returns the index whose setting has this name, or null if the name is another thing's. */
  public static @Nullable Definition named(String name) {
    int slash = name.startsWith(PREFIX) ? name.indexOf('/', PREFIX.length()) : -1;
    if (slash < 0) {
      return null;
    }
    String[] parts = name.substring(PREFIX.length(), slash).split("\\*", 2);
    try {
      Definition untyped = of(name.substring(slash + 1), parts[0].split(",", -1));
      if (parts.length == 1) {
        return untyped;
      }
      Buffer in = new Buffer(Base64.getUrlDecoder().decode(parts[1]));
      return untyped.filedBy(Wire.getList(in, Filing::get), (int) Wire.getNumber(in));
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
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

  /**
   * Marks a setting as a user's wish, and not a step of one definition's replacement by another.
   */
  public static HistorySetting byUser(HistorySetting setting) {
    return new HistorySetting(setting.table(), setting.revision(), setting.era(), 0, BY_USER);
  }

  public static boolean isByUser(HistorySetting setting) {
    return setting.sinceMillis() == BY_USER;
  }

  /** Whether a user has dropped it between two listings of a store's settings. */
  boolean wasDropped(List<HistorySetting> before, List<HistorySetting> after) {
    HistorySetting now = in(after);
    return now.era() > in(before).era() && now.era() % 2 == 0 && isByUser(now);
  }

  /** Returns its setting among a store's, which says that it has never existed if they lack it. */
  public HistorySetting in(List<HistorySetting> settings) {
    String name = name();
    return settings.stream()
        .filter(setting -> setting.table().equals(name))
        .findAny()
        .orElse(HistorySetting.none(name));
  }

  /** Returns the name of its setting. */
  public String name() {
    return PREFIX
        + String.join(",", fieldNames())
        + (isTyped() ? "*" + filingText() : "")
        + "/"
        + table;
  }

  boolean fitsAStore() {
    return name().getBytes(StandardCharsets.UTF_8).length <= MOST_NAME_BYTES;
  }

  private String filingText() {
    Buffer out = new Buffer(Long.BYTES);
    Wire.putList(out, filings(), Filing::put);
    Wire.putNumber(out, version);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(out.toArray());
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
