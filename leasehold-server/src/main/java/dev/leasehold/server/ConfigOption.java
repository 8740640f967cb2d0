package dev.leasehold.server;

import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The cluster file, for the commands that read it. */
@SuppressWarnings("NullAway.Init") // picocli sets the option
public final class ConfigOption {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  Path path;

  public ClusterFile read() throws IOException {
    return ClusterFile.read(path);
  }
}
