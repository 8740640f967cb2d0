package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.cluster.Server;
import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.process.Cut;
import dev.leasehold.server.config.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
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
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Inflicts a run's faults. When it returns, all of them have been undone. */
public final class Faults {
  private static final int CALM_MILLIS = 1500;
  private static final int HOMECOMING_SECONDS = 8;

  private final FaultOptions options;
  private final Fleet fleet;
  private final @Nullable Cluster cluster;
  private final Consumer<String> say;
  private final Agenda agenda;
  private final MemberFaults members;
  private final @Nullable Group chosenGroup;
  private final Lock harmingMembers = new ReentrantLock(true);
  private final Lock harmingServers = new ReentrantLock(true);
  private Future<Boolean> upgrade = CompletableFuture.completedFuture(true);
  private int victimCount;

  /**
   * Readies the faults.
   *
   * @param cluster null if the servers are not the lab's
   * @param say is told what happens
   */
  public Faults(
      FaultOptions options,
      Fleet fleet,
      @Nullable Cluster cluster,
      Owners owners,
      Consumer<String> say) {
    this.options = options;
    this.fleet = fleet;
    this.cluster = cluster;
    this.say = say;
    agenda = new Agenda(fleet);
    members = new MemberFaults(fleet, owners, agenda, say);
    chosenGroup = cluster == null || options.group == null ? null : cluster.group(options.group);
  }

  /**
   * Inflicts the faults in order, in a span of the traffic. {@code mixed} draws new ones until its
   * end.
   */
  public List<Span.Episode> inflict(int fromSecond, int untilSecond)
      throws IOException, InterruptedException, ExecutionException {
    Random random = new Random(State.tag(fleet.world().seed()));
    List<Span.Episode> episodes = new ArrayList<>();
    agenda.begin(fromSecond + options.steadySeconds(untilSecond - fromSecond));
    if (options.upgrades) {
      FutureTask<Boolean> task = new FutureTask<>(upgrade(random.nextLong()));
      upgrade = task;
      Thread thread = new Thread(task, "upgrade");
      thread.setDaemon(true);
      thread.start();
    }
    for (int i = 0; i < options.faults.size(); i++) {
      Fault fault = options.faults.get(i);
      victimCount = options.victims(i);
      int began = fleet.second() - fromSecond;
      if (fault == Fault.MIXED) {
        mix(untilSecond, random);
      } else if (fault == Fault.RESHARD) {
        upgrade.get();
        new Resharding(cluster(), harmingServers, say).inflict(false, random);
      } else if (fault != Fault.UPGRADE) {
        inflict(fault, false, random);
      }
      if (fault == Fault.UPGRADE || i == options.faults.size() - 1) {
        upgrade.get();
      }
      Thread.sleep(CALM_MILLIS);
      agenda.next(HOMECOMING_SECONDS);
      episodes.add(
          new Span.Episode(
              fault.toString(), began, fleet.second() - fromSecond, members.takeRecoveries()));
    }
    return episodes;
  }

  /** Replaces one process at a time, in a seeded order, and takes turns with the other faults. */
  private Callable<Boolean> upgrade(long seed) {
    List<Object> order = new ArrayList<>(cluster().servers());
    order.addAll(new TreeSet<>(members.everyone()));
    Collections.shuffle(order, new Random(seed));
    return () -> {
      for (Object process : order) {
        Lock turn = process instanceof Server ? harmingServers : harmingMembers;
        turn.lockInterruptibly();
        try {
          say.accept("upgrading " + (process instanceof Server ? "" : "member ") + process);
          if (process instanceof Server server) {
            server.upgrade();
            servers().awaitHealth();
          } else {
            fleet.upgrade((Integer) process);
            members.restartInTurn(List.of((Integer) process));
          }
        } finally {
          turn.unlock();
        }
      }
      say.accept("every process is upgraded");
      return true;
    };
  }

  /**
   * Harms members and servers side by side, since overlapping faults find what single ones miss.
   */
  private void mix(int lastSecond, Random random) throws InterruptedException, ExecutionException {
    ExecutorService threads = Executors.newFixedThreadPool(3);
    try {
      ExecutorCompletionService<Boolean> lanes = new ExecutorCompletionService<>(threads);
      var unused = lanes.submit(lane(lastSecond, random.nextLong(), Set.of(Fault.Target.MEMBERS)));
      Set<Fault.Target> others =
          EnumSet.of(Fault.Target.GROUP, Fault.Target.SERVERS, Fault.Target.EVERYTHING);
      if (!cluster().gateways().isEmpty()) {
        others.add(Fault.Target.GATEWAYS);
      }
      unused = lanes.submit(lane(lastSecond, random.nextLong(), others));
      unused = lanes.submit(resharding(lastSecond, random.nextLong()));
      for (int left = 3; left > 0; left--) {
        lanes.take().get();
      }
    } finally {
      threads.shutdownNow();
    }
  }

