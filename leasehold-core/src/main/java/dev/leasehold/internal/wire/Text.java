package dev.leasehold.internal.wire;

import java.nio.charset.StandardCharsets;

/** Checks text that is about to become UTF-8. */
public final class Text {
  private Text() {}

  /**
   * Returns the text if it is non-empty, short enough and well formed. A lone surrogate would
   * encode as '?', so two different keys would share a row.
   */
  public static String check(String what, String text, int maxBytes) {
    if (text.isEmpty()) {
      throw new IllegalArgumentException(what + " must not be empty");
    }
    if (text.length() > maxBytes || (text.length() > maxBytes / 3 && utf8Bytes(text) > maxBytes)) {
      throw new IllegalArgumentException(
          what + " may hold at most " + maxBytes + " bytes of UTF-8");
    }
    return checkWellFormed(what, text);
  }

  public static int utf8Bytes(String text) {
    return text.getBytes(StandardCharsets.UTF_8).length;
  }

  /** Returns the text if it holds no half of a surrogate pair. */
  public static String checkWellFormed(String what, String text) {
    for (int i = 0; i < text.length(); ) {
      int point = text.codePointAt(i);
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw new IllegalArgumentException(what + " holds half of a surrogate pair at index " + i);
      }
      i += Character.charCount(point);
    }
    return text;
  }
}
