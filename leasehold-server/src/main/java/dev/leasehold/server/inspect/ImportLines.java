package dev.leasehold.server.inspect;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.version.Conversion;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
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
   * @param written its value as its class writes it, which is what is stored
   * @param problem why it must not be stored, or ""
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  record Item(
      long number,
      byte[] text,
      JsonLines.@Nullable Line read,
      byte @Nullable [] written,
      String problem) {}

  private final LineReader lines;
  private final RepairCheck check;
  private final boolean isForced;
  private final Queue<Item> ahead = new ArrayDeque<>();

  /** Why no member has checked the present batch. */
  private @Nullable NotAppliedException noAnswer;

  ImportLines(LineReader lines, RepairCheck check, boolean isForced) {
    this.lines = lines;
    this.check = check;
    this.isForced = isForced;
  }

  /** Returns null at the end. */
  @Nullable Item next() throws IOException {
    if (ahead.isEmpty()) {
      List<Item> batch = inStoredVersion(readBatch());
      Iterator<Conversion> written = asWritten(valuesIn(batch)).iterator();
      Set<String> kinds = MemberCommand.patiently(check::kinds);
      for (Item item : batch) {
        ahead.add(item.read == null ? item : checked(item, item.read, written.next(), kinds));
      }
    }
    return ahead.poll();
  }

  /** Lines that the table's entry rules out need no member, so the lack of one is told later. */
  private List<Conversion> asWritten(List<byte[]> values) {
    try {
      noAnswer = null;
      return MemberCommand.patiently(() -> check.asWritten(values, isForced));
    } catch (NotAppliedException e) {
      noAnswer = e;
      return Collections.nCopies(values.size(), new Conversion(null, ""));
    }
  }

  /** Returns the value to store for the last item, which has no problem. */
  byte[] toStore(Item item) {
    if (noAnswer != null) {
      throw noAnswer;
    }
    return Objects.requireNonNull(item.written);
  }

  private Item checked(Item item, JsonLines.Line read, Conversion written, Set<String> kinds) {
    String problem =
        isForced || read.spelling().suits(kinds) ? written.problem() : read.spelling().misfit();
    return new Item(item.number, item.text, read, written.bytes(), problem);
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
              read == null || value == null ? null : read.with(value),
              null,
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
      return new Item(lines.number(), text, JsonLines.read(text), null, "");
    } catch (IllegalArgumentException e) {
      return new Item(lines.number(), text, null, null, String.valueOf(e.getMessage()));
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
