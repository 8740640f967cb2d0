package dev.leasehold.lab.run;

import dev.leasehold.lab.cluster.Access;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a host's members reach servers that the lab did not start. */
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class HostOptions {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The cluster file.")
  Path config;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description =
          "The name or address by which the other hosts know this one. Default: 127.0.0.1.")
  String listen = "127.0.0.1";

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description = "The store's JDBC URL, if the cluster has no shards.")
  @Nullable String postgres;

  Access access() throws IOException {
    ClusterFile file = ClusterFile.read(config);
    if (file.shards().isEmpty() == (postgres == null)) {
      throw new IllegalArgumentException(
          "Give --postgres if, and only if, the cluster has no shards");
    }
    return Access.of(file, listen, postgres);
  }
}
