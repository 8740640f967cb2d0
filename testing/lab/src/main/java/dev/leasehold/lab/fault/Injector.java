package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.Server;
import dev.leasehold.server.config.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inflicts faults on a cluster and its members: one, or many side by side. Each is undone. */
public final class Injector {
  static final int CALM_MILLIS = 1500;

  private final @Nullable Cluster cluster;
  private final Members members;
  private final @Nullable Group chosenGroup;
  private final Consumer<String> say;

  // Whoever takes several takes them in this order.
  private final Lock reshaping = new ReentrantLock(true);
  private final Lock harmingServers = new ReentrantLock(true);
  private final Lock harmingMembers = new ReentrantLock(true);

  private Future<Boolean> upgrade = CompletableFuture.completedFuture(true);

  /**
   * Readies the faults.
   *
   * @param cluster null if the servers are not the lab's
   * @param group the name of the replica group to harm, or null for any
   * @param say is told what happens
   */
  public Injector(
      @Nullable Cluster cluster, Members members, @Nullable String group, Consumer<String> say) {
    this.cluster = cluster;
    this.members = members;
    this.say = say;
    chosenGroup = cluster == null || group == null ? null : cluster.group(group);
  }

  /** Starts to bring every process to this build. Other faults wait for that. */
  public void startUpgrade(long seed) {
    FutureTask<Boolean> task = new FutureTask<>(() -> upgrade(new Random(seed)));
    upgrade = task;
    Thread thread = new Thread(task, "upgrade");
    thread.setDaemon(true);
    thread.start();
  }

  void awaitUpgrade() throws InterruptedException, ExecutionException {
    upgrade.get();
  }

  private boolean upgrade(Random random) throws IOException, InterruptedException {
    Thread.sleep(CALM_MILLIS + random.nextInt(CALM_MILLIS));
    if (cluster().build().isEarlierRelease()) {
      stopAndStart(random.nextBoolean());
    } else {
      roll(random);
    }
    say.accept("every process is upgraded");
    return true;
  }

  /** Restarts one process at a time, in the order of docs/upgrading.md. */
  private void roll(Random random) throws IOException, InterruptedException {
    cluster().build().upgrade();
    Set<Server> servers = new LinkedHashSet<>(cluster().coordinators());
    servers.addAll(cluster().servers());
    for (Server server : servers) {
      say.accept("upgrading " + server);
      server.stop();
      server.start();
      cluster().awaitHealth();
    }
    members.inflict(Fault.ROLLING_RESTART, false, random);
  }

  /** After a crash, the folders hold unfinished transactions. */
  private void stopAndStart(boolean crashes) throws IOException, InterruptedException {
    say.accept((crashes ? "killing" : "stopping") + " the earlier release");
    members.killAll(
        () -> {
          cluster().build().upgrade();
          if (crashes) {
            Server.kill(cluster().servers());
          }
        },
        () -> {
          if (!crashes) {
            Server.stop(cluster().servers());
          }
          for (Server server : cluster().servers()) {
            server.start();
          }
          cluster().findGroups();
          say.accept("every server is upgraded");
        });
  }

