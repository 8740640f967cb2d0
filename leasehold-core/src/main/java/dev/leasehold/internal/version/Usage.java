package dev.leasehold.internal.version;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a member tells others of one codec with which it uses a subject.
 *
 * @param kind the codec's
 * @param range null for a tool, which stores bytes that others have made
 * @param written the version in which it stores, or null if it has yet to find out
 * @param layout the {@linkplain Layout#lines lines} of its newest version, or none if they are not
 *     known
 * @param companions the member's topics and timers that have the same codec
 * @param consumedAs the codec's name if it has no versions and has only consumed, or else empty
 */
public record Usage(
    String kind,
    @Nullable Range range,
    @Nullable Integer written,
    List<String> layout,
    List<Subject> companions,
    String consumedAs) {
  /** Returns that of a codec without declared versions. */
  static Usage undeclared(String kind, List<String> layout, String consumedAs) {
    return new Usage(kind, Range.NONE, 0, layout, List.of(), consumedAs);
  }

  /** Returns that of a tool. */
  public static Usage ofTool(@Nullable Integer written) {
    return new Usage("", null, written, List.of(), List.of(), "");
  }
}
