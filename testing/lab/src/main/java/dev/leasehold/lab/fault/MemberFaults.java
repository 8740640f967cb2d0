package dev.leasehold.lab.fault;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.fleet.Host;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Phase;
import dev.leasehold.lab.measure.Span;
import dev.leasehold.lab.member.Visit;
import dev.leasehold.lab.process.Cut;
import dev.leasehold.lab.process.Sampler;
import dev.leasehold.lab.process.Zones;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Faults of members. Each call harms some, waits for the others to recover, and undoes the harm.
 */
final class MemberFaults implements Members {
  /** How long players take to notice that their member has failed. */
  private static final long NOTICE_MILLIS = 200;

  /** Twice the lease. */
  private static final long FAILURE_MILLIS = 6000;

  /** A member that still renews loses its keys by recall, which takes longer than a lease. */
  private static final long PARTIAL_FAILURE_MILLIS = 8000;

  /** How long a member that has woken calls on alone, before its players come back. */
  private static final long WAKING_MILLIS = 1500;

  private static final int ROLLING_STEPS = 16;

  /** What the agenda allows for finding the victims' keys, for a failure, and for a restart. */
  private static final int AIMING_SECONDS = 2;

  private static final int FAILURE_SECONDS = 10;
  private static final int RESTART_SECONDS = 7;

  /** The same for killing everything: the notice, the time down, and the whole fleet's start. */
  private static final int ANNOUNCED_SECONDS = 10;

  private static final int DOWN_SECONDS = 3;
  private static final int COLD_START_SECONDS = 45;

  /** The same for a zone of hosts: finding its keys, the time away, and its members' start. */
  static final int ZONE_AIMING_SECONDS = 5;

  private static final int ZONE_AWAY_SECONDS = 30;
  private static final int ZONE_START_SECONDS = 25;

  private final Fleet fleet;
  private final @Nullable Cluster cluster;
  private final World world;
  private final Owners owners;
  private final Agenda agenda;
  private final List<Integer> deck;
  private final Consumer<String> say;
  private final List<Span.Recovery> recoveries = new CopyOnWriteArrayList<>();

  private int victimCount = 1;
  private int reconnectingPercent = 100;

  /** Something done to some members. */
  interface Harm {
    void inflict() throws IOException;
  }

  /**
   * The keys that some members have.
   *
   * @param asked those whose players will reconnect
   * @param shares those that each survivor on this host will be asked for
   * @param claims how often the asked keys had been claimed
   */
  @SuppressWarnings("ArrayRecordComponent")
  private record Loss(int keys, int[] asked, Map<Integer, int[]> shares, long claims) {}

  MemberFaults(
      Fleet fleet, @Nullable Cluster cluster, Owners owners, Agenda agenda, Consumer<String> say) {
    this.agenda = agenda;
    this.cluster = cluster;
    this.fleet = fleet;
    this.world = fleet.world();
    this.owners = owners;
    this.say = say;
    deck = new ArrayList<>(new TreeSet<>(everyone()));
    Collections.shuffle(deck, new Random(State.tag(world.seed())));
  }

  void reconnectOnly(int percent) {
    reconnectingPercent = percent;
  }

  void hitAtOnce(int victims) {
    victimCount = victims;
  }

  @Override
  public int count() {
    return world.members();
  }

  @Override
  public void expectOutageOf(int shard, int shards) {
    RangeMap map = RangeMap.founding(Collections.nCopies(shards, List.of(new Address("any", 1))));
    for (int key = 0; key < fleet.world().keys(); key++) {
      owners.setOrphaned(key, map.groupOf(new Key("lab", Integer.toString(key))) == shard);
    }
  }

  @Override
  public void inflict(Fault fault, boolean mixed, Random random)
      throws IOException, InterruptedException {
    Set<Integer> victims = draw(victimCount);
    switch (fault) {
      case KILL_OWNER -> kill(victims);
      case KILL_HOST -> killHost();
      case KILL_ALL -> killAllAsAnnounced();
      case PAUSE_OWNER -> pause(victims);
      case SLOW_OWNER -> slowHottestOwner();
      case ROLLING_RESTART -> restartInTurn(List.copyOf(mixed ? victims : everyone()));
      case PARTITION_OWNER -> isolate(victims, Cut.ALL, "cutting off");
      case ONE_WAY_PARTITION -> {
        boolean out = random.nextBoolean();
        String how = "losing all messages " + (out ? "from" : "to");
        cutSome(victims, Cut.ALL.oneWay(out), how);
      }
      case PARTIAL_PARTITION -> partition(victims, random);
      case SLOW_STORE -> SlowStore.inflict(fleet, storePorts(), mixed, random, say);
      case OVERLOAD -> Overload.inflict(fleet, say);
      case LONG_OVERLOAD -> LongOverload.inflict(fleet, say);
      default -> throw new IllegalArgumentException(fault + " is not a fault of members");
    }
  }

