package dev.leasehold.lab.run;

import dev.leasehold.internal.inspect.SlowLog;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.server.Main;
import java.nio.file.Path;

/** Shows what a run's slow calls waited for, as an operator would find out. */
final class SlowCalls {
  private SlowCalls() {}

  /** Prints those of a span that has just ended. The members must still be up. */
  static void print(Path clusterFile, Span span) {
    long seconds = Math.min(span.seconds(), SlowLog.KEPT.toSeconds());
    System.out.println("\nWhat calls waited for, in about the last " + seconds + " s\n");
    Main.commandLine()
        .execute("slow-calls", "--config=" + clusterFile, "--last=" + seconds + "s", "--limit=5");
  }
}
