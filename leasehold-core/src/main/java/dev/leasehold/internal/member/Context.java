package dev.leasehold.internal.member;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.lease.Roster;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Store;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What every part of an engine works with: its time, its messages, its lease and its store. */
public final class Context {
  /** One period under one member id. */
  public record Incarnation(Lease lease, Directory directory) {}

  private static final long UNREAD = Long.MIN_VALUE;

  public final Env env;
  public final MemberSettings settings;
  public final Counters counters;
  public final TimerWheel timers = new TimerWheel();
  public final OrphanBurst orphans = new OrphanBurst();
  public final Lines lines = new Lines();
  public final Shards shards = new Shards();
  public final SteadyClock steadyClock;
  public final Troubles troubles;
  public final Reach reach = new Reach(this);

  private final Clock clock;
  private final Address address;
  private final Queue<PeerMessage> toSelf = new ArrayDeque<>();
  private final Outgoing outgoing;
  private final AtomicLong stepDueNanos;
  private @Nullable Incarnation incarnation;
  private @Nullable Member self;
  private @Nullable Locator locator;
  private @Nullable Store store;
  private long lastNumber;
  private LongSupplier retentionMillis = () -> Long.MAX_VALUE;
  private LongSupplier replyQueuedNanos = () -> 0;
  private Supplier<Spent> replySpent = () -> Spent.NONE;
  private long recentNanos;

  /** Whether the clock has been read since the last turn ended. */
  private boolean hasLooked;

  // What the other clocks have shown since then, if they were asked.
  private long recentWallMillis = UNREAD;
  private long recentSteadyMillis = UNREAD;
  private long recentQueuedNanos = UNREAD;

  private boolean abandoned;

  public Context(Env env, MemberSettings settings, Counters counters) {
    this.counters = counters;
    this.env = env;
    this.settings = settings;
    clock = env.clock();
    address = env.self();
    outgoing = new Outgoing(env);
    stepDueNanos = new AtomicLong(clock.nanos());

    steadyClock = new SteadyClock(clock);
    troubles = new Troubles(this);
    // A late message for an earlier process at this address must match nothing of this one's.
    lastNumber = env.random().nextLong() >>> 2;
  }

  /** Returns the time, to the engine alone, and notes that it is still working. */
  public long now() {
    hasLooked = true;
    recentWallMillis = UNREAD;
    recentSteadyMillis = UNREAD;
    recentQueuedNanos = UNREAD;
    return lap();
  }

  /** As {@link #now}, between the calls of a batch. They share the other clocks' readings. */
  public long lap() {
    long nanos = clock.nanos();
    stepDueNanos.lazySet(nanos);
    recentNanos = nanos;
    return nanos;
  }

  /** Returns the last time that was read in this turn. It is good enough to time phases. */
  public long recentNanos() {
    return hasLooked ? recentNanos : now();
  }

  /** Returns the wall clock, as it was at some time since the last {@link #now}. */
  public long recentWallMillis() {
    if (!hasLooked || recentWallMillis == UNREAD) {
      recentNanos();
      recentWallMillis = clock.wallMillis();
    }
    return recentWallMillis;
  }

  /**
   * The same for the steady clock. Every message is received with a {@link #now}, so this is no
   * earlier than the time at which the newest came.
   */
  public long recentSteadyMillis() {
    if (!hasLooked || recentSteadyMillis == UNREAD) {
      recentSteadyMillis = steadyClock.millis(recentNanos());
    }
    return recentSteadyMillis;
  }

  /** The same for {@link Env#queuedNanos}. */
  public long recentQueuedNanos() {
    if (!hasLooked || recentQueuedNanos == UNREAD) {
      recentNanos();
      recentQueuedNanos = env.queuedNanos();
    }
    return recentQueuedNanos;
  }

  /** Notes that the engine owes no work before this time, unless a message comes. */
  public void restUntil(long nanos) {
    hasLooked = false;
    stepDueNanos.lazySet(nanos);
  }

  /**
   * Returns since when the engine has owed its next step, to any thread. Every call that it handles
   * is a step, so a long turn of a starved engine is no hang.
   */
  public long stepDueNanos() {
    return stepDueNanos.get();
  }

  public void count(Counters.Counter counter) {
    counters.add(counter, 1);
  }

  /** Returns a positive number, higher than the last, to name a call, a loan or a commit. */
  public long nextNumber() {
    return ++lastNumber;
  }

