package dev.leasehold.internal.value;

import org.jspecify.annotations.Nullable;

/**
 * What user code threw, as the text of a stack trace. It is the reason in the write's receipt, so
 * it reaches a caller in another process, and every retry.
 */
public final class FailureText {
  private static final String FRAME = "\n\tat ";
  private static final int MOST_MESSAGE_CHARS = 2000;
  private static final int MOST_FRAMES = 8;
  private static final int MOST_CAUSES = 3;

  private FailureText() {}

  /** Prints as the exception that it stands for, whose class this process may lack. */
  private static final class ThrownElsewhere extends Exception {
    private static final long serialVersionUID = 1;

    ThrownElsewhere(String trace) {
      super(trace, null, false, false);
    }

    @Override
    @SuppressWarnings("OverrideThrowableToString") // The text begins with the real class's name.
    public String toString() {
      return String.valueOf(getMessage());
    }
  }

  /** Describes an exception and its causes, each with its top frames above {@link Effect}. */
  static String of(Throwable thrown) {
    StringBuilder text = new StringBuilder();
    try {
      Throwable each = thrown;
      for (int i = 0; i <= MOST_CAUSES && each != null; i++, each = each.getCause()) {
        String line = String.valueOf(each.toString());
        text.append(i == 0 ? "" : "\nCaused by: ")
            .append(line, 0, Math.min(line.length(), MOST_MESSAGE_CHARS));
        addFrames(each.getStackTrace(), text);
      }
    } catch (Throwable e) {
      // An exception's own methods are user code too.
      return text.isEmpty() ? thrown.getClass().getName() : text.toString();
    }
    return text.toString();
  }

  /** The last frame shown is the user's function itself, however deep in a library it threw. */
  private static void addFrames(StackTraceElement[] frames, StringBuilder text) {
    int end = 0;
    int users = 0;
    while (end < frames.length && !frames[end].getClassName().equals(Effect.class.getName())) {
      users = frames[end].getClassName().startsWith("dev.leasehold.internal.") ? users : end;
      end++;
    }
    for (int i = 0; i < end; i++) {
      if (i < MOST_FRAMES || (i >= users - 1 && i <= users)) {
        text.append(FRAME).append(frames[i]);
      } else if (i == MOST_FRAMES) {
        text.append("\n\t...");
      }
    }
  }

  /** Returns the text without its frames and causes. */
  public static String headline(String text) {
    int end = text.indexOf(FRAME);
    return end < 0 ? text : text.substring(0, end);
  }

  /** Returns a cause that prints the text, or null if the text has no frames. */
  public static @Nullable Throwable asCause(String text) {
    return text.contains(FRAME) ? new ThrownElsewhere(text) : null;
  }
}
