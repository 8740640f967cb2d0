package dev.leasehold.lab.micro;

import java.util.concurrent.Callable;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import picocli.CommandLine;

/** Runs {@link CodecBenchmark}. */
@CommandLine.Command(name = "codec", description = "Times the JSON codec and its checks with JMH.")
public final class CodecCommand implements Callable<Integer> {
  @Override
  public Integer call() throws RunnerException {
    new Runner(new OptionsBuilder().include(CodecBenchmark.class.getName()).build()).run();
    return 0;
  }
}
