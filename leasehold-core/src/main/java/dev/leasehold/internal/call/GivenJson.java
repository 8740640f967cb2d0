package dev.leasehold.internal.call;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.version.Conversion;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Decides whether an operator's JSON may be replaced by what one build writes for it. That build
 * drops the fields that it has retired, which another may still use.
 */
final class GivenJson {
  private static final Pattern TIME_WITH_OFFSET =
      Pattern.compile("T[\\d:.]+[+-]\\d\\d(:?\\d\\d)?$");

  /** The paths of the fields that are not null, without the places in lists. */
  private final Set<String> fields = new HashSet<>();

  private final Set<String> timesWithOffsets = new HashSet<>();

  private GivenJson(byte[] json) {
    try (JsonParser in = JsonCodec.FACTORY.createParser(json)) {
      for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
        if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
          fields.add(pathOf(in.getParsingContext()));
        }
        if (token == JsonToken.VALUE_STRING && TIME_WITH_OFFSET.matcher(in.getText()).find()) {
          timesWithOffsets.add(in.getText());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String pathOf(JsonStreamContext at) {
    return at.inRoot()
        ? "$"
        : pathOf(at.getParent()) + (at.inObject() ? "." + at.getCurrentName() : "[]");
  }

  /**
   * Returns the written bytes if they are of the version of that build's class, and have every
   * given field. Otherwise the given ones stay, unless an offset would then keep the game from
   * writing the key.
   */
  static Conversion orWritten(byte[] given, byte[] written, boolean isOwnVersion) {
    if (Arrays.equals(given, written)) {
      return new Conversion(written, "");
    }
    GivenJson before = new GivenJson(given);
    GivenJson after = new GivenJson(written);
    before.fields.removeAll(after.fields);
    if (isOwnVersion && before.fields.isEmpty()) {
      return new Conversion(written, "");
    }
    if (after.timesWithOffsets.containsAll(before.timesWithOffsets)) {
      return new Conversion(given, "");
    }
    return new Conversion(
        given,
        before.fields.isEmpty()
            ? "it has a later version of the class. Give each time in UTC"
            : "it does not write %s so. Leave that out, or give each time in UTC"
                .formatted(before.fields.iterator().next()));
  }
}
