package dev.leasehold.internal.log;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/**
 * The library's loggers. The service's own logger may block, and a thread that waited for it would
 * stop calls or lose the lease, so every line goes through one {@link LogQueue}. Keys and messages
 * come from players, so each line is made {@link VisibleText}.
 */
public final class Logs {
  private static final LogQueue QUEUE =
      new LogQueue(
          lines ->
              LoggerFactory.getLogger(Logs.class)
                  .warn("{} lines were dropped, since the log did not keep up", lines));

  private Logs() {}

  public static Logger of(Class<?> source) {
    return new Queued(LoggerFactory.getLogger(source));
  }

  /** Returns how many of this JVM's lines were dropped. */
  public static long dropped() {
    return QUEUE.dropped();
  }

  /** Gives the waiting lines a second, for a process that may be about to end. */
  public static void flush() {
    QUEUE.flush();
  }

  private static final class Queued extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    private final transient Logger target;

    Queued(Logger target) {
      this.target = target;
      this.name = target.getName();
    }

    /** The text is made at once, since its arguments may belong to the calling thread. */
    @Override
    protected void handleNormalizedLoggingCall(
        Level level,
        @Nullable Marker marker,
        String pattern,
        Object @Nullable [] arguments,
        @Nullable Throwable cause) {
      String text = String.valueOf(MessageFormatter.basicArrayFormat(pattern, arguments));
      QUEUE.add(text.length(), () -> writeVisibly(level, VisibleText.of(text), cause));
    }

    /** A cause whose trace would be unsafe to print becomes indented lines of the text. */
    private void writeVisibly(Level level, String text, @Nullable Throwable cause) {
      List<String> trace = traceOf(cause);
      if (trace.stream().allMatch(line -> visible(line).equals(line))
          && trace.stream()
              .skip(1)
              .allMatch(line -> line.startsWith("\t") || line.startsWith("Caused by: "))) {
        write(level, text, cause);
      } else {
        write(
            level,
            trace.stream()
                .map(Queued::visible)
                .collect(Collectors.joining("\n\t", text + "\n\t", "")),
            null);
      }
    }

    private static List<String> traceOf(@Nullable Throwable cause) {
      if (cause == null) {
        return List.of();
      }
      StringWriter trace = new StringWriter();
      cause.printStackTrace(new PrintWriter(trace));
      return List.of(trace.toString().split(System.lineSeparator(), 0));
    }

    private static String visible(String line) {
      String rest = line.replaceFirst("^\t+", "");
      return "\t".repeat(line.length() - rest.length()) + VisibleText.of(rest);
    }

    private void write(Level level, String text, @Nullable Throwable cause) {
      switch (level) {
        case ERROR -> target.error(text, cause);
        case WARN -> target.warn(text, cause);
        case INFO -> target.info(text, cause);
        case DEBUG -> target.debug(text, cause);
        case TRACE -> target.trace(text, cause);
      }
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    public boolean isTraceEnabled() {
      return target.isTraceEnabled();
    }

    @Override
    public boolean isDebugEnabled() {
      return target.isDebugEnabled();
    }

    @Override
    public boolean isInfoEnabled() {
      return target.isInfoEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return target.isWarnEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return target.isErrorEnabled();
    }
  }
}
