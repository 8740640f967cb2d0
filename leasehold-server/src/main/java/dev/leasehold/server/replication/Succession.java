package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.socket.Dial;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes leadership on, to the preferred replica or because this one stops or is slow. It runs on
 * the role's thread, and does no I/O.
 *
 * <ol>
 *   <li>The leader polls its followers until one may take over.
 *   <li>It holds new calls back, and finishes those that it has begun. A slow leader may never be
 *       done, since its role's own work comes as often as a round ends, so it does not insist.
 *   <li>It stops proposing, and waits until the successor has applied everything.
 *   <li>It tells the successor to start an election, which that can then only win.
 * </ol>
 *
 * <p>Until the successor asks for its vote the leader stays leader, so after a step that takes too
 * long it simply goes on. JRaft's own transfer would end its leading first, drop the calls under
 * way, and after a failure start the same term a second time.
 */
final class Succession {
  private static final Logger LOG = LoggerFactory.getLogger(Succession.class);
  private static final long MILLISECOND = Timing.MILLISECOND_NANOS;

  /** How long every follower must have kept up before a leader makes way for the preferred one. */
  static final long CALM_NANOS = 10_000 * MILLISECOND;

  /**
   * A server that restarts may have a new address under its name. Callers' JVMs keep the old one
   * for 30 s by default, and may have got it from a DNS server that kept it for as long.
   */
  private static final long STALE_NAME_NANOS = 60_000 * MILLISECOND;

  /**
   * The longest that a step holds calls back. A group that needs more is busy, and is left alone.
   */
  static final long STEP_NANOS = 50 * MILLISECOND;

  /**
   * For a step with nothing better to go back to: the leader stops or is slow, or the successor has
   * been urged and would now lose its election to a new entry, leaving the group with no leader.
   */
  private static final long LAST_STEP_NANOS = 300 * MILLISECOND;

  /** A slow leader's steps get this many of its delays more, but leave its calls time to end. */
  private static final int DELAYS_PER_STEP = 4;

  private static final long LONGEST_STEP_NANOS = 1500 * MILLISECOND;

  /** Longer than Raft's heartbeat, which tells an idle group's followers what is committed. */
  private static final long POLL_NANOS = 100 * MILLISECOND;

  private static final long SUCCESSOR_POLL_NANOS = MILLISECOND;
  private static final long LAGGING_NANOS = 1000 * MILLISECOND;
  private static final long SLOW_RETRY_NANOS = 1000 * MILLISECOND;
  private static final long FORGIVE_NANOS = 600_000 * MILLISECOND;
  private static final int MOST_DOUBLINGS = 16;
  private static final ReplicaOrder STATUS = new ReplicaOrder(ReplicaOrder.Kind.STATUS, List.of());

  private final Env env;
  private final ReplicaSettings settings;
  private final Leadership leadership;
  private final Map<Address, Long> keptUpNanos = new HashMap<>();

  /** From when every caller can find each peer that was seen to restart. */
  private final Map<Address, Long> findableNanos = new HashMap<>();

  private volatile Delays delays = Delays.NONE;
  private long leaveNanos;
  private Step step = Step.NOT_LEADING;
  private Address successor;
  private boolean leaving;
  private long term;
  private long calmSinceNanos;
  private long stepEndNanos;
  private long pollNanos;
  private long poll;

  /** A follower keeps up if it has applied what the leader had at the poll before the last. */
  private long dueIndex;

  private long polledIndex;
  private int attempts;
  private long attemptNanos;
  private long retryNanos = Long.MIN_VALUE;

  private enum Step {
    NOT_LEADING,
    WATCHING,
    FINISHING,
    WAITING_FOR_SUCCESSOR,
    ELECTING
  }

  /** What a hand-over needs of the replica while it leads. */
  interface Leadership {
    List<Address> replicas();

    long appliedIndex();

    /** Whether no proposal, confirmation or change of replicas is under way. */
    boolean isSettled();

