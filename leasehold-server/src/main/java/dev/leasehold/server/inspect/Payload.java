package dev.leasehold.server.inspect;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.internal.value.ExpiryHeader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * A value or a result. The commands have no codecs, so they show what is stored.
 *
 * @param text null unless the bytes are UTF-8 with no NUL
 */
record Payload(int bytes, @Nullable String text, String base64) {
  private static final int SHOWN_CHARS = 2000;
  private static final String CUT = "... (--json has all of it)";

  static @Nullable Payload of(byte @Nullable [] stored) {
    if (stored == null) {
      return null;
    }
    byte[] bytes = ExpiryHeader.strip(stored);
    return new Payload(bytes.length, asText(bytes), Base64.getEncoder().encodeToString(bytes));
  }

  static @Nullable String asText(byte[] bytes) {
    try {
      String text = StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      return text.indexOf(0) < 0 ? text : null;
    } catch (CharacterCodingException binary) {
      return null;
    }
  }

  String shown() {
    byte[] raw = Base64.getDecoder().decode(base64);
    String asNumber =
        raw.length == Long.BYTES ? " (" + ByteBuffer.wrap(raw).getLong() + " as an int64)" : "";
    String whole;
    if (text == null) {
      whole = "0x" + HexFormat.of().formatHex(raw) + asNumber;
    } else if (isJson(text)) {
      // The terminal's escapes mean the same in JSON's strings, but not between them.
      whole = text.replaceAll("[\\t\\r\\n]", " ");
    } else {
      whole = Terminal.quote(text);
    }
    return whole.length() <= SHOWN_CHARS ? whole : whole.substring(0, SHOWN_CHARS) + CUT;
  }

  /** Whether bytes are the JSON of this record, or of the report of {@code get} that holds it. */
  static boolean isWrapper(byte[] value) {
    String text = asText(value);
    if (text == null || !isJson(text)) {
      return false;
    }
    JsonNode json;
    try {
      json = new ObjectMapper().readTree(text);
    } catch (JsonProcessingException deeperThanAnyWrapper) {
      return false;
    }
    boolean report = json.has("key") && json.has("version") && json.has("value");
    if (report && json.size() == 3 && json.get("version").isNull() && json.get("value").isNull()) {
      return true;
    }
    JsonNode payload = report ? json.get("value") : json;
    return payload.path("bytes").isInt()
        && payload.has("text")
        && payload.path("base64").isTextual();
  }

  static boolean isJson(String text) {
    return JsonLines.isDocument(text.strip().getBytes(StandardCharsets.UTF_8));
  }

  /** Whether typed text may be how {@link #shown} has put other bytes, such as the present ones. */
  static boolean mayStandForOtherBytes(String typed, byte @Nullable [] present) {
    return !isJson(typed)
        && (typed.contains(CUT)
            || !Terminal.quote(typed).equals(typed)
            || (typed.startsWith("0x") && present != null && asText(present) == null));
  }
}