  /** Sends a message. One to this member is delivered later in the same turn. */
  public void send(Address to, PeerMessage message) {
    if (isSelf(to)) {
      toSelf.add(message);
    } else {
      outgoing.add(to, message);
    }
  }

  /** Ends a turn's messages to other members. */
  public void sendAll() {
    outgoing.sendAll();
  }

  /** Answers a forward. Another member also learns this one's clock, for its next deadline. */
  public void respond(Address to, long call, Result result) {
    send(to, response(to, call, result, 0, 0, null));
  }

  /**
   * Returns such an answer. A call that has been a job knows how long it waited and for what.
   *
   * @param backlogNanos the part of that wait in which turns took other calls
   */
  public PeerMessage.Response response(
      Address to,
      long call,
      Result result,
      long waitedNanos,
      long backlogNanos,
      @Nullable Spent spent) {
    boolean own = isSelf(to);
    long clockMillis = own ? 0 : recentSteadyMillis();
    long busyNanos = own ? 0 : recentQueuedNanos();
    long queuedNanos = storeQueuedNanos() + busyNanos + backlogNanos;
    return new PeerMessage.Response(
        call,
        result,
        clockMillis,
        QueueTime.toMillis(queuedNanos),
        QueueTime.toMillis(waitedNanos),
        spent != null
            ? spent
            : Spent.NONE.plus(Phase.OWNER_BUSY, busyNanos < Spent.LEAST_NANOS ? 0 : busyNanos));
  }

  /** While a reply of the store runs, returns how long its request has queued, and otherwise 0. */
  public long storeQueuedNanos() {
    return replyQueuedNanos.getAsLong() + (store == null ? 0 : store.queuedNanos());
  }

  /**
   * While a reply of the store runs, returns where its request's time went.
   *
   * @param busy the phase of the reply's wait for this thread
   */
  public Spent storeSpent(Phase busy) {
    Spent spent = replySpent.get();
    long networkNanos = spent.nanos(Phase.NETWORK);
    long ownNanos = networkNanos == 0 ? 0 : Math.min(networkNanos, env.queuedNanos());
    return ownNanos < Spent.LEAST_NANOS
        ? spent
        : spent.plus(Phase.NETWORK, -ownNanos).plus(busy, ownNanos);
  }

  /** Names what knows those for a store which is reached by messages. */
  public void timeRepliesWith(LongSupplier queuedNanos, Supplier<Spent> spent) {
    replySpent = spent;
    replyQueuedNanos = queuedNanos;
  }

  /**
   * Ends this context after a turn has thrown. Replies to its calls must be ignored from now on.
   */
  public void abandon() {
    abandoned = true;
    become(null);
  }

  public boolean isAbandoned() {
    return abandoned;
  }

  /** Returns how long the cluster keeps receipts. */
  public long retentionMillis() {
    return retentionMillis.getAsLong();
  }

  public void retainFor(LongSupplier millis) {
    retentionMillis = millis;
  }

  public boolean isSelf(Address other) {
    return address.equals(other);
  }

  public boolean hasMessageToSelf() {
    return !toSelf.isEmpty();
  }

  public @Nullable PeerMessage nextToSelf() {
    return toSelf.poll();
  }

  /** Whether the member has an id, which it lacks between an expiry and its next join. */
  public boolean joined() {
    return incarnation != null;
  }

  /** Whether the coordinator has answered of late, so that keys can change owner. */
  public boolean hearsCoordinator(long nowNanos) {
    return incarnation != null
        && nowNanos
            < incarnation.lease.untilNanos() - Timing.LEASE_NANOS + Tuning.STALE_LEASE_NANOS;
  }

  public Incarnation incarnation() {
    return Objects.requireNonNull(incarnation, "not joined");
  }

  public Roster roster() {
    return incarnation().lease.roster();
  }

  public Member self() {
    return Objects.requireNonNull(self, "not joined");
  }

  public void become(@Nullable Incarnation next) {
    incarnation = next;
    self = next == null ? null : next.lease.member();
  }

  /** Returns null until the member has first joined. */
  public @Nullable Locator locator() {
    return locator;
  }

  public void locateWith(Locator opened) {
    locator = opened;
  }

  public Store store() {
    return Objects.requireNonNull(store, "no store yet");
  }

  public boolean hasStore() {
    return store != null;
  }

  public void use(Store opened) {
    store = opened;
  }
}
