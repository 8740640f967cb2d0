package dev.leasehold.audit.cluster;

import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Ports;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The coordinator and the shards, three replicas each, run by the documented commands. */
final class Servers {
  private static final int REPLICAS = 3;

  private final List<List<Replica>> groups = new ArrayList<>();
  private final List<Replica> gateways = new ArrayList<>();
  private final int[] ports;

  /** It has gateways if it is given their database. */
  Servers(Run run, int shards, @Nullable String gatewayDatabase) {
    ports = IntStream.generate(Ports::reserve).limit((shards + 2L) * REPLICAS).toArray();
    List<String> init = command("init", run, "--directories=2", "--coordinators", coordinators());
    for (int group = 1; group <= shards; group++) {
      init.add("--shard=" + String.join(",", addresses(group)));
    }
    List<String> gatewayAddresses = gatewayDatabase == null ? List.of() : addresses(shards + 1);
    if (gatewayDatabase != null) {
      init.add("--gateways=" + String.join(",", gatewayAddresses));
    }
    Commands.run(init);
    for (String address : gatewayAddresses) {
      gateways.add(
          new Replica("gateway." + gateways.size(), address, run, "--postgres=" + gatewayDatabase));
    }
    for (int group = 0; group <= shards; group++) {
      String name = group == 0 ? "coordinator" : "shard-" + (group - 1);
      List<String> addresses = addresses(group);
      groups.add(
          IntStream.range(0, REPLICAS)
              .mapToObj(i -> new Replica(name + "." + i, addresses.get(i), run))
              .toList());
    }
    restore();
  }

  static List<String> command(String name, Run run, String... options) {
    Path launcher = Path.of(System.getProperty("leasehold.home")).resolveSibling("leasehold");
    Path config = run.folder().resolve("cluster.properties");
    List<String> command = new ArrayList<>(List.of("" + launcher, name, "--config=" + config));
    command.addAll(List.of(options));
    return command;
  }

  String coordinators() {
    return String.join(",", addresses(0));
  }

  List<List<Replica>> groups() {
    return groups;
  }

  List<List<Replica>> shards() {
    return groups.subList(1, groups.size());
  }

  List<Replica> all() {
    return Stream.concat(groups.stream().flatMap(List::stream), gateways.stream()).toList();
  }

  List<Replica> gateways() {
    return gateways;
  }

  /** Starts those that have ended, and waits until all have caught up. */
  void restore() {
    all().forEach(Replica::startIfEnded);
    for (Replica replica : all()) {
      if (!replica.child().awaitReady()) {
        throw new IllegalStateException(replica + " did not start");
      }
    }
  }

  static void kill(List<Replica> victims) {
    victims.forEach(victim -> victim.child().kill());
    victims.forEach(victim -> victim.child().awaitEnd());
  }

  private List<String> addresses(int group) {
    return IntStream.range(0, REPLICAS)
        .mapToObj(i -> "127.0.0.1:" + ports[group * REPLICAS + i])
        .toList();
  }
}
