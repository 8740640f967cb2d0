package dev.leasehold.lab.run;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.cluster.Access;
import dev.leasehold.lab.floor.FloorProvider;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.peers.Peers;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How a host's members reach servers that the lab did not start. */
final class HostOptions {
  private static final String PEER = "postgres";

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "The cluster file. Without one, the load goes to PostgreSQL alone.")
  @Nullable Path config;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description =
          "The name or address by which the other hosts know this one. Default: 127.0.0.1.")
  String listen = "127.0.0.1";

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "Member N listens on this port plus N, as a firewall may need. Default: any.")
  int firstPort;

  @Option(
      names = "--postgres",
      paramLabel = "URL",
      description = "The database's JDBC URL, if members connect to it themselves.")
  @Nullable String postgres;

  @Option(
      names = "--among",
      split = ",",
      paramLabel = "HOST:PORT",
      description =
          "Every host that runs members, in order. 'lab merge' then splits the check among them, and"
              + " sends records there unencrypted. The floor's members take the next ports.")
  List<Address> among = List.of();

  @Option(
      names = "--floor",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Measures the floor, with these leaders from 'lab floor'.")
  List<Address> floorLeaders = List.of();

  boolean isFloor() {
    return !floorLeaders.isEmpty();
  }

  void requireAddressesOf(int hosts) {
    if (among.size() != hosts) {
      throw new IllegalArgumentException("--among must list each of the " + hosts + " hosts");
    }
  }

  /** Returns the name of what is measured, as {@code --backend} has it. */
  String backend() {
    if (isFloor()) {
      return "floor";
    }
    return config == null ? PEER : LocalOptions.LEASEHOLD;
  }

  Connector connector(World world, Function<Access, Connector> toLeasehold) throws IOException {
    if (isFloor()) {
      if (config != null || postgres != null) {
        throw new IllegalArgumentException("--floor takes neither --config nor --postgres");
      }
      return new PeerConnector(
          backend(), FloorProvider.onHosts(floorLeaders, among, world.members()));
    }
    if (config == null) {
      if (postgres == null) {
        throw new IllegalArgumentException("Give --config, or --postgres for PostgreSQL alone");
      }
      return new PeerConnector(PEER, Peers.preparePostgres(postgres));
    }
    return toLeasehold.apply(access());
  }

  /** Returns how to reach the cluster, which only history needs besides the members. */
  Access access() throws IOException {
    if (config == null) {
      throw new IllegalArgumentException("--history needs --config");
    }
    ClusterFile file = ClusterFile.read(config);
    if ((file.shards().isEmpty() && file.gateways().isEmpty()) == (postgres == null)) {
      throw new IllegalArgumentException(
          "Give --postgres if, and only if, the cluster has neither shards nor gateways");
    }
    return Access.of(file, listen, firstPort, postgres);
  }
}
