package dev.leasehold.internal.schema;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.Subject;
import java.util.Collection;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The {@linkplain Codec#kind kinds of codec} that a table's entry admits. No value says which codec
 * wrote it: eight bytes of text are also a 64-bit number.
 */
public final class CodecKinds {
  private static final Pattern KIND = Pattern.compile("[A-Za-z0-9.+_-]{1,64}");

  /** The default of {@link Codec#kind}. Only a table that has it from release 0.12.0 admits it. */
  private static final String UNNAMED = "custom";

  private CodecKinds() {}

  /** Returns a kind, or throws {@link IllegalArgumentException}. */
  public static String check(String kind) {
    if (kind == null || !KIND.matcher(kind).matches()) {
      throw new IllegalArgumentException(
          "A codec's kind has 1 to 64 letters, digits, dots, plus signs, dashes and underscores,"
              + " unlike '"
              + kind
              + "'");
    }
    return kind;
  }

  /** Returns none if no build has recorded one. A JSON build's fields are its record. */
  public static Set<String> of(SchemaEntry entry) {
    return entry.codecs().isEmpty() && entry.hasFields()
        ? Set.of(JsonCodec.KIND)
        : new TreeSet<>(entry.codecs());
  }

  /** Returns the entry with these kinds and no others. */
  public static SchemaEntry admitting(SchemaEntry entry, Collection<String> kinds) {
    return new SchemaEntry(entry.places(), entry.rollout(), Set.copyOf(kinds), entry.versions());
  }

  /** The same as {@link #require}, for a codec that declares no version. */
  public static void requireUndeclared(SchemaEntry entry, String table, String kind) {
    require(entry, table, kind);
    entry.versions().requireUndeclared(Subject.table(table));
  }

  /**
   * Throws {@link CodecException} if the entry has other kinds, or has none and this is no name.
   */
  public static void require(SchemaEntry entry, String table, String kind) {
    Set<String> known = of(entry);
    if (known.isEmpty() && kind.equals(UNNAMED)) {
      throw EntryMerge.refusal(
          "Its codec does not name its format, so any other such codec could misread the table."
              + " Override the codec's kind() with a name, such as \"save-csv\". For its tables that have"
              + " the kind '%s' already, first run `leasehold schema TABLE --codecs %1$s,save-csv`",
          UNNAMED);
    } else if (!known.isEmpty() && !known.contains(kind)) {
      throw EntryMerge.refusal(
          "Its codec is of the kind '%s', and the table's is %s. Open it with the table's codec, or"
              + " give this table another name. A codec of your own that stores the same bytes"
              + " says so in its kind(). To change the codec on purpose, see `leasehold schema %s"
              + " --codecs`: that converts nothing, so values that the new codec cannot read are"
              + " misread or overwritten, and lost",
          kind, named(known), table);
    }
  }

  /** Returns kinds as a message names them. */
  public static String named(Set<String> kinds) {
    return kinds.stream().map(kind -> "'" + kind + "'").collect(Collectors.joining(" or "));
  }
}
