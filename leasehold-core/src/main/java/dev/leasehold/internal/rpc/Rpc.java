package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.actor.LongMap;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.ServerMessages.AskServers;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.wire.Message;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One actor's calls to replica groups. It does no I/O: the actor passes on its messages, its
 * disconnections and the end of each turn. A node that only makes calls runs it as its actor.
 */
public final class Rpc implements Actor {
  /** Odd, so ids never repeat; large, so that they form no long runs in the open-addressed map. */
  private static final long ID_STEP = 0x9E3779B97F4A7C15L;

  private static final long PAUSE_NANOS = 10 * Timing.MILLISECOND_NANOS;

  private static final int LEAST_PACED_FLEET = 40;
  private static final long GAP_NANOS_PER_MEMBER = Timing.SECOND_NANOS / 4000;
  private static final long LONGEST_FLEET_GAP_NANOS = 250 * Timing.MILLISECOND_NANOS;

  final Env env;
  final AddressBook book;
  final int leastWindow;
  final LongMap<WaitingCall> waiting = new LongMap<>();

  /** A reply may add or retire a group while they are being visited. */
  final List<ReplicaGroup> groups = new CopyOnWriteArrayList<>();

  boolean closed;
  long replyQueuedNanos;
  Spent replySpent = Spent.NONE;
  private final IntSupplier fleetSize;
  private final Set<Address> shunned = new LinkedHashSet<>();
  private final Map<Address, Convoy> convoys = new HashMap<>();
  private @Nullable Lookout lookout;
  private List<Runnable> paused = new ArrayList<>();
  private final PriorityQueue<Later> later =
      new PriorityQueue<>(Comparator.comparingLong(Later::dueNanos));
  private long resumeNanos;
  private long expectNanos = Long.MIN_VALUE;
  private long lastId;
  private long checkNanos = Long.MAX_VALUE;

  private record Later(long dueNanos, Runnable task) {}

  /** Makes calls that know only the addresses that they are given, and those that replicas name. */
  public Rpc(Env env) {
    this(env, new AddressBook());
  }

  /** Makes calls that go by a book, which another part of the process keeps up to date. */
  public Rpc(Env env, AddressBook book) {
    this(env, book, Window.MOST, () -> 0);
  }

  /** Makes the calls of a gateway or a command, which keeps its own book up to date. */
  public static Rpc following(Env env, List<Address> coordinators) {
    Rpc rpc = new Rpc(env, new AddressBook(coordinators));
    rpc.lookout = new Lookout(env, rpc.book, List::of);
    return rpc;
  }

  /**
   * Makes the calls of a group's leader, which also tells the coordinators who its replicas are.
   */
  public static Rpc leading(
      Env env, AddressBook book, GroupId group, Supplier<List<Address>> replicas) {
    Rpc rpc = new Rpc(env, book);
    rpc.lookout = new Lookout(env, book, () -> List.of(ServersAre.own(group, replicas.get())));
    return rpc;
  }

  /** Makes the calls of one member among many, which asks less of a group that is busy. */
  public static Rpc yielding(Env env, AddressBook book, IntSupplier fleetSize) {
    return new Rpc(env, book, Window.LEAST, fleetSize);
  }

  /** Makes the calls that keep a member's lease, which are never held back. */
  public static Rpc renewing(Env env, IntSupplier fleetSize) {
    return new Rpc(env, new AddressBook(), Window.MOST, fleetSize);
  }

  private Rpc(Env env, AddressBook book, int leastWindow, IntSupplier fleetSize) {
    this.fleetSize = fleetSize;
    this.book = book;
    this.leastWindow = leastWindow;
    this.env = env;
    // A random start, or a late reply to an earlier process on this address could end a call.
    this.lastId = env.random().nextLong();
  }

  public AddressBook book() {
    return book;
  }

  /**
   * Returns a new way to call a group, which lasts as long as this object.
   *
   * @param replicas where to look, besides where the book says
   */
  public ReplicaGroup group(GroupId id, List<Address> replicas) {
    ReplicaGroup group = new ReplicaGroup(this, id, replicas);
    groups.add(group);
    expectNanos = Long.MIN_VALUE;
    return group;
  }

  /** Connects to each group's leader, so that no first call has to look for it. */
  public void findLeaders() {
    groups.forEach(ReplicaGroup::findLeader);
  }

  /** Says whether a server's answers and news are ignored, so that calls look for another. */
  public void shun(Address server, boolean ignored) {
    if (!ignored) {
      shunned.remove(server);
    } else if (shunned.add(server)) {
      disconnected(server);
    }
  }

  public Set<Address> shunned() {
    return Collections.unmodifiableSet(shunned);
  }

