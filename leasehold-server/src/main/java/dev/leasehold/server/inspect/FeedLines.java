package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.JsonLines.ascii;
import static dev.leasehold.server.inspect.JsonLines.writeString;
import static dev.leasehold.server.inspect.JsonLines.writeValue;

import dev.leasehold.Feed;
import dev.leasehold.History;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;

/** The lines that {@code changes} and {@code events} print. Values are as in {@link JsonLines}. */
final class FeedLines {
  private static final int LIKELY_BYTES = 2048;

  private FeedLines() {}

  /**
   * The line is all ASCII, so that no locale changes it, and no player's text drives a terminal.
   */
  static void append(StringBuilder lines, Feed.Item<byte[]> item) {
    ByteArrayOutputStream line = new ByteArrayOutputStream(LIKELY_BYTES);
    try {
      write(line, item);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    String text = line.toString(StandardCharsets.UTF_8);
    int copied = 0;
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > '~') {
        lines
            .append(text, copied, i)
            .append("\\u")
            .append(HexFormat.of().toHexDigits(text.charAt(i)));
        copied = i + 1;
      }
    }
    lines.append(text.substring(copied));
  }

  private static void write(OutputStream out, Feed.Item<byte[]> item) throws IOException {
    writeString(out, "{\"id\":", item.id());
    writeString(out, ",\"table\":", item.table());
    writeString(out, ",\"key\":", item.key());
    writeString(out, ",\"order\":", item.order().toString());
    writeString(out, ",\"time\":", item.time().toString());
    if (item.request().isPresent()) {
      writeString(out, ",\"request\":", item.request().get().toString());
    }
    if (item instanceof Feed.Change<byte[]> change) {
      writeChange(out, change);
    } else if (item instanceof Feed.Event<byte[]> event) {
      out.write(',');
      writeValue(out, event.bytes(), null);
    }
    out.write(ascii("}\n"));
  }

  private static void writeChange(OutputStream out, Feed.Change<byte[]> change) throws IOException {
    writeString(out, ",\"kind\":", Terminal.word(change.kind()));
    if (!change.procedure().isEmpty()) {
      writeString(out, ",\"procedure\":", change.procedure());
    }
    for (int i = 0; i < change.partners().size(); i++) {
      writeString(out, i == 0 ? ",\"partners\":[" : ",", change.partners().get(i).toString());
    }
    if (!change.partners().isEmpty()) {
      out.write(']');
    }
    if (change.before().isPresent()) {
      writeState(out, ",\"before\":", change.before().get());
    }
    writeState(out, ",\"after\":", change.after());
  }

  private static void writeState(OutputStream out, String field, History.State<byte[]> state)
      throws IOException {
    byte[] value = state.bytes();
    if (value == null) {
      out.write(ascii(field + "null"));
    } else {
      out.write(ascii(field + "{"));
      writeValue(out, value, state.expiresAt().orElse(null));
      out.write('}');
    }
  }
}
