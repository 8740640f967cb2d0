package dev.leasehold.server;

import dev.leasehold.internal.access.TokenTable;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@CommandLine.Command(
    name = "restore",
    description =
        "Loads a backup into a new cluster whose servers run and whose members have not started."
            + " It is safe to run again.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class RestoreCommand implements Callable<Integer> {
  private static final Duration BEGINNING = Duration.ofMinutes(1);

  @Mixin ConfigOption config;

  @Parameters(paramLabel = "BACKUP", description = "A file that backup wrote.")
  Path file;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = config.read();
    try (RegistryCalls registry = new RegistryCalls(cluster);
        ShardCalls shards = new ShardCalls(cluster)) {
      for (Group group : cluster.groups()) {
        if (group.kind() == Group.Kind.SHARD && group.index() < cluster.foundingShards()) {
          registry.awaitBegun(group, BEGINNING);
        }
      }
      long rows = shards.backups().restore(file);
      System.out.println(TokenTable.AFTER_REPAIR);
      System.out.printf("Restored %d rows. Members may start.%n", rows);
    }
    return 0;
  }
}
