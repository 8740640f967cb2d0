package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.value.Value;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a payload's writer meant by the parts that its JSON does not spell out. It follows the JSON
 * as spaces and tabs, one for each bit, so it goes wherever the bytes go, and earlier releases pass
 * over it.
 *
 * <p>The bits are read from the last byte backwards: the mark, the type, and for each fact a 1, its
 * distance from the one before, its subject and its meaning. A 0 ends them.
 *
 * @param type a digest of the name of the writer's type
 * @param facts in the order of their offsets
 */
public record Legend(int type, List<Fact> facts) {
  /**
   * One thing that is so of the part of the JSON which starts at an offset.
   *
   * @param subject a digest of what it is about, such as the default of a field that is left out
   * @param meaning a digest of what that is
   */
  record Fact(int offset, int subject, int meaning) {}

  /** A payload's JSON, and its legend unless an earlier release or another codec has written it. */
  record Split(byte[] json, @Nullable Legend legend) {}

  /** Its last byte is the format's version. Its first bit is a tab, which marks no kept result. */
  private static final int MARK = 0xB4D201;

  private static final int MARK_BITS = 24;
  private static final int TYPE_BITS = 16;
  private static final int SUBJECT_BITS = 20;
  private static final int MEANING_BITS = 30;
  private static final int DISTANCE_BITS = 4;

  /** These meanings are their own digests, and take two bits. */
  private static final List<String> COMMON = List.of("null", "0", "false", "true");

  /**
   * Says that a part with no fact on its packing or its kind is plain. Release 0.10.0 named
   * neither.
   */
  static final Fact NAMES_KINDS = new Fact(0, subjectOf("kinds"), meaningOf("true"));

  /** Stands in a shortened legend for the facts that some null, 0 or false is set. */
  static final Fact HAS_SET_ZEROS = new Fact(0, subjectOf("set zeros"), meaningOf("true"));

  /** The only fact of a payload that a function down has made. Nothing is known of its parts. */
  private static final List<Fact> LOWERED =
      List.of(new Fact(0, subjectOf("lowered"), meaningOf("true")));

  /** Takes its place if the writer has found that the payload has only fields of version 0. */
  private static final List<Fact> LOWERED_AND_CHECKED =
      List.of(new Fact(0, subjectOf("lowered and checked"), meaningOf("true")));

  /** Returns the legend of what a function down has made of an object of some type. */
  static Legend ofLowered(String type) {
    return new Legend(typeOf(type), LOWERED);
  }

  boolean isLowered() {
    return isUnchecked() || facts.equals(LOWERED_AND_CHECKED);
  }

  /** Whether a function down has made the payload, and may have left a later version's field. */
  boolean isUnchecked() {
    return facts.equals(LOWERED);
  }

  /** Returns what a function down has made, with a legend that says that it has been checked. */
  static Value vouchFor(Value sealed) {
    Split split = split(Objects.requireNonNull(sealed.bytes()));
    Legend legend = split.legend;
    return legend == null || !legend.isUnchecked()
        ? sealed
        : Value.of(split.json).followedBy(new Legend(legend.type, LOWERED_AND_CHECKED).toBytes());
  }

  /** Returns the fact that the whole payload decodes to objects with some digest. */
  static Fact ofState(long digest) {
    return new Fact(0, subjectOf("state"), meaningOf(Long.toHexString(digest)));
  }

  boolean saysNothing() {
    return facts.isEmpty() || facts.equals(List.of(NAMES_KINDS));
  }

  static int typeOf(String name) {
    return digest(name, TYPE_BITS);
  }

  static int subjectOf(String text) {
    return digest(text, SUBJECT_BITS);
  }

  static int meaningOf(String text) {
    return COMMON.contains(text) ? COMMON.indexOf(text) : digest(text, MEANING_BITS);
  }

  private static int digest(String text, int bits) {
    return (int) ((Digest.ofText(text) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - bits));
  }

  /** Returns a payload as its codec encoded it, whichever that was. */
  public static Value strip(Value payload) {
    byte[] bytes = payload.bytes();
    Split split = bytes == null ? null : split(bytes);
    return split == null || split.legend == null || !isJson(split.json)
        ? payload
        : Value.of(split.json);
  }

