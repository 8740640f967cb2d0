package dev.leasehold.server.inspect;

import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.version.Conversion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses an import's lines a batch ahead, so that one question has a member decode many. */
final class ImportLines {
  private static final int MOST_LINES = 1000;
  private static final int MOST_BYTES = 1 << 20;

  /**
   * A line that is not blank.
   *
   * @param read null if it is no line of an export, or cannot be had in its table's version
   * @param problem why that is so, or why no running build can read its value, or ""
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Item(long number, byte[] text, JsonLines.@Nullable Line read, String problem) {}

  private final LineReader lines;
  private final RepairCheck check;
  private final Queue<Item> ahead = new ArrayDeque<>();

  ImportLines(LineReader lines, RepairCheck check) {
    this.lines = lines;
    this.check = check;
  }

  /** Returns null at the end. */
  @Nullable Item next() throws IOException {
    if (ahead.isEmpty()) {
      List<Item> batch = inStoredVersion(readBatch());
      List<byte[]> values = valuesIn(batch);
      Iterator<String> problems =
          MemberCommand.patiently(() -> check.problemsInMembers(values)).iterator();
      for (Item item : batch) {
        ahead.add(
            item.read == null
                ? item
                : new Item(item.number, item.text, item.read, problems.next()));
      }
    }
    return ahead.poll();
  }

  private static List<byte[]> valuesIn(List<Item> batch) {
    return batch.stream()
        .flatMap(item -> Stream.ofNullable(item.read))
        .map(JsonLines.Line::value)
        .toList();
  }

  private List<Item> inStoredVersion(List<Item> batch) {
    Iterator<Conversion> conversions =
        MemberCommand.patiently(() -> check.inStoredVersion(valuesIn(batch))).iterator();
    List<Item> converted = new ArrayList<>();
    for (Item item : batch) {
      JsonLines.Line read = item.read;
      Conversion to = read == null ? new Conversion(null, item.problem) : conversions.next();
      byte[] value = to.problem().isEmpty() ? to.bytes() : null;
      converted.add(
          new Item(
              item.number,
              item.text,
              read == null || value == null
                  ? null
                  : new JsonLines.Line(read.key(), value, read.expires()),
              to.problem()));
    }
    return converted;
  }

  private List<Item> readBatch() throws IOException {
    List<Item> batch = new ArrayList<>();
    for (long bytes = 0; batch.size() < MOST_LINES && bytes < MOST_BYTES; ) {
      byte[] text = lines.next();
      if (text == null) {
        break;
      } else if (!isBlank(text)) {
        bytes += text.length;
        batch.add(parse(text));
      }
    }
    return batch;
  }

  private Item parse(byte[] text) {
    try {
      return new Item(lines.number(), text, JsonLines.read(text), "");
    } catch (IllegalArgumentException e) {
      return new Item(lines.number(), text, null, String.valueOf(e.getMessage()));
    }
  }

  private static boolean isBlank(byte[] line) {
    for (byte next : line) {
      if (!Character.isWhitespace(next)) {
        return false;
      }
    }
    return true;
  }
}
