package dev.leasehold.server;

import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The cluster file, for the commands that read it. */
@SuppressWarnings("NullAway.Init") // picocli sets the option, or read does
public final class ConfigOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:LEASEHOLD_CONFIG}",
      description = "The cluster file. Default: LEASEHOLD_CONFIG, or else that of 'cluster up'.")
  Path path;

  /** Finds the file, which {@link #path} then names, and reads it. */
  public ClusterFile read() throws IOException {
    if (path == null || path.toString().isEmpty()) {
      path = trialCluster();
    }
    return ClusterFile.read(path);
  }

  private static Path trialCluster() {
    Path file =
        Path.of(
            System.getProperty("leasehold.home", ".leasehold"),
            "cluster",
            "data",
            "cluster.properties");
    if (!Files.exists(file)) {
      throw new IllegalArgumentException(
          "Which cluster? Name its file with --config or LEASEHOLD_CONFIG, or start one with './leasehold cluster up'");
    }
    return file;
  }
}
