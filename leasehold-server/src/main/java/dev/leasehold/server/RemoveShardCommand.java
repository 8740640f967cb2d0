package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@CommandLine.Command(
    name = "remove-shard",
    description =
        "Moves some shards' keys to the other shards while the store serves, and takes them out of the cluster file. It is safe to run again.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class RemoveShardCommand implements Callable<Integer> {
  private static final Pattern NAME = Pattern.compile("(?:shard[-.])?(\\d{1,9})");

  @Mixin ConfigOption config;
  @Spec CommandSpec command;

  @Parameters(
      paramLabel = "SHARD",
      arity = "1..*",
      split = ",",
      description = "A shard's number, or its name as status shows it.")
  List<String> shards;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = config.read();
    SortedMap<Integer, List<Address>> changes = new TreeMap<>();
    shards.forEach(name -> changes.put(number(cluster, name), List.of()));
    PrintWriter out = command.commandLine().getOut();
    try (ShapeChange change = new ShapeChange(cluster, Tier.SHARDS, out)) {
      RangeMap map = change.check().map();
      for (int shard : changes.keySet()) {
        if (!map.replicas(shard).isEmpty()
            && Collections.disjoint(map.replicas(shard), cluster.shards().get(shard))) {
          throw new IllegalArgumentException(
              "Shard %d is at %s, so %s is out of date"
                  .formatted(shard, map.replicas(shard), config.path));
        }
      }
      if (changes.keySet().stream().anyMatch(shard -> !cluster.shards().get(shard).isEmpty())) {
        // Finds out that the file is read-only before any key moves.
        cluster.overwrite(config.path);
      }
      change.make(changes);
    }
    ClusterFile after = config.read();
    List<Address> servers = new ArrayList<>();
    for (int shard : changes.keySet()) {
      servers.addAll(after.shards().get(shard));
      after = after.withShard(shard, List.of());
    }
    if (!servers.isEmpty()) {
      after.overwrite(config.path);
      out.printf("Stop the servers at %s, and delete their folders.%n", servers);
    }
    out.printf("Give the other servers %s before their next start.%n", config.path);
    out.flush();
    return 0;
  }

  private static int number(ClusterFile cluster, String name) {
    Matcher number = NAME.matcher(name.strip());
    if (!number.matches() || Integer.parseInt(number.group(1)) >= cluster.shards().size()) {
      throw new IllegalArgumentException(
          "'%s' is not one of the cluster file's shards: %s"
              .formatted(
                  name,
                  cluster.groups().stream()
                      .filter(group -> group.kind() == Group.Kind.SHARD)
                      .map(Group::name)
                      .toList()));
    }
    return Integer.parseInt(number.group(1));
  }
}
