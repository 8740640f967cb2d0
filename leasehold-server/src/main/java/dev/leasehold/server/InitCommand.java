package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.config.Survival;
import dev.leasehold.server.config.Zones;
import dev.leasehold.server.process.TicketFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
      description = "The coordinator's 3, 5 or 6 processes, or 1 for a trial.")
  String coordinators;

  @Option(
      names = "--shard",
      paramLabel = "HOST:PORT,...",
      description = "One store shard's processes. Repeat it for each shard.")
  List<String> shards = new ArrayList<>();

  @Option(
      names = "--gateways",
      paramLabel = "HOST:PORT,...",
      description = "In place of shards: the servers through which members reach PostgreSQL.")
  @Nullable String gateways;

  @Option(
      names = "--directories",
      paramLabel = "N",
      description = "Directory partitions to begin with. Default: 1.")
  int directories = 1;

  @Option(
      names = "--plaintext",
      description = "Allows other machines to connect, with no protection at all.")
  boolean plaintext;

  @CommandLine.Mixin ZoneOption zones;

  @CommandLine.ArgGroup(exclusive = false)
  @Nullable Tls tls;

  /** Where each server keeps its files for mutual TLS. */
  static final class Tls {
    @Option(
        names = "--tls-cert",
        required = true,
        paramLabel = "PEM",
        description = "A server's certificate.")
    Path certificate;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "PEM",
        description = "Its private key.")
    Path key;

    @Option(
        names = "--tls-ca",
        required = true,
        paramLabel = "PEM",
        description = "The authority to trust.")
    Path authority;
  }

  @Override
  public Integer call() throws IOException {
    if (shards.stream().map(Address::parseList).anyMatch(List::isEmpty)) {
      throw new IllegalArgumentException("--shard has 0 replicas; " + ClusterFile.SIZE_ADVICE);
    }
    ClusterFile cluster =
        ClusterFile.create(
                Address.parseList(coordinators),
                directories,
                shards.stream().map(Address::parseList).toList())
            .withZones(zones.addedTo(Zones.NONE))
            .withProtection(protection())
            .withGateways(gateways == null ? List.of() : Address.parseList(gateways));
    cluster.write(config);
    System.out.println("Wrote " + config + " for the new cluster " + cluster.clusterId());
    Survival.of(cluster).forEach(survival -> System.out.println(survival.sentence()));
    TicketFile ticket = new TicketFile(config, cluster);
    ticket.issue();
    System.out.println(ticket.instructions());
    return 0;
  }

  private Protection protection() {
    if (tls == null) {
      return plaintext ? Protection.PLAINTEXT : Protection.LOOPBACK;
    }
    if (plaintext) {
      throw new IllegalArgumentException("Give the TLS files or --plaintext, not both");
    }
    return Protection.tls(
        tls.certificate.toAbsolutePath(), tls.key.toAbsolutePath(), tls.authority.toAbsolutePath());
  }
}