  /** Returns what {@link #strip} turns into another codec's bytes, however they end. */
  public static Value shield(Value bytes) {
    return strip(bytes).size() == bytes.size()
        ? bytes
        : bytes.followedBy(new Legend(0, List.of()).toBytes());
  }

  /**
   * Returns a payload without the facts on whether a field is unset, of which each object may have
   * some. A build that lacks such a field then takes it for set, and so loses nothing.
   */
  public static Value shorten(Value payload) {
    byte[] bytes = payload.bytes();
    Split split = bytes == null ? null : split(bytes);
    Legend legend = split == null ? null : split.legend;
    if (split == null || legend == null || !isJson(split.json)) {
      return payload;
    }
    int unset = subjectOf(Meanings.UNSET);
    List<Fact> needed = new ArrayList<>(legend.facts);
    if (needed.removeIf(fact -> fact.subject == unset && fact.meaning == meaningOf("false"))) {
      needed.add(0, HAS_SET_ZEROS);
    }
    needed.removeIf(fact -> fact.subject == unset && fact.meaning == meaningOf("true"));
    return Value.of(split.json).followedBy(new Legend(legend.type, needed).toBytes());
  }

  /** Another codec's bytes may end with a player's text. */
  private static boolean isJson(byte[] bytes) {
    try {
      int end = Span.of(bytes).end();
      return new String(bytes, end, bytes.length - end, StandardCharsets.UTF_8).isBlank();
    } catch (IOException | IndexOutOfBoundsException notJson) {
      return false;
    }
  }

  byte[] toBytes() {
    StringBuilder out = new StringBuilder();
    put(out, MARK, MARK_BITS);
    put(out, type, TYPE_BITS);
    int offset = 0;
    for (Fact fact : facts) {
      put(out, 1, 1);
      for (int left = fact.offset - offset; left != 0; left >>>= DISTANCE_BITS) {
        put(out, 1, 1);
        put(out, left, DISTANCE_BITS);
      }
      put(out, 0, 1);
      offset = fact.offset;
      put(out, fact.subject, SUBJECT_BITS);
      boolean isCommon = fact.meaning < COMMON.size();
      put(out, isCommon ? 0 : 1, 1);
      put(out, fact.meaning, isCommon ? 2 : MEANING_BITS);
    }
    put(out, 0, 1);
    return out.reverse().toString().getBytes(StandardCharsets.US_ASCII);
  }

  private static void put(StringBuilder out, int number, int bits) {
    for (int i = bits - 1; i >= 0; i--) {
      out.append(((number >>> i) & 1) == 0 ? ' ' : '\t');
    }
  }

  static Split split(byte[] payload) {
    Bits in = new Bits(payload);
    if (in.take(MARK_BITS) != MARK) {
      return new Split(payload, null);
    }
    int type = in.take(TYPE_BITS);
    List<Fact> facts = new ArrayList<>();
    for (int offset = 0; in.take(1) == 1; ) {
      for (int shift = 0; in.take(1) == 1; shift += DISTANCE_BITS) {
        offset += in.take(DISTANCE_BITS) << shift;
      }
      int subject = in.take(SUBJECT_BITS);
      facts.add(new Fact(offset, subject, in.take(in.take(1) == 0 ? 2 : MEANING_BITS)));
    }
    return in.hasRunOut
        ? new Split(payload, null)
        : new Split(Arrays.copyOf(payload, in.end), new Legend(type, facts));
  }

  /** Reads backwards, and gives zeros from the first byte that is no bit. */
  private static final class Bits {
    private final byte[] bytes;
    int end;
    boolean hasRunOut;

    Bits(byte[] bytes) {
      this.bytes = bytes;
      end = bytes.length;
    }

    int take(int bits) {
      int number = 0;
      for (int i = 0; i < bits; i++) {
        hasRunOut |= end == 0 || (bytes[end - 1] != ' ' && bytes[end - 1] != '\t');
        if (hasRunOut) {
          return 0;
        }
        number = (number << 1) | (bytes[--end] == ' ' ? 0 : 1);
      }
      return number;
    }
  }
}
