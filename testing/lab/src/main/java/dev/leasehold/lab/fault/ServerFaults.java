package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.Server;
import dev.leasehold.lab.process.Cut;
import dev.leasehold.lab.process.Throttle;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Faults of servers. Each call ends only when every replica has caught up again, so two in a row
 * never damage a majority of a group's disks.
 */
final class ServerFaults {
  private static final long DOWN_MILLIS = 3000;

  /** Longer than a lease, so that whatever a frozen leader remembers has become wrong. */
  private static final long OUTAGE_MILLIS = 5000;

  /** Time enough for empty replicas to start and elect a leader, if nothing held them back. */
  private static final long HIDDEN_MILLIS = 10_000;

  private final Cluster cluster;
  private final Consumer<String> say;

  private final Random random;
  private final long outageMillis;

  ServerFaults(Cluster cluster, boolean mixed, Random random, Consumer<String> say) {
    this.random = random;
    outageMillis = mixed ? Fault.lengthMillis(random) : OUTAGE_MILLIS;
    this.cluster = cluster;
    this.say = say;
  }

  void inflict(Fault fault, Group group) throws IOException, InterruptedException {
    Server leader = cluster.leader(group);
    List<Server> followers = new ArrayList<>(cluster.servers(group));
    followers.remove(leader);
    Server follower = followers.get(random.nextInt(followers.size()));
    Server victim =
        switch (fault) {
          case KILL_LEADER, PAUSE_LEADER, PARTITION_LEADER, SLOW_LEADER -> leader;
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
      case PARTITION_LEADER, PARTITION_FOLLOWER -> partition(victim, group);
      case SLOW_LEADER -> Throttle.slow(List.of(victim.pid()));
      case DROP_PACKETS -> Network.cut(victim.pid(), outageMillis, random);
      case STOP_REPLICA -> {
        victim.stop();
        victim.start();
      }
      case WIPE_REPLICA -> wipe(victim, List.of(victim));
      case ROLLBACK_REPLICA -> rollBack(victim, List.of(victim));
      case CRASH_GROUP -> {
        if (random.nextBoolean()) {
          wipe(victim, cluster.servers(group));
        } else {
          rollBack(victim, cluster.servers(group));
        }
      }
      default -> throw new IllegalArgumentException(fault + " is not a fault of one replica");
    }
    awaitHealth();
  }

  /** Inflicts a fault of a whole group, or of PostgreSQL. */
  void outage(Fault fault, BiConsumer<Integer, Integer> beforeShard)
      throws IOException, InterruptedException {
    List<Group> shards = cluster.groups(Group.Kind.SHARD);
    if (fault == Fault.COORDINATOR_OUTAGE) {
      outage(cluster.coordinators());
    } else if (shards.isEmpty()) {
      harmPostgres();
    } else if (fault == Fault.HIDE_SHARD) {
      hide(shards.get(random.nextInt(shards.size())));
    } else {
      int shard = random.nextInt(shards.size());
      beforeShard.accept(shard, shards.size());
      outage(cluster.servers(shards.get(shard)));
    }
  }

  /** Kills or freezes all of some servers. */
  private void outage(List<Server> servers) throws IOException, InterruptedException {
    boolean freeze = random.nextBoolean();
    say.accept((freeze ? "pausing " : "killing ") + servers);
    if (freeze) {
      pause(servers);
    } else {
      restart(servers, outageMillis);
    }
    awaitHealth();
  }

  private void harmPostgres() throws IOException, InterruptedException {
    int lot = random.nextInt(3);
    say.accept(
        List.of(
                "crashing PostgreSQL",
                "promoting PostgreSQL's standby",
                "crashing PostgreSQL's standby")
            .get(lot));
    if (lot == 2) {
      cluster.crashStandby(outageMillis);
    } else {
      cluster.crashPostgres(lot == 1);
    }
  }

  /**
   * Starts all of a shard's replicas on empty folders, as if their volumes were not mounted, and
   * then gives them their own back. A key that reads as absent meanwhile shows in the record.
   */
  private void hide(Group shard) throws IOException, InterruptedException {
    say.accept("hiding every disk of " + shard.name());
    List<Server> servers = cluster.servers(shard);
    Server.kill(servers);
    for (Server server : servers) {
      Files.move(server.data(), saved(server));
      Files.createDirectory(server.data());
      server.start();
    }
    Thread.sleep(HIDDEN_MILLIS);
    if (cluster.serves(shard)) {
      throw new IOException(shard.name() + " had lost all of its disks, and began anew");
    }
    Server.kill(servers);
    for (Server server : servers) {
      restoreDisk(server);
    }
    start(servers);
    awaitHealth();
  }

  private void awaitHealth() throws IOException, InterruptedException {
    cluster.awaitHealth();
    say.accept("every replica is up to date");
  }

  private void restart(List<Server> servers, long downMillis)
      throws IOException, InterruptedException {
    Server.kill(servers);
    Thread.sleep(downMillis);
    start(servers);
  }

  static void start(List<Server> servers) throws IOException {
    for (Server server : servers) {
      server.start();
    }
  }

  private void pause(List<Server> servers) throws IOException, InterruptedException {
    Server.signal("STOP", servers);
    Thread.sleep(outageMillis);
    Server.signal("CONT", servers);
  }

  /** Cuts a replica off from everyone, from the other replicas or from one, perhaps one way. */
  private void partition(Server victim, Group group) throws IOException, InterruptedException {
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
    Thread.sleep(outageMillis);
    victim.cut(Cut.NONE);
  }

  private static void wipe(Server victim, List<Server> killed) throws IOException {
    Server.kill(killed);
    Folders.delete(victim.data());
    start(killed);
  }

  /** Saves a replica's disk, lets it acknowledge more, and then gives it the old disk back. */
  private void rollBack(Server victim, List<Server> killed)
      throws IOException, InterruptedException {
    Server.kill(List.of(victim));
    Folders.copy(victim.data(), saved(victim));
    victim.start();
    cluster.awaitHealth();
    Thread.sleep(DOWN_MILLIS);
    say.accept(victim + " gets its old disk back");
    Server.kill(killed);
    restoreDisk(victim);
    start(killed);
  }

  private static Path saved(Server server) {
    return server.data().resolveSibling(server + ".saved");
  }

  private static void restoreDisk(Server server) throws IOException {
    Folders.delete(server.data());
    Files.move(saved(server), server.data());
  }
}
