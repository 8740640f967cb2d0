package dev.leasehold.lab.process;

import java.io.IOException;
import java.io.PrintStream;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Leaves a process a tenth of its time, as a container's CPU limit does: it runs for 10 ms in every
 * 100. Signals do that with no privileges. One shell sends them all, since Java cannot.
 */
public final class Throttle {
  public static final int SECONDS = 40;

  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final long RUNNING_NANOS = PERIOD_NANOS / 10;

  private Throttle() {}

  /** Slows the processes with these ids for {@link #SECONDS}, and returns after that. */
  public static void slow(List<Long> ids) throws IOException, InterruptedException {
    String all = ids.stream().map(Object::toString).collect(Collectors.joining(" "));
    Process shell = new ProcessBuilder("sh").inheritIO().redirectInput(Redirect.PIPE).start();
    try (PrintStream orders =
        new PrintStream(shell.getOutputStream(), true, StandardCharsets.US_ASCII)) {
      orders.println("trap 'kill -CONT " + all + "' EXIT");
      long end = System.nanoTime() + TimeUnit.SECONDS.toNanos(SECONDS);
      while (System.nanoTime() < end) {
        orders.println("kill -STOP " + all);
        TimeUnit.NANOSECONDS.sleep(PERIOD_NANOS - RUNNING_NANOS);
        orders.println("kill -CONT " + all);
        TimeUnit.NANOSECONDS.sleep(RUNNING_NANOS);
      }
    }
    shell.waitFor();
  }
}
