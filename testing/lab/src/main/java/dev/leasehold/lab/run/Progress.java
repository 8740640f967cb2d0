package dev.leasehold.lab.run;

import java.util.Locale;
import java.util.function.Consumer;

/** Prints what a command is doing, each line with the time since it started. */
final class Progress implements Consumer<String> {
  private final long startNanos = System.nanoTime();

  @Override
  public void accept(String line) {
    System.out.printf(Locale.ROOT, "%6.1f s  %s%n", (System.nanoTime() - startNanos) / 1e9, line);
  }
}
