package dev.leasehold.sim.log;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica group without Raft: one true log and one true leader, of which the replicas learn late.
 * It keeps the contract of {@link ReplicatedLog} and promises nothing more.
 */
public final class Group<T> {
  private static final long HEARTBEAT_NANOS = 100 * World.MILLISECOND;

  final World world;
  final Network network;
  final Factory<T> factory;
  final Path folder;
  List<Address> addresses;
  boolean mounted = true;

  /** When the group began, which names its history. */
  final long history;

  /** The committed entries. Each term starts with one that roles never see. */
  final List<Entry<T>> log = new ArrayList<>();

  private final List<Replica<T>> replicas = new ArrayList<>();
  private final List<Entry<T>> proposed = new ArrayList<>();
  private final List<Runnable> confirmations = new ArrayList<>();
  private final long roundNanos;
  private @Nullable Replica<T> leader;
  private long term;
  private long electionAtNanos;
  private boolean roundComing;
  private long slowerNanos;
  private @Nullable Stalls stalls;
  private int highestApplied;
  private boolean applyingFirst;

  /** Makes a replica's role each time that it starts. */
  @FunctionalInterface
  public interface Factory<T> {
    /** {@code first} tells whether the entry that is being applied is new to the whole group. */
    Role<T> create(Env env, ReplicatedLog<T> log, BooleanSupplier first);
  }

  record Entry<T>(long term, byte @Nullable [] bytes, @Nullable T attachment) {}

  /**
   * Creates a group with one replica on each machine, to be started.
   *
   * @param folder where its snapshots go
   * @param roundNanos how long a quorum usually takes to answer, at most
   */
  public Group(
      World world,
      Network network,
      List<Machine> machines,
      List<Address> addresses,
      Path folder,
      long roundNanos,
      Factory<T> factory) {
    this.world = world;
    this.history = world.now();
    this.network = network;
    this.addresses = addresses;
    this.folder = folder;
    this.roundNanos = roundNanos;
    this.factory = factory;
    for (int i = 0; i < machines.size(); i++) {
      replicas.add(new Replica<>(this, machines.get(i), addresses.get(i)));
    }
  }

  /**
   * Puts an entry in the log of a group that has had no leader yet, as an earlier release left it.
   */
  public void inherit(byte[] entry) {
    log.add(new Entry<>(0, entry, null));
  }

  public void start() {
    replicas.forEach(Replica::start);
    heartbeat();
  }

  /** Stops every replica and keeps it from starting, or starts them all again. */
  public void mount(boolean isMounted) {
    mounted = isMounted;
    replicas.forEach(isMounted ? Replica::start : Replica::crash);
  }

  /** Ends a replica for good, and starts an empty one on another address in its place. */
  public void replace(int place, Machine machine, Address address) {
    replicas.get(place).remove();
    List<Address> changed = new ArrayList<>(addresses);
    changed.set(place, address);
    addresses = List.copyOf(changed);
    replicas.set(place, new Replica<>(this, machine, address));
    replicas.get(place).start();
  }

  public List<Address> addresses() {
    return addresses;
  }

  /** From now on every round takes so much longer, as on slow disks. */
  public void slowRounds(long nanos) {
    slowerNanos = nanos;
  }

  /** From now on one round in a hundred is slow, by up to a hundred times, as on a busy disk. */
  public void letRoundsStall(Stalls counted) {
    stalls = counted;
  }

  public List<Replica<T>> replicas() {
    return replicas;
  }

  /** Returns the true leader, which may not know it yet. */
  public @Nullable Replica<T> leader() {
    return leader;
  }

  boolean applyingFirst() {
    return applyingFirst;
  }

  /** Holds an election now. The old leader is not told at once. */
  public void elect() {
    List<Replica<T>> candidates = replicas.stream().filter(this::hasQuorum).toList();
    if (candidates.isEmpty()) {
      return;
    }
    Replica<T> winner = world.pick(candidates);
    if (!gathersVotes(winner)) {
      return;
    }
    int surviving = world.random().nextInt(proposed.size() + 1);
    world.trace(
        () ->
            "ELECTED " + winner + ", with " + surviving + " of " + proposed.size() + " proposals");
    log.addAll(proposed.subList(0, surviving));
    proposed.clear();
    confirmations.clear();
    log.add(new Entry<>(++term, null, null));
    leader = winner;
    electionAtNanos = 0;
    winner.catchUpSoon(world.between(roundNanos / 10, 20 * roundNanos));
  }