  /**
   * Harms members and servers side by side, since overlapping faults find what single ones miss. It
   * draws from these faults while it may go on.
   */
  public void mix(Set<Fault> faults, BooleanSupplier goOn, Random random)
      throws InterruptedException, ExecutionException {
    awaitUpgrade();
    ExecutorService threads = Executors.newFixedThreadPool(3);
    try {
      ExecutorCompletionService<Boolean> lanes = new ExecutorCompletionService<>(threads);
      List<Fault> ofMembers =
          faults.stream().filter(f -> f.target == Fault.Target.MEMBERS).toList();
      List<Fault> others = new ArrayList<>(faults);
      others.removeAll(ofMembers);
      others.removeIf(f -> f.target == Fault.Target.GATEWAYS && cluster().gateways().isEmpty());
      var unused = lanes.submit(lane(goOn, random.nextLong(), ofMembers));
      unused = lanes.submit(lane(goOn, random.nextLong(), others));
      unused = lanes.submit(resharding(goOn, random.nextLong()));
      for (int left = 3; left > 0; left--) {
        lanes.take().get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  /** Changes the shape again and again. */
  private Callable<Boolean> resharding(BooleanSupplier goOn, long seed) {
    return () -> {
      Random random = new Random(seed);
      while (cluster().build().isOwn() && goOn.getAsBoolean()) {
        inflict(Fault.RESHARD, true, random);
        Thread.sleep(random.nextInt(2 * CALM_MILLIS));
      }
      return true;
    };
  }

  /** Deals faults from a shuffled deck, so that a long enough run has every one. */
  private Callable<Boolean> lane(BooleanSupplier goOn, long seed, List<Fault> faults) {
    return () -> {
      Random random = new Random(seed);
      List<Fault> deck = new ArrayList<>();
      while (goOn.getAsBoolean()) {
        if (deck.isEmpty()) {
          deck.addAll(faults);
        }
        inflict(deck.remove(random.nextInt(deck.size())), true, random);
        Thread.sleep(random.nextInt(2 * CALM_MILLIS));
      }
      return true;
    };
  }

  /**
   * Inflicts one fault, once no other is harming the same processes.
   *
   * @param mixed whether it is one of many, and so small, and of any length
   */
  public void inflict(Fault fault, boolean mixed, Random random)
      throws IOException, InterruptedException {
    List<Lock> turns =
        switch (fault.target) {
          case GROUP, GATEWAYS, SERVERS -> List.of(harmingServers);
          case SHAPE -> List.of(reshaping);
          case DISKS -> List.of(reshaping, harmingServers);
          case EVERYTHING -> List.of(harmingServers, harmingMembers);
          case ALONE -> List.of(reshaping, harmingServers, harmingMembers);
          default -> List.of(harmingMembers);
        };
    turns.forEach(Lock::lock);
    try {
      switch (fault.target) {
        case GROUP -> {
          for (Group group : groups(fault, mixed, random)) {
            servers(mixed, random).inflict(fault, group);
          }
        }
        case GATEWAYS -> GatewayFaults.inflict(fault, cluster(), say);
        case SERVERS, DISKS ->
            servers(mixed, random)
                .outage(fault, mixed ? (shard, shards) -> {} : members::expectOutageOf);
        case SHAPE -> new Resharding(cluster(), harmingServers, say).inflict(mixed, random);
        default -> {
          if (fault == Fault.KILL_ALL && cluster != null) {
            killAll();
          } else {
            members.inflict(fault, mixed, random);
          }
        }
      }
    } finally {
      turns.forEach(Lock::unlock);
    }
  }

  private List<Group> groups(Fault fault, boolean mixed, Random random) {
    List<Group> all = cluster().groups();
    if (chosenGroup != null && all.contains(chosenGroup)) {
      return List.of(chosenGroup);
    }
    if (fault == Fault.SLOW_LEADER && !cluster().groups(Group.Kind.SHARD).isEmpty()) {
      return cluster().groups(Group.Kind.SHARD).subList(0, 1);
    }
    return mixed
        ? List.of(all.get(random.nextInt(all.size())))
        : Stream.of(Group.Kind.LEASES, Group.Kind.SHARD)
            .flatMap(kind -> cluster().groups(kind).stream().limit(1))
            .toList();
  }

  private void killAll() throws IOException, InterruptedException {
    say.accept("killing every server and member at once");
    members.killAll(
        () -> Server.kill(cluster().servers()),
        () -> {
          if (cluster().groups(Group.Kind.SHARD).isEmpty()) {
            cluster().crashPostgres(false);
          }
          for (Server server : cluster().servers()) {
            server.start();
          }
          cluster().awaitHealth();
          say.accept("every server is back");
        });
  }

  private ServerFaults servers(boolean mixed, Random random) {
    return new ServerFaults(cluster(), mixed, random, say);
  }

  private Cluster cluster() {
    return Objects.requireNonNull(cluster, "The servers are not the lab's");
  }
}
