package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.Server;
import dev.leasehold.lab.process.Cut;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/**
 * Faults of servers. Each call ends only when every replica has caught up again, so two in a row
 * never damage a majority of a group's disks.
 */
final class ServerFaults {
  private static final long DOWN_MILLIS = 3000;

  /** Longer than a lease, so that whatever a frozen leader remembers has become wrong. */
  private static final long OUTAGE_MILLIS = 5000;

  private final Cluster cluster;
  private final Consumer<String> say;

  ServerFaults(Cluster cluster, Consumer<String> say) {
    this.cluster = cluster;
    this.say = say;
  }

  void inflict(Fault fault, Group group, Random random) throws IOException, InterruptedException {
    Server leader = cluster.leader(group);
    List<Server> followers = new ArrayList<>(cluster.servers(group));
    followers.remove(leader);
    Server follower = followers.get(random.nextInt(followers.size()));
    Server victim =
        switch (fault) {
          case KILL_LEADER, PAUSE_LEADER, PARTITION_LEADER -> leader;
          case KILL_FOLLOWER, PAUSE_FOLLOWER, PARTITION_FOLLOWER -> follower;
          default -> random.nextBoolean() ? leader : follower;
        };
    say.accept(
        "%s: %s, which %s %s"
            .formatted(
                fault, victim, victim.equals(leader) ? "leads" : "follows in", group.name()));
    switch (fault) {
      case KILL_LEADER, KILL_FOLLOWER -> restart(List.of(victim), DOWN_MILLIS);
      case PAUSE_LEADER, PAUSE_FOLLOWER -> pause(List.of(victim));
      case PARTITION_LEADER, PARTITION_FOLLOWER -> partition(victim, group, random);
      case WIPE_REPLICA -> wipe(victim);
      case ROLLBACK_REPLICA -> rollBack(victim);
      default -> throw new IllegalArgumentException(fault + " is not a fault of one replica");
    }
    awaitHealth();
  }

  /** Kills or freezes all of some servers for longer than a lease. */
  void outage(List<Server> servers, Random random) throws IOException, InterruptedException {
    boolean freeze = random.nextBoolean();
    say.accept((freeze ? "pausing " : "killing ") + servers);
    if (freeze) {
      pause(servers);
    } else {
      restart(servers, OUTAGE_MILLIS);
    }
    awaitHealth();
  }

  void storeOutage(Random random) throws IOException, InterruptedException {
    List<Group> shards = cluster.groups(Group.Kind.SHARD);
    if (shards.isEmpty()) {
      boolean promote = random.nextBoolean();
      say.accept(promote ? "promoting PostgreSQL's standby" : "crashing PostgreSQL");
      cluster.crashPostgres(promote);
    } else {
      outage(cluster.servers(shards.get(random.nextInt(shards.size()))), random);
    }
  }

  void awaitHealth() throws IOException, InterruptedException {
    cluster.awaitHealth();
    say.accept("every replica is up to date");
  }

  private static void restart(List<Server> servers, long downMillis)
      throws IOException, InterruptedException {
    Server.kill(servers);
    Thread.sleep(downMillis);
    for (Server server : servers) {
      server.start();
    }
  }

  private static void pause(List<Server> servers) throws IOException, InterruptedException {
    Server.signal("STOP", servers);
    Thread.sleep(OUTAGE_MILLIS);
    Server.signal("CONT", servers);
  }

  /** Cuts a replica off from everyone, from the other replicas or from one, perhaps one way. */
  private void partition(Server victim, Group group, Random random)
      throws IOException, InterruptedException {
    List<Server> others = new ArrayList<>(cluster.servers(group));
    others.remove(victim);
    List<Server> peers = others.subList(0, random.nextInt(others.size() + 1));
    Cut cut = peers.isEmpty() ? Cut.ALL : Cut.from(cluster.ports(peers));
    int ways = random.nextInt(4);
    say.accept(
        "%s loses messages %s %s"
            .formatted(
                victim,
                ways == 0 ? "to" : ways == 1 ? "from" : "to and from",
                peers.isEmpty() ? "everyone" : peers));
    victim.cut(ways < 2 ? cut.oneWay(ways == 0) : cut);
    Thread.sleep(OUTAGE_MILLIS);
    victim.cut(Cut.NONE);
  }

  private static void wipe(Server victim) throws IOException {
    Server.kill(List.of(victim));
    Folders.delete(victim.data());
    victim.start();
  }

  /** Saves a replica's disk, lets it acknowledge more, and then gives it the old disk back. */
  private void rollBack(Server victim) throws IOException, InterruptedException {
    Path saved = victim.data().resolveSibling(victim + ".saved");
    Server.kill(List.of(victim));
    Folders.copy(victim.data(), saved);
    victim.start();
    cluster.awaitHealth();
    Thread.sleep(DOWN_MILLIS);
    say.accept(victim + " gets its old disk back");
    Server.kill(List.of(victim));
    Folders.delete(victim.data());
    Files.move(saved, victim.data());
    victim.start();
  }
}