  /** Its players stay, and their calls are timed. */
  private void slowHottestOwner() throws IOException, InterruptedException {
    int owner = owners.owner(World.HOTTEST_KEY);
    Set<Integer> victims = Set.of(owner < 0 ? world.home(World.HOTTEST_KEY) : owner);
    say.accept("leaving " + names(victims) + " a tenth of its CPU");
    fleet.expectHarm(victims);
    markOrphans(victims);
    fleet.slow(victims);
    welcomeBack(victims);
  }

  private void partition(Set<Integer> victims, Random random) throws InterruptedException {
    Cluster own = Objects.requireNonNull(cluster);
    Set<Integer> coordinators = own.ports(own.coordinators());
    Set<Integer> servers = own.ports(own.servers());
    Set<Integer> store = storePorts();
    switch (random.nextInt(4)) {
      case 0 -> cutSome(victims, Cut.from(coordinators), "cutting the coordinator from");
      case 1 -> cutSome(victims, Cut.from(store), "cutting the store from");
      case 2 -> cutSome(victims, Cut.fromAllBut(servers), "cutting other members from");
      default -> cutSome(victims, Cut.fromAllBut(store), "cutting all but the store from");
    }
  }

  private Set<Integer> storePorts() {
    Cluster own = Objects.requireNonNull(cluster);
    Set<Integer> ports = new HashSet<>(own.ports(own.servers()));
    ports.removeAll(own.ports(own.coordinators()));
    return ports;
  }

  @Override
  public void killAll(Meanwhile first, Meanwhile then) throws IOException, InterruptedException {
    fleet.doom(everyone());
    first.run();
    fleet.kill(everyone());
    then.run();
    fleet.restart(everyone());
    welcomeBack(everyone());
  }

  /** Kills every member at a time that it announces, so that others can kill the servers then. */
  void killAllAsAnnounced() throws IOException, InterruptedException {
    int at = agenda.after(ANNOUNCED_SECONDS);
    say.accept("every member will be killed at " + fleet.instantOf(at) + "; kill the servers then");
    agenda.begin(at - AIMING_SECONDS);
    killAll(() -> agenda.begin(at), () -> agenda.begin(at + DOWN_SECONDS));
    agenda.next(COLD_START_SECONDS);
  }

  List<Span.Recovery> takeRecoveries() {
    List<Span.Recovery> taken = List.copyOf(recoveries);
    recoveries.clear();
    return taken;
  }

  Set<Integer> everyone() {
    return IntStream.range(0, world.members()).boxed().collect(Collectors.toSet());
  }

  /**
   * Deals members from a shuffled deck, since one that was just harmed has few keys to lose. Every
   * host deals the same.
   */
  Set<Integer> draw(int count) {
    Collections.rotate(deck, count);
    return new TreeSet<>(deck.subList(0, count));
  }

  void kill(Set<Integer> victims) throws IOException, InterruptedException {
    fail("killing", victims, () -> fleet.kill(victims), 0);
    fleet.restart(victims);
    agenda.next(FAILURE_SECONDS + RESTART_SECONDS);
    welcomeBack(victims);
  }

  /** Kills every member of the last host. */
  void killHost() throws IOException, InterruptedException {
    Host last = new Host(fleet.host().count() - 1, fleet.host().count());
    kill(everyone().stream().filter(last::runs).collect(Collectors.toSet()));
  }

  /**
   * Kills or freezes the members of the last zone at a given second. Hosts take turns among the
   * zones.
   */
  void loseZoneOfHosts(boolean silently, int at, Runnable beforeReturn)
      throws IOException, InterruptedException {
    Set<Integer> victims =
        everyone().stream()
            .filter(member -> member % fleet.host().count() % Zones.COUNT == Zones.COUNT - 1)
            .collect(Collectors.toSet());
    agenda.begin(at - ZONE_AIMING_SECONDS);
    Loss loss = aimAt(victims);
    agenda.begin(at - AIMING_SECONDS);
    fail(
        silently ? "pausing a zone's" : "killing a zone's",
        victims,
        loss,
        () -> {
          if (fleet.second() > at) {
            fleet.tally().missedBar("This host was over a second late for the loss of the zone.");
          }
          if (silently) {
            fleet.pause(victims);
          } else {
            fleet.kill(victims);
          }
        },
        0);
    agenda.next(ZONE_AWAY_SECONDS);
    beforeReturn.run();
    if (silently) {
      fleet.resume();
    } else {
      fleet.restart(victims);
    }
    agenda.next(ZONE_START_SECONDS);
    welcomeBack(victims);
  }

  void pause(Set<Integer> victims) throws IOException, InterruptedException {
    fail("pausing", victims, () -> fleet.pause(victims), FAILURE_MILLIS);
    fleet.resume();
    Thread.sleep(WAKING_MILLIS);
    agenda.next(FAILURE_SECONDS);
    welcomeBack(victims);
  }

