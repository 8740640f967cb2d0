package dev.leasehold.server.monitor;

import dev.leasehold.internal.log.LogQueue;
import dev.leasehold.internal.log.Logs;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.Charset;

/**
 * A server's standard error, behind a {@link LogQueue}. JRaft, the database's driver and the JDK
 * all write there, some with their locks held, so it is the stream that must not block.
 */
public final class StandardError extends OutputStream {
  private static final PrintStream REAL = System.err;
  private static final LogQueue QUEUE =
      new LogQueue(
          lines -> REAL.println(lines + " lines were dropped, since the log did not keep up"));

  private final ByteArrayOutputStream line = new ByteArrayOutputStream();

  private StandardError() {}

  /** Puts it in place of {@link System#err}, for the rest of the process's life. */
  public static void install() {
    System.setErr(new PrintStream(new StandardError(), false, Charset.defaultCharset()));
    Runtime.getRuntime().addShutdownHook(new Thread(StandardError::drain, "drain-log"));
  }

  /** Gives the waiting lines a moment, before the process ends. */
  public static void drain() {
    Logs.flush();
    QUEUE.flush();
  }

  static long droppedLines() {
    return Logs.dropped() + QUEUE.dropped();
  }

  @Override
  public synchronized void write(int next) {
    line.write(next);
    if (next == '\n') {
      byte[] whole = line.toByteArray();
      line.reset();
      QUEUE.add(whole.length, () -> REAL.writeBytes(whole));
    }
  }
}
