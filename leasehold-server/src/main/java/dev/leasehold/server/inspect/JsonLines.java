package dev.leasehold.server.inspect;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.leasehold.Codecs;
import dev.leasehold.Limits;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Text;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The lines that {@code export} writes and {@code import} reads. Each is an object of a key and one
 * of {@code value}, {@code text}, {@code int64} and {@code base64}, and gives the stored bytes
 * exactly. A key with a time to live also has {@code expires}.
 */
final class JsonLines {
  /**
   * It only finds where a value ends, so it has no limit but a line's own: an application's mapper
   * may take any depth or length, and players choose the keys of maps, whose hashes may collide.
   */
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Limits.MAX_VALUE_BYTES)
                  .maxNameLength(LineReader.MOST_BYTES)
                  .maxNumberLength(LineReader.MOST_BYTES)
                  .maxStringLength(LineReader.MOST_BYTES)
                  .build())
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .build();

  /** RFC 3339, and the space and the shorter offsets with which databases print a time. */
  private static final DateTimeFormatter TIME =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .appendPattern("['T'][ ]")
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .appendPattern("[XXX][X]")
          .toFormatter(Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  private static final String FIELDS = "value, text, int64 or base64";

  private static final int MOST_NUMBER_CHARS = 40;
  private static final long FIRST_INEXACT_FLOAT = 1L << 53;

  record Line(String key, byte[] value, @Nullable Instant expires, Spelling spelling) {
    Line with(byte[] other) {
      return new Line(key, other, expires, spelling);
    }
  }

  private JsonLines() {}

  static void write(OutputStream out, String key, byte[] value, @Nullable Instant expires)
      throws IOException {
    write(out, key, value, expires, Set.of());
  }

  /** The same, in a spelling that suits a table which admits these kinds of codec. */
  static void write(
      OutputStream out, String key, byte[] value, @Nullable Instant expires, Set<String> kinds)
      throws IOException {
    writeString(out, "{\"key\":", key);
    out.write(',');
    writeValue(out, value, expires, kinds);
    out.write(ascii("}\n"));
  }

  /** Writes a timer's argument, as a line that {@link #read} refuses: it is no key's value. */
  static void writeTimer(OutputStream out, String timer, byte[] argument) throws IOException {
    writeString(out, "{\"timer\":", timer);
    out.write(',');
    writeValue(out, argument, null);
    out.write(ascii("}\n"));
  }

  /** Writes the one or two fields that give a value. */
  static void writeValue(OutputStream out, byte[] value, @Nullable Instant expires)
      throws IOException {
    writeValue(out, value, expires, Set.of());
  }

  private static void writeValue(
      OutputStream out, byte[] value, @Nullable Instant expires, Set<String> kinds)
      throws IOException {
    String text = Spelling.TEXT.suits(kinds) ? Payload.asText(value) : null;
    if (text != null && text.indexOf('\n') < 0 && text.indexOf('\r') < 0 && isDocument(value)) {
      out.write(ascii("\"value\":"));
      out.write(value);
    } else if (text != null) {
      writeString(out, "\"text\":", text);
    } else if (value.length == Long.BYTES && Spelling.NUMBER.suits(kinds)) {
      out.write(ascii("\"int64\":" + ByteBuffer.wrap(value).getLong()));
    } else {
      out.write(ascii("\"base64\":\""));
      out.write(Base64.getEncoder().encode(value));
      out.write('"');
    }
    if (expires != null) {
      writeString(out, ",\"expires\":", expires.toString());
    }
  }

  static void writeString(OutputStream out, String before, String text) throws IOException {
    out.write(ascii(before));
    out.write('"');
    out.write(JsonStringEncoder.getInstance().quoteAsUTF8(text));
    out.write('"');
  }

  static byte[] ascii(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  /** Whether the bytes are one JSON object or array, with nothing around it. */
  static boolean isDocument(byte[] bytes) {
    if (bytes.length < 2 || (bytes[0] != '{' && bytes[0] != '[')) {
      return false;
    }
    try (JsonParser parser = JSON.createParser(bytes)) {
      parser.nextToken();
      parser.skipChildren();
      return parser.currentLocation().getByteOffset() == bytes.length;
    } catch (IOException notJson) {
      return false;
    }
  }

  /**
   * Reads a line.
   *
   * @throws IllegalArgumentException saying what is wrong with it
   */
  static Line read(byte[] line) {
    require(
        line.length <= LineReader.MOST_BYTES, "it has over " + LineReader.MOST_BYTES + " bytes");
    if (Payload.asText(line) == null) {
      throw new IllegalArgumentException("it is not UTF-8 text");
    }
    try (JsonParser parser = JSON.createParser(line)) {
      require(
          parser.nextToken() == JsonToken.START_OBJECT,
          "it must be one object, such as {\"key\":\"ada\",\"value\":{...}}");
      String key = null;
      byte[] value = null;
      Instant expires = null;
      Spelling spelling = Spelling.TEXT;
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        if (field.equals("key")) {
          require(key == null, "it has two keys");
          require(
              token == JsonToken.VALUE_STRING || token == JsonToken.VALUE_NUMBER_INT,
              "its key must be a string or a whole number");
          key = Text.check("its key", parser.getText(), Limits.MAX_KEY_BYTES);
        } else if (field.equals("expires")) {
          require(expires == null, "it expires twice");
          expires = instant(parser.getText());
        } else {
          byte[] given = valueOf(field, parser, line);
          require(value == null, "it must have only one of " + FIELDS);
          value = given;
          spelling =
              switch (field) {
                case "int64" -> Spelling.NUMBER;
                case "base64" -> Spelling.BYTES;
                default -> Spelling.TEXT;
              };
        }
      }
      require(
          parser.nextToken() == null,
          "something follows its object; each needs a line of its own, which ends in LF or CR LF");
      if (key == null || value == null) {
        throw new IllegalArgumentException("it has no " + (key == null ? "key" : FIELDS));
      }
      require(
          value.length <= Limits.MAX_VALUE_BYTES,
          "its value has over " + Limits.MAX_VALUE_BYTES + " bytes");
      // What a write would refuse is a bad line, and must not stop the import.
      Value.encode(Codecs.bytes(), value).expiringAt(expires == null ? ExpiryHeader.NEVER : 0);
      return new Line(key, value, expires, spelling);
    } catch (JsonProcessingException e) {
      // Jackson's advice on its own settings is of no use here.
      String reason =
          e.getOriginalMessage().replaceFirst(": (enable `|maybe a \\(non-standard).*", "");
      throw new IllegalArgumentException("it is not JSON of this form: " + reason, e);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Instant instant(String text) {
    try {
      Instant time = TIME.parse(text, Instant::from);
      require(
          time.isBefore(Instant.now().plus(Limits.MAX_TIME_TO_LIVE)),
          "it expires in over 100 years");
      return time;
    } catch (DateTimeException e) {
      throw new IllegalArgumentException(
          "its expires must be a time such as 2030-01-31T12:00:00Z", e);
    }
  }

  /** The commands have no codecs, so a bare number or string would not say which bytes to store. */
  private static byte[] valueOf(String field, JsonParser parser, byte[] line) throws IOException {
    JsonToken token = parser.currentToken();
    switch (field) {
      case "value" -> {
        require(
            token.isStructStart(),
            "its value must be an object or an array; write a string as \"text\" and a number as \"int64\"");
        int start = (int) parser.currentTokenLocation().getByteOffset();
        parser.skipChildren();
        return Arrays.copyOfRange(line, start, (int) parser.currentLocation().getByteOffset());
      }
      case "text" -> {
        require(token == JsonToken.VALUE_STRING, "its text must be a string");
        return Text.checkWellFormed("its text", parser.getText()).getBytes(StandardCharsets.UTF_8);
      }
      case "int64" -> {
        return ByteBuffer.allocate(Long.BYTES).putLong(int64(parser)).array();
      }
      case "base64" -> {
        require(token == JsonToken.VALUE_STRING, "its base64 must be a string");
        return Base64.getMimeDecoder().decode(requireBase64(parser.getText()));
      }
      default ->
          throw new IllegalArgumentException(
              "it has the unknown field '" + field + "'; give a key, and " + FIELDS);
    }
  }

  /** Tools write such a number in quotes to keep its digits, or with a point if it was a float. */
  private static long int64(JsonParser parser) throws IOException {
    String whole = "its int64 must be a whole number of 64 bits";
    require(parser.getTextLength() <= MOST_NUMBER_CHARS, whole);
    try {
      if (parser.currentToken() != JsonToken.VALUE_NUMBER_FLOAT) {
        return Long.parseLong(parser.getText());
      }
      long number = new BigDecimal(parser.getText()).longValueExact();
      require(
          -FIRST_INEXACT_FLOAT < number && number < FIRST_INEXACT_FLOAT,
          "its int64 is a float that may have lost digits; write it as a whole number");
      return number;
    } catch (NumberFormatException | ArithmeticException e) {
      throw new IllegalArgumentException(whole, e);
    }
  }

  /**
   * Databases break Base64 into lines, and the decoder that allows that skips any other character.
   */
  private static String requireBase64(String text) {
    require(
        text.chars()
            .allMatch(c -> c < 0x80 && (Character.isLetterOrDigit(c) || "+/=\r\n".indexOf(c) >= 0)),
        "its base64 holds other characters");
    return text;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