  /** Cuts members off so that they lose their leases. They go on calling meanwhile. */
  void isolate(Set<Integer> victims, Cut cut, String how) throws IOException, InterruptedException {
    fail(how, victims, () -> fleet.cut(victims, cut), FAILURE_MILLIS);
    heal(victims);
  }

  /** Cuts some of the members' links. Their players stay, so both sides go on using the keys. */
  void cutSome(Set<Integer> victims, Cut cut, String how) throws InterruptedException {
    say.accept(how + " " + names(victims));
    fleet.expectHarm(victims);
    markOrphans(victims);
    fleet.cut(victims, cut);
    Thread.sleep(PARTIAL_FAILURE_MILLIS);
    heal(victims);
  }

  private void heal(Set<Integer> victims) throws InterruptedException {
    fleet.cut(victims, Cut.NONE);
    Thread.sleep(WAKING_MILLIS);
    welcomeBack(victims);
  }

  /** Restarts members cleanly: one at a time, or a sixteenth of a large fleet at a time. */
  void restartInTurn(List<Integer> members) throws IOException, InterruptedException {
    int step = Math.max(1, world.members() / ROLLING_STEPS);
    for (int i = 0; i < members.size(); i += step) {
      Set<Integer> some = Set.copyOf(members.subList(i, Math.min(members.size(), i + step)));
      say.accept("restarting " + names(some) + " cleanly");
      fleet.leave(some);
      fleet.restart(some);
      agenda.next(RESTART_SECONDS);
      fleet.welcomeBack(some);
    }
  }

  void fail(String verb, Set<Integer> victims, Harm harm, long leastMillis)
      throws IOException, InterruptedException {
    fail(verb, victims, aimAt(victims), harm, leastMillis);
  }

  private void fail(String verb, Set<Integer> victims, Loss aimed, Harm harm, long leastMillis)
      throws IOException, InterruptedException {
    fleet.doom(victims);
    agenda.next(AIMING_SECONDS);
    long faultNanos = System.nanoTime();
    double faultSeconds = Sampler.now();
    harm.inflict();
    // Again, for the keys that changed owner in the last moments. A host among many cannot see
    // most of those, and a pass over a large fleet's keys would hold its players back for seconds.
    Loss loss = fleet.host().count() == 1 ? aimAt(victims) : aimed;
    say.accept("%s %s, with %,d keys".formatted(verb, names(victims), loss.keys));
    TimeUnit.MILLISECONDS.sleep(NOTICE_MILLIS - millisSince(faultNanos));
    fleet.announceAway();
    Map<Integer, Visit> visits = fleet.reconnect(loss.shares);
    Visit visit = Visit.sum(List.copyOf(visits.values()));
    if (visit.unserved() > 0) {
      throw new IOException(visit.unserved() + " orphaned keys never took a write again");
    }
    if (visit.keys() > 0) {
      double millis = (visit.lastServedNanos() - faultNanos) / 1e6;
      List<Phase.Share> shares = new ArrayList<>();
      visits.forEach(
          (member, own) ->
              shares.add(
                  new Phase.Share(member, (own.lastServedNanos() - faultNanos) / 1e6, own.keys())));
      Phase phase = new Phase(faultSeconds, faultSeconds + millis / 1000, shares);
      recoveries.add(new Span.Recovery(phase, claims(loss.asked) - loss.claims));
      say.accept("all of those keys take writes again, %,.0f ms after the fault".formatted(millis));
    }
    TimeUnit.MILLISECONDS.sleep(leastMillis - millisSince(faultNanos));
  }

  private Loss aimAt(Set<Integer> victims) {
    int[] lost = markOrphans(victims);
    int[] asked =
        IntStream.of(lost)
            .filter(key -> Math.floorMod(State.tag(key), 100) < reconnectingPercent)
            .toArray();
    return new Loss(lost.length, asked, fleet.deal(asked, victims), claims(asked));
  }

  /**
   * Marks the victims' keys, and returns them. Another host's members have their live home keys.
   */
  private int[] markOrphans(Set<Integer> victims) {
    boolean[] victim = new boolean[world.members()];
    victims.forEach(member -> victim[member] = true);
    IntStream.Builder orphans = IntStream.builder();
    for (int key = 0; key < world.keys(); key++) {
      int owner = owners.owner(key);
      boolean orphaned =
          owner < 0 ? key < world.firstExtra() && victim[world.home(key)] : victim[owner];
      owners.setOrphaned(key, orphaned);
      if (orphaned) {
        orphans.add(key);
      }
    }
    return orphans.build().toArray();
  }

  private long claims(int[] keys) {
    return IntStream.of(keys).mapToLong(owners::claims).sum();
  }

  private void welcomeBack(Set<Integer> victims) {
    fleet.welcomeBack(victims);
    say.accept("the players of " + names(victims) + " are home again");
  }

  private static String names(Set<Integer> members) {
    return members.size() == 1
        ? "member " + members.iterator().next()
        : members.size() + " members";
  }

  private static long millisSince(long nanos) {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - nanos);
  }
}