    /** Whether the log may yet grow, or commit more, though nothing new is proposed. */
    boolean isCommitting();

    /** Does as {@link Role#isStalled}. */
    boolean isStalled();

    /** Tells the followers what is committed, without waiting for the next heartbeat. */
    void announceCommits();

    /** Has a follower start an election at once, unless the term is over. */
    void urgeElection(Address follower, long term);
  }

  Succession(Env env, ReplicaSettings settings, Leadership leadership) {
    this.env = env;
    this.settings = settings;
    this.leadership = leadership;
    this.successor = settings.self();
  }

  void startedLeading(long newTerm) {
    term = newTerm;
    polledIndex = leadership.appliedIndex();
    keptUpNanos.clear();
    watch();
  }

  void stoppedLeading() {
    step = Step.NOT_LEADING;
  }

  /** Hears that a peer has started again, whether or not this replica leads. */
  void restarted(Address peer) {
    if (!Dial.isLiteral(peer.machine())) {
      findableNanos.put(peer, env.clock().nanos() + STALE_NAME_NANOS);
    }
  }

  /** Hears, on any thread, how this replica compares with its peers. */
  void heard(Delays newDelays) {
    delays = newDelays;
    if (newDelays.isSlow()) {
      // An idle leader may have no other turn.
      env.execute(() -> {});
    }
  }

  /** Any thread may ask. */
  Delays delays() {
    return delays;
  }

  private boolean isSlow() {
    return delays.isSlow() || leadership.isStalled();
  }

  /** Returns a usual time, with more for the round trips of a leader that is slow. */
  private long allowing(long usualNanos) {
    long extraNanos = delays.isSlow() ? DELAYS_PER_STEP * delays.answerNanos() : 0;
    return Math.min(usualNanos + extraNanos, LONGEST_STEP_NANOS);
  }

  private long findableNanos(Address peer, long now) {
    return Math.max(now, findableNanos.getOrDefault(peer, now));
  }

  /** A leader that stops waits two polls for a quick follower that callers can find soonest. */
  private boolean maySucceed(Address follower, long now) {
    long findable = findableNanos(follower, now);
    if (!leaving && isSlow()) {
      // A slow leader is better than one that callers cannot find, but a stalled one is not.
      return now >= retryNanos
          && (leadership.isStalled() || (delays.isFarSlowerThan(follower) && findable == now));
    } else if (!leaving) {
      return follower.equals(settings.preferredLeader()) && findable == now && isCalm(now);
    }
    return now - leaveNanos >= 2 * POLL_NANOS
        || (!delays.doubts(follower)
            && leadership.replicas().stream()
                .allMatch(
                    peer -> peer.equals(settings.self()) || findableNanos(peer, now) >= findable));
  }

  /** From now on any follower that keeps up may take over. */
  void leave() {
    leaveNanos = env.clock().nanos();
    leaving = true;
    polledIndex = leadership.appliedIndex();
  }

  boolean holdsCalls() {
    return step == Step.FINISHING || holdsProposals();
  }

  /** One more entry would leave the successor's log behind, and cost it the election. */
  boolean holdsProposals() {
    return step == Step.WAITING_FOR_SUCCESSOR || step == Step.ELECTING;
  }

  void answered(long call, ReplicaStatus status) {
    if (status.term() != term || status.state() != ReplicaStatus.State.FOLLOWER) {
      return;
    }
    long now = env.clock().nanos();
    Address follower = status.replica();
    if (step == Step.WATCHING && call == poll && status.appliedIndex() >= dueIndex) {
      keptUpNanos.put(follower, now);
      if (maySucceed(follower, now)) {
        begin(follower, now);
      }
    } else if (step == Step.WAITING_FOR_SUCCESSOR
        && follower.equals(successor)
        && !leadership.isCommitting()
        && status.appliedIndex() >= leadership.appliedIndex()) {
      enter(Step.ELECTING, now);
      leadership.urgeElection(successor, term);
    }
  }

