package dev.leasehold.sim.log;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.LeaderLease;
import dev.leasehold.server.replication.ReplicaOrder;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.replication.VotePromise;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One replica of a {@link Group}, through its crashes and restarts. */
public final class Replica<T> {
  private final Group<T> group;
  private final World world;
  private final Machine machine;
  private final Address address;
  private @Nullable Life life;
  private @Nullable Saved saved;
  private int snapshots;
  private boolean removed;

  Replica(Group<T> group, Machine machine, Address address) {
    this.group = group;
    this.world = group.world;
    this.machine = machine;
    this.address = address;
  }

  public Machine machine() {
    return machine;
  }

  /** Returns the role, if the replica is up. */
  public @Nullable Role<T> role() {
    return life == null ? null : life.role;
  }

  /** Starts an empty role, and restores it from this replica's newest snapshot. */
  public void start() {
    if (life == null && !removed && group.mounted) {
      world.trace(() -> "START " + address);
      life = new Life();
      life.restore(saved);
    }
  }

  public void crash() {
    if (life != null) {
      world.trace(() -> "FAULT " + address + " crashes");
      life.node.kill();
      life = null;
      group.resigned(this);
    }
  }

  void remove() {
    removed = true;
    crash();
  }

  /** Captures a snapshot, and writes it later, when the role has moved on. */
  public void snapshot() {
    Life taker = life;
    if (taker != null) {
      taker.node.execute(taker::snapshot);
    }
  }

  boolean running() {
    return life != null && !machine.paused();
  }

  /** Whether the role believes that it leads. */
  boolean leading() {
    return life != null && life.leadingTerm != 0;
  }

  boolean behind() {
    return life != null && (life.applied < group.log.size() || life.knownTerm < group.term());
  }

  void renewLease(long term, List<Replica<T>> reached) {
    LeaderLease lease = Objects.requireNonNull(life).lease;
    for (Replica<T> follower : reached) {
      if (!follower.equals(this)) {
        Objects.requireNonNull(follower.life).promise.heardLeader(term, follower.machine.nanos());
        lease.accepted(follower.address, lease.sending(term));
      }
    }
  }

  boolean mayVote(long term, boolean urged) {
    // No promise can come before a group's first leader.
    return term == 1
        || Objects.requireNonNull(life).promise.allowsVote(term, urged, machine.nanos());
  }

  void forfeitLease(long term) {
    Objects.requireNonNull(life).lease.forfeit(term);
  }

  void catchUpSoon(long delayNanos) {
    world.after(delayNanos, () -> catchUp(List.of()));
  }

  /** Applies, in the role's next turn, what is committed now. */
  void catchUp(List<Runnable> confirmations) {
    Life learner = life;
    int committed = group.log.size();
    long term = group.term();
    Replica<T> leader = group.leader();
    if (learner != null) {
      learner.node.execute(
          () -> {
            learner.learn(committed, term, leader);
            confirmations.forEach(Runnable::run);
          });
    }
  }

  void stepDownSoon() {
    Life leader = Objects.requireNonNull(life);
    leader.node.execute(
        () -> {
          if (leader.leadingTerm == group.term()) {
            group.resigned(this);
          }
          leader.stopLeading();
        });
  }

  @Override
  public String toString() {
    return address.toString();
  }

  private record Saved(int index, Path folder) {}

  /** The replica from one start to the next crash. */
  private final class Life implements ReplicatedLog<T>, Actor {
    final Node node = new Node(world, group.network, machine, address);
    final Role<T> role = group.factory.create(node, this, group::applyingFirst);
    final VotePromise promise = new VotePromise(machine.nanos());
    final LeaderLease lease =
        new LeaderLease(
            machine,
            () -> group.addresses.stream().filter(other -> !other.equals(address)).toList());
    @Nullable Address believedLeader;
    long knownTerm;
    long leadingTerm;
    int applied;

    Life() {
      node.listen(false);
      node.start(this);
    }

    /** Like a real replica, it gives its status itself. */
    @Override
    public void receive(Address from, Message message) {
      if (message instanceof Request request && request.body().equals(ReplicaOrder.STATUS)) {
        var state = leadingTerm != 0 ? ReplicaStatus.State.LEADER : ReplicaStatus.State.FOLLOWER;
        var status =
            new ReplicaStatus(
                request.group().toString(), address, state, knownTerm, applied, group.addresses);
        node.send(from, new Reply(request.call(), status));
      } else {
        role.receive(from, message);
      }
    }

    @Override
    public void disconnected(Address peer) {
      role.disconnected(peer);
    }

    @Override
    public long endTurn() {
      return role.endTurn();
    }

    @Override
    public void append(byte[] entry, @Nullable T attachment) {
      if (leadingTerm != 0) {
        group.propose(new Group.Entry<>(leadingTerm, entry, attachment));
      }
    }

    @Override
    public void confirm(Runnable then) {
      long term = leadingTerm;
      group.confirm(
          term,
          () -> {
            if (leadingTerm == term) {
              then.run();
            }
          });
    }

    @Override
    public boolean wouldHold() {
      return group.isRoundUnderWay(leadingTerm) && world.chance(0.5);
    }

    @Override
    public boolean holdsLease() {
      return leadingTerm != 0 && lease.holds(leadingTerm);
    }

    @Override
    public @Nullable Address leader() {
      return believedLeader;
    }

    @Override
    public List<Address> replicas() {
      return group.addresses;
    }

    @Override
    public long history() {
      return group.history;
    }

    void learn(int committed, long term, @Nullable Replica<T> leader) {
      boolean newTerm = term > knownTerm;
      knownTerm = term;
      if (newTerm) {
        stopLeading();
      }
      boolean elected = Replica.this.equals(leader);
      believedLeader = leader == null ? null : leader.address;
      if (leader != null && !elected && leader.saved != null && world.chance(0.5)) {
        restore(leader.saved.index <= committed ? leader.saved : null);
      }
      while (applied < committed && !node.dead()) {
        Group.Entry<T> entry = group.log.get(applied++);
        byte[] bytes = entry.bytes();
        if (bytes != null) {
          T attachment = entry.term() == leadingTerm ? entry.attachment() : null;
          group.apply(applied, () -> role.apply(applied, bytes, attachment));
        }
      }
      node.listen(true);
      if (newTerm && elected) {
        leadingTerm = term;
        world.trace(() -> "LEADS " + address);
        role.startedLeading();
      }
    }

    void stopLeading() {
      if (leadingTerm != 0) {
        world.trace(() -> "DEPOSED " + address);
        leadingTerm = 0;
        believedLeader = null;
        role.stoppedLeading();
      }
    }

    void restore(@Nullable Saved from) {
      if (from != null && from.index > applied) {
        world.trace(() -> "RESTORE " + address + " to index " + from.index);
        onDisk(() -> role.restore(from.folder));
        applied = from.index;
      }
    }

    void snapshot() {
      Role.Snapshot captured = role.snapshot();
      Saved target = new Saved(applied, group.folder.resolve(machine + "-" + snapshots++));
      world.after(
          world.between(World.MILLISECOND, World.SECOND),
          () -> {
            if (!node.dead()) {
              onDisk(() -> captured.writeTo(Files.createDirectories(target.folder)));
              saved = target;
            }
          });
    }
  }

  private interface DiskWork {
    void run() throws IOException;
  }

  private static void onDisk(DiskWork work) {
    try {
      work.run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
