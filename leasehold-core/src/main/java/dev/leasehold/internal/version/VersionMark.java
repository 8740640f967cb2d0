package dev.leasehold.internal.version;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * How bytes say which version they are in. Version 0 has no mark. JSON stays JSON, with a further
 * member, so that the mark survives an export and an editor. Any other format gets a header.
 */
public enum VersionMark {
  /** {@code {"@leasehold.v":2,"gold":5}}, or {@code {"@leasehold.v":2,"@leasehold.value":[5]}}. */
  MEMBER {
    @Override
    public Split split(byte[] stored) {
      int version = atStart(stored);
      if (version == 0) {
        return holdsName(stored) ? parsed(stored) : new Split(0, stored);
      }
      int end = OPENING.length + Integer.toString(version).length();
      byte[] body = Arrays.copyOfRange(stored, end, stored.length);
      body[0] = '{';
      return new Split(version, body);
    }

    /** Each write asks, so it copies nothing. */
    @Override
    public int versionOf(byte[] stored) {
      int version = atStart(stored);
      return version != 0 ? version : super.versionOf(stored);
    }

    @Override
    byte[] marked(int version, byte[] body) {
      byte[] number = Integer.toString(version).getBytes(US_ASCII);
      int brace = skipSpace(body, 0);
      boolean isObject = brace < body.length && body[brace] == '{';
      int rest = isObject ? skipSpace(body, brace + 1) : 0;
      byte[] joint = !isObject ? WRAPPING : startsWith(body, rest, CLOSING) ? NOTHING : SEPARATOR;
      byte[] end = isObject ? NOTHING : CLOSING;
      return ByteBuffer.allocate(
              OPENING.length + number.length + joint.length + body.length - rest + end.length)
          .put(OPENING)
          .put(number)
          .put(joint)
          .put(body, rest, body.length - rest)
          .put(end)
          .array();
    }
  },

  /** Twelve fixed bytes, and the version in four. */
  HEADER {
    @Override
    public Split split(byte[] stored) {
      return hasHeader(stored)
          ? new Split(
              checked(ByteBuffer.wrap(stored).getInt(MAGIC.length)),
              Arrays.copyOfRange(stored, HEADER_BYTES, stored.length))
          : new Split(0, stored);
    }

    @Override
    byte[] marked(int version, byte[] body) {
      ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + body.length);
      return out.put(MAGIC).putInt(version).put(body).array();
    }
  };

  /** The highest version. */
  public static final int MOST = 1_000_000;

  private static final String NAME = JsonCodec.VERSION_MEMBER;
  private static final String WRAPPED = "@leasehold.value";
  private static final byte[] QUOTED = ('"' + NAME + '"').getBytes(US_ASCII);
  private static final byte[] OPENING = ("{\"" + NAME + "\":").getBytes(US_ASCII);
  private static final byte[] NOTHING = {};
  private static final byte[] SEPARATOR = {','};
  private static final byte[] CLOSING = {'}'};
  private static final byte[] COMMA = ",\"".getBytes(US_ASCII);
  private static final byte[] WRAPPING = (",\"" + WRAPPED + "\":").getBytes(US_ASCII);

  /** It differs from the header of a time to live in its last byte. */
  private static final byte[] MAGIC = HexFormat.of().parseHex("ffc0a7e25d19b4f6c38e0002");

  private static final int HEADER_BYTES = MAGIC.length + Integer.BYTES;

  /** A version, and the bytes that its codec has made. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Split(int version, byte[] body) {}

  /** Returns the one for a kind of codec. */
  public static VersionMark ofKind(String kind) {
    return kind.equals(JsonCodec.KIND) ? MEMBER : HEADER;
  }

  /** Takes bytes without a time to live apart. Throws {@link CodecException} for a broken mark. */
  public abstract Split split(byte[] stored);

  public int versionOf(byte[] stored) {
    return split(stored).version;
  }

  /** The same for a tool, which does not know the kind of codec. */
  public static int versionOfAny(byte[] stored) {
    int first = skipSpace(stored, 0);
    return (first < stored.length && stored[first] == '{' ? MEMBER : HEADER).versionOf(stored);
  }

  abstract byte[] marked(int version, byte[] body);

  byte[] add(int version, byte[] body) {
    return version == 0 ? body : marked(version, body);
  }

  public static boolean hasHeader(byte[] stored) {
    return stored.length >= HEADER_BYTES && stored[0] == MAGIC[0] && startsWith(stored, 0, MAGIC);
  }

  /** Returns the version of an object that starts just as this class writes one, or else 0. */
  private static int atStart(byte[] json) {
    int at = OPENING.length;
    if (!startsWith(json, 0, OPENING) || at == json.length || json[at] == '0') {
      return 0;
    }
    int version = 0;
    for (; at < json.length && isDigit(json[at]) && version <= MOST; at++) {
      version = version * 10 + json[at] - '0';
    }
    boolean isUsual = startsWith(json, at, COMMA) && !startsWith(json, at, WRAPPING);
    return isUsual && version <= MOST ? version : 0;
  }

  /** Reads a mark that an editor may have moved or spaced out. */
  private static Split parsed(byte[] stored) {
    JsonNode tree = JsonTrees.read(stored);
    JsonNode number = tree instanceof ObjectNode object ? object.remove(NAME) : null;
    if (number == null) {
      return new Split(0, stored);
    }
    JsonNode body = tree.size() == 1 && tree.has(WRAPPED) ? tree.get(WRAPPED) : tree;
    return new Split(checked(number.isInt() ? number.intValue() : null), JsonTrees.write(body));
  }

  private static int checked(@Nullable Integer version) {
    if (version == null || version < 1 || version > MOST) {
      throw new CodecException("Its version, as in " + NAME + ", must be from 1 to " + MOST, null);
    }
    return version;
  }

  private static boolean holdsName(byte[] json) {
    for (int i = 1; i < json.length; i++) {
      if (json[i] == '@' && startsWith(json, i - 1, QUOTED)) {
        return true;
      }
    }
    return false;
  }

  private static int skipSpace(byte[] json, int from) {
    int at = from;
    while (at < json.length && Character.isWhitespace(json[at])) {
      at++;
    }
    return at;
  }

  private static boolean isDigit(byte next) {
    return next >= '0' && next <= '9';
  }

  private static boolean startsWith(byte[] bytes, int at, byte[] start) {
    return bytes.length - at >= start.length
        && Arrays.equals(bytes, at, at + start.length, start, 0, start.length);
  }
}
