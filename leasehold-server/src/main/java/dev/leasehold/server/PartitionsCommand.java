package dev.leasehold.server;

import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@CommandLine.Command(
    name = "set-partitions",
    description =
        "Changes the number of the directory's partitions while the cluster serves. The coordinators start and delete them by themselves. It is safe to run again.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class PartitionsCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Spec CommandSpec command;

  @Parameters(paramLabel = "N", description = "How many partitions there are to be.")
  int count;

  @Override
  public Integer call() throws IOException {
    if (count < 1 || count > ClusterFile.MAX_DIRECTORIES) {
      throw new IllegalArgumentException(
          "The number of partitions must be from 1 to " + ClusterFile.MAX_DIRECTORIES);
    }
    ClusterFile cluster = config.read();
    try (ShapeChange change =
        new ShapeChange(cluster, Tier.PARTITIONS, command.commandLine().getOut())) {
      change.make(change.check().changesFor(count, cluster.layout()::listedPartition));
    }
    return 0;
  }
}
