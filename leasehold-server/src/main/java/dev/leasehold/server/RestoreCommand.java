package dev.leasehold.server;

import java.io.IOException;
import java.nio.file.Path;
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
  @Mixin ConfigOption config;

  @Parameters(paramLabel = "BACKUP", description = "A file that backup wrote.")
  Path file;

  @Override
  public Integer call() throws IOException {
    try (ShardCalls shards = new ShardCalls(config.read())) {
      System.out.printf("Restored %d rows. Members may start.%n", shards.backups().restore(file));
    }
    return 0;
  }
}
