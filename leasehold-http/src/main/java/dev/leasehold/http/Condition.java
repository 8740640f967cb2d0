package dev.leasehold.http;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entity tags in a request's {@code If-Match} and {@code If-None-Match}. Either may be empty.
 */
record Condition(List<String> match, List<String> noneMatch) {
  static Condition of(Request request) {
    return new Condition(tags(request, "If-Match"), tags(request, "If-None-Match"));
  }

  private static List<String> tags(Request request, String name) {
    String header = request.header(name);
    if (header == null) {
      return List.of();
    }
    // A proxy that compresses an answer makes its tag weak, and the value is still the same.
    List<String> tags =
        Stream.of(header.split(",", -1)).map(tag -> tag.strip().replaceFirst("^W/", "")).toList();
    if (!tags.stream().allMatch(tag -> tag.matches("\\*|\"[^\"]*\""))) {
      throw Fault.BAD_REQUEST.because(name + " takes *, or an ETag with its double quotes");
    }
    return tags;
  }

  boolean isEmpty() {
    return match.isEmpty() && noneMatch.isEmpty();
  }

  /** Whether only a value that the client has been shown can meet it. */
  boolean namesValue() {
    return !match.isEmpty() && !match.contains("*");
  }

  /** Each of these takes the tag of the key's value, or null if it has none. */
  boolean meetsMatch(@Nullable String tag) {
    return match.isEmpty() || lists(match, tag);
  }

  boolean meetsNoneMatch(@Nullable String tag) {
    return !lists(noneMatch, tag);
  }

  private static boolean lists(List<String> tags, @Nullable String tag) {
    return tag != null && (tags.contains(tag) || tags.contains("*"));
  }
}
