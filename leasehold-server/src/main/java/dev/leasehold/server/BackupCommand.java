package dev.leasehold.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@CommandLine.Command(
    name = "backup",
    description = "Copies the bundled store, as it is at one moment, to a file while it serves.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class BackupCommand implements Callable<Integer> {
  @Mixin ConfigOption config;

  @Parameters(paramLabel = "BACKUP", description = "The file to create.")
  Path file;

  @Override
  public Integer call() throws IOException {
    try (ShardCalls shards = new ShardCalls(config.read())) {
      System.out.printf("Wrote %d rows to %s.%n", shards.backups().write(file), file);
    }
    return 0;
  }
}