  /**
   * Each attempt doubles the calm that the next needs. So a preferred replica that cannot keep the
   * lead, or servers whose files prefer each other, cost fewer and fewer changes.
   */
  private boolean isCalm(long now) {
    if (now - attemptNanos > FORGIVE_NANOS + 4 * (CALM_NANOS << attempts)) {
      attempts = 0;
    }
    return now - calmSinceNanos >= CALM_NANOS << attempts;
  }

  private void begin(Address follower, long now) {
    if (delays.isSlow()) {
      LOG.warn("{} is far slower than its peers. {}", settings.name(), delays.sentences().get(0));
    }
    LOG.info("{} hands over to {}", settings.name(), follower);
    successor = follower;
    attempts = Math.min(attempts + 1, MOST_DOUBLINGS);
    attemptNanos = now;
    enter(Step.FINISHING, now);
  }

  private void enter(Step next, long now) {
    step = next;
    boolean isLast = leaving || next == Step.ELECTING || delays.isSlow();
    long usualNanos = isLast ? LAST_STEP_NANOS : STEP_NANOS;
    // Renewals are held too, so a slow leader spends no more on the step that it can do without.
    stepEndNanos = now + (next == Step.FINISHING ? usualNanos : allowing(usualNanos));
    pollNanos = now;
  }

  private void watch() {
    step = Step.WATCHING;
    calmSinceNanos = env.clock().nanos();
    pollNanos = calmSinceNanos;
  }

  /** Returns when another turn is needed. */
  long endTurn() {
    if (step == Step.NOT_LEADING || (step == Step.WATCHING && !wantsSuccessor())) {
      return Long.MAX_VALUE;
    }
    long now = env.clock().nanos();
    if (step == Step.FINISHING && now >= stepEndNanos && delays.isSlow()) {
      // Calls that are left over go to the successor, as after any election.
      enter(Step.WAITING_FOR_SUCCESSOR, now);
    }
    if (holdsCalls() && now >= stepEndNanos) {
      LOG.info("{} goes on leading, as {} did not take over in time", settings.name(), successor);
      // However often this fails, calls are held for a small part of the time.
      retryNanos = now + Math.max(SLOW_RETRY_NANOS, 4 * (now - attemptNanos));
      watch();
    }
    if (step == Step.FINISHING && leadership.isSettled()) {
      enter(Step.WAITING_FOR_SUCCESSOR, now);
      leadership.announceCommits();
    }
    if (step == Step.WATCHING) {
      return pollFollowers(now);
    }
    if (step != Step.WAITING_FOR_SUCCESSOR) {
      return stepEndNanos;
    }
    if (now >= pollNanos) {
      pollNanos = now + SUCCESSOR_POLL_NANOS;
      env.send(successor, new Request(++poll, STATUS));
    }
    return pollNanos;
  }

  private boolean wantsSuccessor() {
    Address preferred = settings.preferredLeader();
    return leaving || (preferred != null && !preferred.equals(settings.self())) || isSlow();
  }

  private boolean isPreferredButSlow(Address replica) {
    return replica.equals(settings.preferredLeader()) && delays.doubts(replica);
  }

  private long pollFollowers(long now) {
    if (now < pollNanos) {
      return pollNanos;
    }
    pollNanos = now + allowing(POLL_NANOS);
    poll++;
    dueIndex = polledIndex;
    polledIndex = leadership.appliedIndex();
    for (Address replica : leadership.replicas()) {
      if (!replica.equals(settings.self())) {
        Long keptUp = keptUpNanos.get(replica);
        if (keptUp == null || now - keptUp > LAGGING_NANOS || isPreferredButSlow(replica)) {
          calmSinceNanos = now;
        }
        env.send(replica, new Request(poll, STATUS));
      }
    }
    return pollNanos;
  }
}
