package dev.leasehold.internal.index;

import dev.leasehold.Codec;
import dev.leasehold.Limits;
import dev.leasehold.internal.codec.json.FieldValues;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.IndexQuery;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The entries of an index that a query asks for, and their order.
 *
 * @param leading the first fields, which are the same in all of them
 * @param fixed how many fields those are
 * @param type the type of the bounds on the next field, or 0 if it has none
 * @param from the lowest entry that it may have
 * @param to what all of its entries are below
 */
public record Selection(
    Definition index,
    byte[] leading,
    int fixed,
    int type,
    byte[] from,
    byte[] to,
    boolean backwards) {
  /** Above any byte with which a field or a key's name starts. */
  private static final byte HIGHEST = (byte) 0xFF;

  /** Selects a whole index. */
  public static Selection all(Definition index) {
    return new Selection(index, new byte[0], 0, 0, new byte[0], new byte[] {HIGHEST}, false);
  }

  /** Keeps the entries whose next field has this value. */
  public Selection where(Object value) {
    if (type != 0) {
      throw new IllegalArgumentException("Name the values of the leading fields before any range");
    }
    byte[] start = after(encode(value));
    return new Selection(index, start, fixed + 1, 0, start, past(start), backwards);
  }

  /** Keeps the entries whose next field is of this value's type, and on one side of it. */
  public Selection bounded(Object value, boolean isLowerBound, boolean isIncluded) {
    byte[] field = encode(value);
    byte[] start = after(field);
    Selection typed = ofTypeOf(field);
    return isLowerBound != next().descends()
        ? typed.within(isIncluded ? start : past(start), to)
        : typed.within(from, isIncluded ? past(start) : start);
  }

  /** Keeps the entries whose next field is a text with this start. */
  public Selection startingWith(String text) {
    FieldType held = next().filing().type();
    if (held.isNumber() || held == FieldType.BOOLEAN) {
      throw misfit(held, "the start of a text");
    }
    Buffer out = new Buffer(Long.BYTES);
    SortKeys.putTextStart(
        out, checked(held == FieldType.UUID ? text.toLowerCase(Locale.ROOT) : text));
    byte[] start = after(out.toArray());
    byte[] end = start.clone();
    end[end.length - 1]++;
    return ofTypeOf(out.toArray()).within(start, end);
  }

  /** Returns the same entries, from the index's last to its first. */
  public Selection descending() {
    return new Selection(index, leading, fixed, type, from, to, true);
  }

  /**
   * Returns what a codec stores in the next field for an enum's constant, a UUID or a time. A
   * number, a text or a boolean is taken to be what the JSON holds.
   *
   * @param isBound whether it must also sort as the value does
   */
  public Object stored(Codec<?> codec, @Nullable Object value, boolean isBound) {
    if (value instanceof Number || value instanceof CharSequence || value instanceof Boolean) {
      return value;
    }
    FieldType held = next().filing().type();
    FieldType sortedAs = held == FieldType.TEXT || held.isNumber() ? FieldType.ANY : held;
    byte[] usual = encode(value, sortedAs);
    Object given = Objects.requireNonNull(value);
    Object stored =
        VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json
            ? FieldValues.stored(json, next().paths(), given)
            : null;
    if (isBound
        && stored instanceof String text
        && !(given instanceof Enum)
        && !Arrays.equals(usual, encode(text, sortedAs))) {
      throw new IllegalArgumentException(
          ("The field %s stores %s as '%s', and sorts as that text. If that is the order you want,"
                  + " give the bound as a text")
              .formatted(next(), given, text));
    }
    return stored == null ? given : stored;
  }

  private Selection ofTypeOf(byte[] field) {
    int wanted = field[0] & SortKeys.TYPE_MASK;
    if (type != 0 && type != wanted) {
      throw new IllegalArgumentException("The bounds on " + next() + " are of different types");
    }
    byte[] lowest = after(new byte[] {(byte) wanted});
    byte[] highest = after(new byte[] {(byte) (wanted | ~SortKeys.TYPE_MASK)});
    Selection typed = new Selection(index, leading, fixed, wanted, from, to, backwards);
    return next().descends() ? typed.within(highest, lowest) : typed.within(lowest, highest);
  }

  private Selection within(byte[] low, byte[] high) {
    return new Selection(
        index,
        leading,
        fixed,
        type,
        Arrays.compareUnsigned(low, from) > 0 ? low : from,
        Arrays.compareUnsigned(high, to) < 0 ? high : to,
        backwards);
  }

  private Definition.Field next() {
    if (fixed == index.fields().size()) {
      throw new IllegalArgumentException("The index " + index + " has no further field to ask of");
    }
    return index.fields().get(fixed);
  }

  /** Returns the leading fields, and then these bytes in the next field's direction. */
  private byte[] after(byte[] field) {
    byte[] bytes = EntryMaker.join(leading, field);
    if (next().descends()) {
      SortKeys.invert(bytes, leading.length, bytes.length);
    }
    return bytes;
  }

  private static byte[] past(byte[] fields) {
    return EntryMaker.join(fields, new byte[] {HIGHEST});
  }

  private byte[] encode(@Nullable Object value) {
    return encode(value, next().filing().type());
  }

  /** Encodes a value as the library's own mapper would have stored it in a field of some type. */
  private byte[] encode(@Nullable Object value, FieldType held) {
    if (value == null) {
      throw new IllegalArgumentException(
          "An index cannot be asked for null, since it leaves out keys whose field is null");
    }
    FieldType given = FieldType.of(value);
    if (given == FieldType.ANY) {
      throw new IllegalArgumentException(
          "An index cannot be asked for a %s. Give the number, text or boolean that the JSON holds"
              .formatted(value.getClass().getName()));
    } else if (!(value instanceof CharSequence) && !held.isComparableWith(given)) {
      throw misfit(held, "the " + value.getClass().getSimpleName() + " " + value);
    }
    Buffer out = new Buffer(Long.BYTES);
    String text = FieldType.textOf(value);
    boolean isBare = given == FieldType.NUMBER || given == FieldType.BOOLEAN;
    String meant = isBare ? text : next().filing().synonyms().getOrDefault(checked(text), text);
    if (!(isBare ? given : held).put(out, meant)) {
      throw isBare
          ? new IllegalArgumentException("An index cannot be asked for " + text)
          : misfit(held, "the text '" + text + "'");
    }
    return out.toArray();
  }

  private IllegalArgumentException misfit(FieldType held, String given) {
    return new IllegalArgumentException(
        "The field %s is stored as %s, which cannot be compared with %s"
            .formatted(next(), held.description, given));
  }

  private static String checked(String text) {
    return text.isEmpty()
        ? text
        : Text.check("A text in a query", text, Limits.MAX_INDEXED_TEXT_BYTES);
  }

  /** Returns the query for a page, which goes on from a {@link #cursor} if one is given. */
  public IndexQuery query(@Nullable String cursor, int limit) {
    IndexQuery first = new IndexQuery(index.name(), from, to, backwards, limit);
    return cursor == null ? first : first.after(entryIn(cursor), limit);
  }

  /** Returns a text that stands for an entry's place. It starts with a digest of the index. */
  public String cursor(byte[] entry) {
    return Base64.getUrlEncoder().withoutPadding().encodeToString(EntryMaker.join(mark(), entry));
  }

  private byte[] mark() {
    return ByteBuffer.allocate(Integer.BYTES).putInt(index.untyped().name().hashCode()).array();
  }

  private byte[] entryIn(String cursor) {
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(cursor);
      if (bytes.length > Integer.BYTES
          && bytes.length <= Integer.BYTES + IndexQuery.MOST_ENTRY_BYTES
          && Arrays.equals(mark(), Arrays.copyOf(bytes, Integer.BYTES))) {
        return Arrays.copyOfRange(bytes, Integer.BYTES, bytes.length);
      }
    } catch (IllegalArgumentException notBase64) {
      // It is refused as any other text is.
    }
    throw new IllegalArgumentException("That is not the 'next' of a page of the index " + index);
  }
}
