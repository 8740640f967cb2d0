package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

@CommandLine.Command(name = "init", description = "Writes the file that describes a new cluster.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The file to write.")
  Path config;

  @Option(
      names = "--coordinators",
      required = true,
      paramLabel = "HOST:PORT,...",
      description = "The coordinator's 3 or 5 processes, or 1 for a trial.")
  String coordinators;

  @Option(
      names = "--shard",
      paramLabel = "HOST:PORT,...",
      description = "One store shard's processes. Repeat it for each shard.")
  List<String> shards = new ArrayList<>();

  @Option(
      names = "--directories",
      paramLabel = "N",
      description = "Directory partitions, on the ports after each coordinator's. Default: 1.")
  int directories = 1;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster =
        ClusterFile.create(
            Address.parseList(coordinators),
            directories,
            shards.stream().map(Address::parseList).toList());
    cluster.write(config);
    System.out.println("Wrote " + config + " for the new cluster " + cluster.clusterId());
    return 0;
  }
}
