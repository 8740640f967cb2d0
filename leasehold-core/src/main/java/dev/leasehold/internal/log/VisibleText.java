package dev.leasehold.internal.log;

import java.util.function.Predicate;

/** Writes whatever could move a cursor, break or reorder a line, or hide, as a Java escape. */
public final class VisibleText {
  private static final int REPLACEMENT = 0xFFFD;

  private VisibleText() {}

  static String of(String text) {
    return of(text, chars -> true);
  }

  /** Also escapes each character that the output cannot encode. */
  public static String of(String text, Predicate<String> canEncode) {
    StringBuilder shown = new StringBuilder();
    for (int point : text.codePoints().toArray()) {
      String chars = Character.toString(point);
      if (isVisible(point) && canEncode.test(chars)) {
        shown.append(chars);
      } else {
        chars.chars().forEach(unit -> shown.append("\\u%04x".formatted(unit)));
      }
    }
    return shown.toString();
  }

  private static boolean isVisible(int point) {
    return switch (Character.getType(point)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.SURROGATE,
          Character.PRIVATE_USE,
          Character.UNASSIGNED,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          false;
      case Character.SPACE_SEPARATOR -> point == ' ';
      default -> point != REPLACEMENT;
    };
  }
}
