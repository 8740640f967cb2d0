package dev.leasehold.lab.run;

import dev.leasehold.lab.process.Activity;
import dev.leasehold.lab.process.Sampler;
import dev.leasehold.lab.process.Threads;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lab watch}. */
@CommandLine.Command(
    name = "watch",
    description =
        "Records what a servers' machine does during 'lab host', so that 'lab merge' can show it too.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class WatchCommand implements Callable<Integer> {
  private static final String PREFIX = "watch-";

  @Parameters(paramLabel = "PID", arity = "1..*", description = "The servers' processes.")
  List<Long> pids;

  @Option(
      names = "--kind",
      required = true,
      paramLabel = "NAME",
      description = "What they are, such as store or coordinator.")
  String kind;

  @Option(names = "--seconds", required = true, paramLabel = "N")
  int seconds;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "Gets one new file, which belongs in the folder of 'lab merge'.")
  Path out;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Sampler sampler =
        new Sampler(() -> pids.stream().map(pid -> new Threads.Owner(kind, kind, pid)).toList());
    sampler.keepLooking();
    TimeUnit.SECONDS.sleep(seconds);
    Json.write(out.resolve(PREFIX + UUID.randomUUID() + ".json"), sampler.finish(kind));
    return 0;
  }

  /** Reads what this command has left in a folder. */
  static List<Activity> readAll(Path folder) throws IOException {
    List<Activity> machines = new ArrayList<>();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*.json")) {
      for (Path file : files) {
        machines.add(Json.read(file, Activity.class));
      }
    }
    return machines;
  }
}
