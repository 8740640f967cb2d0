package dev.leasehold.lab.micro;

import java.util.concurrent.Callable;
import org.openjdk.jmh.profile.GCProfiler;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import picocli.CommandLine;

/** Runs {@link ReadBenchmark}. */
@CommandLine.Command(name = "read", description = "Times a read at the owner with JMH.")
public final class ReadCommand implements Callable<Integer> {
  @CommandLine.Option(names = "--threads", description = "How many threads read. Default: 1.")
  int threads = 1;

  @Override
  public Integer call() throws RunnerException {
    new Runner(
            new OptionsBuilder()
                .include(ReadBenchmark.class.getName())
                .threads(threads)
                .addProfiler(GCProfiler.class)
                .build())
        .run();
    return 0;
  }
}