  /** Ignores all but the {@link Answer}s to its own calls, and news for its book. */
  @Override
  public void receive(Address from, Message message) {
    if (!shunned.isEmpty() && shunned.contains(from)) {
      return;
    }
    if (message instanceof ServersAre news) {
      book.take(news);
    } else if (lookout != null
        && message instanceof NotLeader hint
        && hint.call() == AskServers.CALL) {
      lookout.referredTo(hint.leader());
    }
    if (closed || !(message instanceof Answer answer)) {
      return;
    }
    WaitingCall call = waiting.get(answer.call());
    Convoy convoy = convoys.get(from);
    if (convoy != null) {
      if (call != null && call.isTimedBy(from) && answer instanceof Reply reply) {
        convoy.time(call, reply, now());
      }
      convoy.heard();
    }
    if (call != null) {
      boolean followsLoss =
          answer instanceof Reply reply
              && reply.mark() != null
              && !book.histories().meet(call.request.group(), reply.mark().term());
      if (!followsLoss) {
        call.group.answered(call, from, answer);
      }
      return;
    }
    for (ReplicaGroup group : groups) {
      if (answer instanceof Reply late) {
        group.answeredLate(from, late);
      } else {
        group.probeAnswered(from, answer);
      }
    }
  }

  /**
   * Returns how far apart each member's packets to a server must be, for the whole fleet to send it
   * 4,000 a second. It is 0 in a small fleet, which is not paced at all.
   */
  long fleetGapNanos() {
    int members = fleetSize.getAsInt();
    return members < LEAST_PACED_FLEET
        ? 0
        : Math.min(LONGEST_FLEET_GAP_NANOS, members * GAP_NANOS_PER_MEMBER);
  }

  boolean yields() {
    return leastWindow < Window.MOST;
  }

  /** Returns how far apart the requests to a replica are being sent. */
  long gapNanos(@Nullable Address replica) {
    Convoy convoy = convoys.get(replica);
    return convoy == null ? 0 : convoy.gapNanos();
  }

  void send(Address to, WaitingCall call, Request request, long nowNanos) {
    if (yields()
        && fleetGapNanos() > 0
        && (request.group().isShard() || request.group().isPartition())) {
      convoys
          .computeIfAbsent(to, replica -> new Convoy(this, replica))
          .send(call, request, nowNanos);
    } else {
      env.send(to, request);
    }
  }

  @Override
  public void disconnected(Address peer) {
    Convoy convoy = convoys.remove(peer);
    if (convoy != null) {
      convoy.abandon();
    }
    for (ReplicaGroup group : groups) {
      group.disconnected(peer);
    }
  }

  /**
   * Sends what is due. Call it after the turn's last {@link ReplicaGroup#call}.
   *
   * @return the time by which it must be called again; {@link Long#MAX_VALUE} if nothing is to come
   */
  @Override
  public long endTurn() {
    if (!env.inline() && now() >= expectNanos) {
      expectNanos = now() + Timing.SECOND_NANOS;
      groups.forEach(ReplicaGroup::expectReplicas);
    }
    while (!closed && !later.isEmpty() && now() >= later.element().dueNanos) {
      later.remove().task.run();
    }
    long nextNanos = lookout == null ? runCalls() : Math.min(lookout.run(), runCalls());
    return closed || later.isEmpty() ? nextNanos : Math.min(nextNanos, later.element().dueNanos);
  }

  private long runCalls() {
    if (closed || (waiting.isEmpty() && paused.isEmpty())) {
      return Long.MAX_VALUE;
    }
    long now = now();
    if (!paused.isEmpty() && now >= resumeNanos) {
      List<Runnable> due = paused;
      paused = new ArrayList<>();
      due.forEach(Runnable::run);
    }
    if (now >= checkNanos) {
      checkNanos = Long.MAX_VALUE;
      for (ReplicaGroup group : groups) {
        group.check(now);
      }
    }
    return paused.isEmpty() ? checkNanos : Math.min(checkNanos, resumeNanos);
  }

  /** Sends no request from now on, and gives no reply. */
  public void close() {
    closed = true;
  }

  /** Runs a task in a turn up to 10 ms from now. */
  public void afterPause(Runnable task) {
    if (paused.isEmpty()) {
      resumeNanos = now() + PAUSE_NANOS;
    }
    paused.add(task);
  }

  /** Runs a task in the first turn after so long. */
  public void after(long nanos, Runnable task) {
    later.add(new Later(now() + nanos, task));
  }

  /** While a reply runs, returns how long its call has queued, here and at the server; else 0. */
  public long queuedNanos() {
    return replyQueuedNanos;
  }

  /** While a shard's reply runs, returns where its call's time went; else nothing. */
  public Spent spent() {
    return replySpent;
  }

  public long now() {
    return env.clock().nanos();
  }

  void checkBy(long nanos) {
    checkNanos = Math.min(checkNanos, nanos);
  }

  long nextId() {
    lastId += ID_STEP;
    return lastId & Long.MAX_VALUE;
  }
}