  /** Changes the shape again and again, once no process of an older release is left. */
  private Callable<Boolean> resharding(int lastSecond, long seed) {
    return () -> {
      Random random = new Random(seed);
      upgrade.get();
      while (cluster().runsOwnBuild() && fleet.second() < lastSecond) {
        new Resharding(cluster(), harmingServers, say).inflict(true, random);
        Thread.sleep(random.nextInt(2 * CALM_MILLIS));
      }
      return true;
    };
  }

  /** Deals faults from a shuffled deck, so that a long enough run has every one. */
  private Callable<Boolean> lane(int lastSecond, long seed, Set<Fault.Target> targets) {
    return () -> {
      Random random = new Random(seed);
      List<Fault> deck = new ArrayList<>();
      while (fleet.second() < lastSecond || !upgrade.isDone()) {
        if (deck.isEmpty()) {
          Stream.of(Fault.values()).filter(f -> targets.contains(f.target)).forEach(deck::add);
        }
        inflict(deck.remove(random.nextInt(deck.size())), true, random);
        Thread.sleep(random.nextInt(2 * CALM_MILLIS));
      }
      return true;
    };
  }

  private void inflict(Fault fault, boolean mixed, Random random)
      throws IOException, InterruptedException {
    List<Lock> turns =
        switch (fault.target) {
          case GROUP, GATEWAYS, SERVERS -> List.of(harmingServers);
          case EVERYTHING -> List.of(harmingServers, harmingMembers);
          default -> List.of(harmingMembers);
        };
    turns.forEach(Lock::lock);
    try {
      switch (fault.target) {
        case GROUP -> {
          for (Group group : groups(mixed, random)) {
            servers().inflict(fault, group, random);
          }
        }
        case GATEWAYS -> GatewayFaults.inflict(fault, cluster(), say);
        case SERVERS -> outage(fault, random);
        default -> harmMembers(fault, mixed, random);
      }
    } finally {
      turns.forEach(Lock::unlock);
    }
  }

  private List<Group> groups(boolean mixed, Random random) {
    List<Group> all = cluster().groups();
    if (chosenGroup != null && all.contains(chosenGroup)) {
      return List.of(chosenGroup);
    }
    return mixed
        ? List.of(all.get(random.nextInt(all.size())))
        : Stream.of(Group.Kind.LEASES, Group.Kind.SHARD)
            .flatMap(kind -> cluster().groups(kind).stream().limit(1))
            .toList();
  }

  private void outage(Fault fault, Random random) throws IOException, InterruptedException {
    if (fault == Fault.STORE_OUTAGE) {
      servers().storeOutage(random);
    } else {
      servers().outage(cluster().coordinators(), random);
    }
  }

  private void harmMembers(Fault fault, boolean mixed, Random random)
      throws IOException, InterruptedException {
    Set<Integer> victims = members.draw(victimCount);
    switch (fault) {
      case KILL_OWNER -> members.kill(victims);
      case KILL_HOST -> members.killHost();
      case PAUSE_OWNER -> members.pause(victims);
      case ROLLING_RESTART ->
          members.restartInTurn(List.copyOf(mixed ? victims : members.everyone()));
      case PARTITION_OWNER -> members.isolate(victims, Cut.ALL, "cutting off");
      case ONE_WAY_PARTITION -> {
        boolean out = random.nextBoolean();
        String how = "losing all messages " + (out ? "from" : "to");
        members.cutSome(victims, Cut.ALL.oneWay(out), how);
      }
      case PARTIAL_PARTITION -> partition(victims, random);
      case KILL_ALL -> killAll();
      case OVERLOAD -> Overload.inflict(fleet, say);
      default -> throw new IllegalArgumentException(fault + " is not a fault of members");
    }
  }

  private void partition(Set<Integer> victims, Random random) throws InterruptedException {
    Set<Integer> coordinators = cluster().ports(cluster().coordinators());
    Set<Integer> servers = cluster().ports(cluster().servers());
    Set<Integer> store = new HashSet<>(servers);
    store.removeAll(coordinators);
    switch (random.nextInt(4)) {
      case 0 -> members.cutSome(victims, Cut.from(coordinators), "cutting the coordinator from");
      case 1 -> members.cutSome(victims, Cut.from(store), "cutting the store from");
      case 2 -> members.cutSome(victims, Cut.fromAllBut(servers), "cutting other members from");
      default -> members.cutSome(victims, Cut.fromAllBut(store), "cutting all but the store from");
    }
  }

  private void killAll() throws IOException, InterruptedException {
    say.accept("killing every server and member at once");
    Set<Integer> everyone = members.everyone();
    fleet.doom(everyone);
    Server.kill(cluster().servers());
    fleet.kill(everyone);
    if (cluster().groups(Group.Kind.SHARD).isEmpty()) {
      cluster().crashPostgres(false);
    }
    for (Server server : cluster().servers()) {
      server.start();
    }
    servers().awaitHealth();
    fleet.restart(everyone);
    fleet.welcomeBack(everyone);
    say.accept("every member is back");
  }

  private ServerFaults servers() {
    return new ServerFaults(cluster(), say);
  }

  private Cluster cluster() {
    return Objects.requireNonNull(cluster, "The servers are not the lab's");
  }
}