  /** A leader that has its quorum urges the candidate. Otherwise the followers' promises hold. */
  private boolean gathersVotes(Replica<T> candidate) {
    boolean urged = leader != null && hasQuorum(leader) && connected(leader, candidate);
    List<Replica<T>> voters =
        replicas.stream()
            .filter(voter -> connected(candidate, voter) && voter.mayVote(term + 1, urged))
            .toList();
    if (voters.size() <= replicas.size() / 2) {
      return false;
    }
    if (urged) {
      // It has sent the urging, even if a promise to its own predecessor keeps it from voting.
      Objects.requireNonNull(leader).forfeitLease(term);
    }
    voters.forEach(voter -> voter.forfeitLease(term));
    return true;
  }

  /** Whether a leader is sure of another turn soon, in which it may propose. */
  boolean isRoundUnderWay(long leadersTerm) {
    return leadersTerm == term && roundComing && !proposed.isEmpty();
  }

  long term() {
    return term;
  }

  /** Takes a proposal. One from an earlier term is lost. */
  void propose(Entry<T> entry) {
    if (entry.term == term) {
      proposed.add(entry);
      startRound();
    }
  }

  void confirm(long askerTerm, Runnable confirmed) {
    if (askerTerm == term) {
      confirmations.add(confirmed);
      startRound();
    }
  }

  void apply(int index, Runnable apply) {
    applyingFirst = index > highestApplied;
    highestApplied = Math.max(highestApplied, index);
    apply.run();
    applyingFirst = false;
  }

  /** Notes that the leader has stepped down or died. Its proposals wait for the next election. */
  void resigned(Replica<T> replica) {
    if (replica.equals(leader)) {
      leader = null;
    }
  }

  private void startRound() {
    if (!roundComing) {
      roundComing = true;
      long mostNanos =
          world.chance(0.01) && stalls != null
              ? world.between(roundNanos, 100 * roundNanos)
              : roundNanos;
      long nanos = world.random().nextLong(mostNanos / 10, mostNanos);
      if (stalls != null && nanos > roundNanos) {
        stalls.begin(nanos);
      }
      world.after(nanos + slowerNanos, this::endRound);
    }
  }

  private void endRound() {
    roundComing = false;
    Replica<T> leading = leader;
    if (leading == null || !hasQuorum(leading)) {
      return;
    }
    // A confirmation need not wait for entries that were only proposed before it.
    List<Entry<T>> committed =
        proposed.subList(0, world.chance(0.8) ? proposed.size() : proposed.size() / 2);
    log.addAll(committed);
    committed.clear();
    leading.catchUp(List.copyOf(confirmations));
    confirmations.clear();
    if (!proposed.isEmpty()) {
      startRound();
    }
  }

  private void heartbeat() {
    if (leader != null && hasQuorum(leader)) {
      leader.renewLease(
          term,
          replicas.stream().filter(r -> connected(Objects.requireNonNull(leader), r)).toList());
      electionAtNanos = 0;
      if (!proposed.isEmpty() || !confirmations.isEmpty()) {
        startRound();
      }
      for (Replica<T> replica : replicas) {
        if (connected(leader, replica) && replica.behind() && world.chance(0.7)) {
          replica.catchUpSoon(world.between(roundNanos, HEARTBEAT_NANOS));
        }
      }
    } else if (electionAtNanos == 0 && term > 0) {
      electionAtNanos = world.now() + world.between(HEARTBEAT_NANOS, World.SECOND);
    } else if (world.now() >= electionAtNanos) {
      elect();
    }
    for (Replica<T> replica : replicas) {
      if (replica.leading() && !hasQuorum(replica) && world.chance(0.02)) {
        replica.stepDownSoon();
      }
    }
    world.after(HEARTBEAT_NANOS, this::heartbeat);
  }

  private boolean hasQuorum(Replica<T> candidate) {
    int reached = 0;
    for (Replica<T> replica : replicas) {
      reached += connected(candidate, replica) ? 1 : 0;
    }
    return reached > replicas.size() / 2;
  }

  private boolean connected(Replica<T> one, Replica<T> other) {
    return one.running()
        && other.running()
        && network.reaches(one.machine(), other.machine())
        && network.reaches(other.machine(), one.machine());
  }
}
