package dev.leasehold.internal.rpc;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.WaitingCall.Kind;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The calls to one group, and what is known of its leader. Each call is sent until it is answered
 * or cancelled, so it must be safe to repeat. Its reply runs once at most, and never inside the
 * method that made the call.
 *
 * <p>Silence is judged for the group, and is met with probes, never with the requests themselves. A
 * leader is left only when it says so, when its connection fails, or when it is silent and another
 * replica claims to lead. So an overloaded leader gets each request about once.
 */
public final class ReplicaGroup {

  /** The most calls that are sent again in 100 ms on the guess that they were lost. */
  static final int MOST_GUESSES = 32;

  /** The most of those that may be parked calls which a lease could still be holding up. */
  static final int MOST_EARLY_GUESSES = 1;

  private static final long LONGEST_SILENCE_NANOS = 500 * Timing.MILLISECOND_NANOS;
  private static final long SILENCE_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long PARKED_SILENCE_NANOS = 250 * Timing.MILLISECOND_NANOS;

  /**
   * A leader has no successor this soon after it was heard. To ask its followers, a member must
   * dial them, and under load a fleet's TLS handshakes would turn a short delay into a long one.
   */
  private static final long ELECTION_NANOS = 500 * Timing.MILLISECOND_NANOS;

  private static final long SEARCH_NANOS = 50 * Timing.MILLISECOND_NANOS;
  private static final long OUTAGE_NANOS = 2000 * Timing.MILLISECOND_NANOS;
  private static final long OUTAGE_SEARCH_NANOS = 250 * Timing.MILLISECOND_NANOS;
  private static final long REFUSED_NANOS = 10 * Timing.MILLISECOND_NANOS;
  private static final long LOST_NANOS = 200 * Timing.MILLISECOND_NANOS;
  private static final long PARKED_LOST_NANOS = 1000 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_PAUSE_NANOS = 4000 * Timing.MILLISECOND_NANOS;

  /** Coordinators that have restarted listen for witnesses for only a second. */
  private static final long TELL_ALL_GAP_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /** A {@link Convoy} with such gaps has met a queue, which probes and resends would lengthen. */
  private static final long LEAST_EXPLAINING_GAP_NANOS = 20 * Timing.MILLISECOND_NANOS;

  private static final int MOST_DOUBLINGS = 5;

  private final Rpc rpc;
  private final GroupId id;
  private final Replicas replicas;
  private final Probes probes;
  private final RoundTrip anyRoundTrip = new RoundTrip();
  private final Window window;
  private final CallList active = new CallList();
  private final HeldCalls queued = new HeldCalls();
  private final CallList parked = new CallList();
  private final CallList anywhere = new CallList();

  private @Nullable Address leader;
  private Address anyReplica;
  private Runnable whenSilent = () -> {};
  private boolean elects = true;
  private @Nullable Message finalAnswer;

  /** When the leader last replied, or was first waited for. */
  private long progressNanos;

  /** Cancelling does not clear it, or a run of impatient calls would never notice the silence. */
  private boolean replyOwed;

  /** When the leader last sent anything, if only the answer to a probe. */
  private long heardNanos = -ELECTION_NANOS;

  private long probedNanos = -ELECTION_NANOS;
  private long triedNanos = -ELECTION_NANOS;
  private long followedNanos = Long.MIN_VALUE;
  private long usualReplyNanos;

  /** How long the leader's recent answers show that a call may wait there, and until when. */
  private long delayNanos;

  private long delayUntilNanos = Long.MIN_VALUE;

  /** When the newest call that has been answered was sent. Older ones may have been lost. */
  private long overtakingNanos;

  private long tellAllNanos = Long.MAX_VALUE;
  private int guesses;
  private long guessesSinceNanos;

  ReplicaGroup(Rpc rpc, GroupId id, List<Address> replicas) {
    if (replicas.isEmpty()) {
      throw new IllegalArgumentException("A replica group needs at least one address");
    }
    this.rpc = rpc;
    this.id = id;
    this.replicas = new Replicas(rpc.book, id, replicas);
    this.window = new Window(rpc.leastWindow);
    this.probes = new Probes(rpc, id, longestSearchGapNanos());
    List<Address> present = rpc.book.of(id, replicas);
    this.leader = present.get(0);
    this.anyReplica = present.get(rpc.env.random().nextInt(present.size()));
  }

  /** Calls the leader. */
  public Call call(Message body, Consumer<Message> reply) {
    boolean fits = queued.size() == 0 && window.hasRoom(active.size);
    return start(Kind.LEADER, fits ? active : queued.lineOf(body), body, reply);
  }

  /** Calls whichever replica answers. */
  public Call callAny(Message body, Consumer<Message> reply) {
    return start(Kind.ANY, anywhere, body, reply);
  }

  /**
   * Calls the leader, which may keep the request for seconds. It is repeated after 1, 2 and then
   * every 4 seconds, in case it was lost, and at once when the leader changes.
   */
  public Call callParked(Message body, Consumer<Message> reply) {
    return start(Kind.PARKED, parked, body, reply);
  }

  /** Returns every address at which a replica may be, which follows replacements. */
  public List<Address> addresses() {
    return replicas.all();
  }

  /** Whether no replica is known to lead, so that calls to the leader cannot be sent. */
  boolean lacksLeader() {
    return leader == null;
  }

  /** Whether the leader has reported a queue that is too long, and has not caught up since. */
  boolean isOverrun() {
    return window.overrunNanos(rpc.now()) > 0;
  }

  /** Returns how far apart a queue on the way to the leader has its requests sent. */
  long gapNanos() {
    return rpc.gapNanos(leader);
  }

  /** Hears that a replica has just acted as the leader, which saves looking for it. */
  public void heardFromLeader(Address replica) {
    if (!replica.equals(leader) && replicas.all().contains(replica)) {
      follow(replica, rpc.now());
    }
  }

  /** Asks the lease group's leader, if it is known, for news of the {@link AddressBook}. */
  public void askForServers() {
    if (leader != null) {
      rpc.env.send(leader, rpc.book.question());
    }
  }

  /**
   * Tells the lease group's leader, or else all of its replicas, of a member's {@link Sightings}.
   */
  public void tellSightings() {
    rpc.book.sightings().tell(rpc.env, leader == null ? replicas.all() : List.of(leader), true);
  }

  /** Has them told to every replica that is asked who leads, since all may have restarted. */
  public void tellSightingsWhileSearching() {
    tellAllNanos = Long.MIN_VALUE;
  }

  /** Runs a task each time that calls wait and no leader answers. */
  public void whenSilent(Runnable task) {
    whenSilent = task;
  }

  /** Says that every replica serves, so that leaving a silent one need not wait for an election. */
  public void holdsNoElections() {
    elects = false;
  }

  /** Sends nothing more. Each waiting or later call ends with this answer instead. */
  public void retire(Message answer) {
    finalAnswer = answer;
    rpc.groups.remove(this);
    for (CallList calls : List.of(active, queued.lasting, queued.perishable, parked, anywhere)) {
      calls.forEach(call -> endLater(call, answer));
    }
  }

  private void endLater(WaitingCall call, Message answer) {
    rpc.afterPause(
        () -> {
          if (call.list != null) {
            end(call);
            call.reply.accept(answer);
          }
        });
  }

  /** Any replica may win the next election, and by then names may no longer resolve. */
  void expectReplicas() {
    replicas.listed().forEach(rpc.env::expect);
  }

  void findLeader() {
    if (leader != null) {
      probes.send(leader, rpc.now());
    }
  }

  private Call start(Kind kind, CallList list, Message body, Consumer<Message> reply) {
    long now = rpc.now();
    leaveReplacedLeader();
    if (!awaitsReply()) {
      window.idle(now);
    }
    if (!replyOwed && (kind == Kind.LEADER || (kind == Kind.PARKED && parked.size == 0))) {
      progressNanos = now;
      replyOwed = kind == Kind.LEADER;
    }
    WaitingCall call = new WaitingCall(this, kind, new Request(rpc.nextId(), id, body), reply);
    rpc.waiting.put(call.request.call(), call);
    list.add(call);
    boolean isHeld = kind == Kind.LEADER && list != active;
    if (finalAnswer != null) {
      endLater(call, finalAnswer);
    } else if (!isHeld) {
      send(call, now);
    } else {
      call.heldNanos = now;
    }
    if (leader == null || (isHeld && active.size == 0)) {
      rpc.checkBy(probeNanos());
    }
    return call;
  }

  void cancel(WaitingCall call) {
    if (call.list == active && call.sentTo != null && mayWait()) {
      window.abandoned(call.sentNanos);
    }
    end(call);
  }

  private void end(WaitingCall call) {
    if (call.list == null) {
      return;
    }
    call.list.remove(call);
    rpc.waiting.remove(call.request.call());
    sendQueued();
  }

  private void sendQueued() {
    while (queued.size() > 0 && window.hasRoom(active.size)) {
      long now = rpc.now();
      WaitingCall next = queued.remove(now);
      active.add(next);
      send(next, now);
    }
  }

  private void send(WaitingCall call, long now) {
    if (finalAnswer != null || rpc.closed) {
      return;
    }
    if (call.kind == Kind.ANY && replicas.excludes(anyReplica)) {
      List<Address> all = replicas.all();
      anyReplica = all.get(rpc.env.random().nextInt(all.size()));
    }
    Address to = call.kind == Kind.ANY ? anyReplica : leader;
    call.sentTo = to;
    if (to == null) {
      return;
    }
    long lostNanos =
        switch (call.kind) {
          case LEADER -> Math.max(LOST_NANOS, 4 * usualReplyNanos);
          case ANY ->
              Math.max(
                  Math.max(SILENCE_NANOS, 4 * rpc.fleetGapNanos()), anyRoundTrip.patienceNanos());
          case PARKED -> PARKED_LOST_NANOS;
        };
    call.sentNanos = now;
    call.firstSentNanos = Math.min(call.firstSentNanos, now);
    if (call.heldNanos <= now) {
      // The wait for a leader was no queue.
      call.queuedNanos = now - Math.max(call.heldNanos, followedNanos);
    }
    call.resendNanos = now + backOff(lostNanos, call.tries++);
    rpc.checkBy(Math.min(call.resendNanos, now + SILENCE_NANOS));
    Request plain = call.request;
    LogMark seen = rpc.book.sightings().of(id);
    call.shown = seen;
    Request request = seen == null ? plain : new Request(plain.call(), id, plain.body(), seen);
    rpc.send(to, call, request, now);
  }

  private static long backOff(long nanos, int tries) {
    return Math.min(nanos << Math.min(tries, MOST_DOUBLINGS), LONGEST_PAUSE_NANOS);
  }

  /**
   * Only a shard tells its part, so only then is the rest of the last copy's time the network's.
   */
  private static Spent spentOn(WaitingCall call, Reply reply, long now) {
    long untoldNanos = now - call.sentNanos - reply.spent().nanos();
    return reply
        .spent()
        .plus(Phase.NETWORK, untoldNanos < Spent.LEAST_NANOS ? 0 : untoldNanos)
        .plus(Phase.SHARD_QUEUE, call.queuedNanos);
  }

  void answered(WaitingCall call, Address from, Answer answer) {
    long now = rpc.now();
    if (answer instanceof Reply reply) {
      if (reply.mark() != null && id.isNamed()) {
        rpc.book
            .sightings()
            .answered(id, from.equals(call.sentTo) ? call.shown : null, reply.mark());
      }
      if (call.kind == Kind.LEADER) {
        window.answered();
        window.reached(call.firstSentNanos, now);
        reportedQueue(from, reply);
      }
      end(call);
      if (call.kind == Kind.ANY) {
        anyRoundTrip.took(now - call.firstSentNanos, now);
      } else {
        progressNanos = now;
        heardNanos = now;
        replyOwed = awaitsReply();
      }
      if (call.kind == Kind.LEADER) {
        long tookNanos = Math.min(now - call.sentNanos, LONGEST_PAUSE_NANOS / 4);
        if (call.tries == 1) {
          overtakingNanos = Math.max(overtakingNanos, call.sentNanos);
        }
        if (gapNanos() >= LEAST_EXPLAINING_GAP_NANOS) {
          allowFor(gapNanos() + 2 * tookNanos, now);
        }
        // The reply to a resent call may be to its first copy, so it proves only a lower bound.
        if (call.tries == 1 || tookNanos > usualReplyNanos) {
          usualReplyNanos += (tookNanos - usualReplyNanos) / 8;
        }
      }
      rpc.replyQueuedNanos = call.queuedNanos + reply.queuedMillis() * Timing.MILLISECOND_NANOS;
      rpc.replySpent = id.isShard() ? spentOn(call, reply, now) : Spent.NONE;
      call.reply.accept(reply.body());
      rpc.replyQueuedNanos = 0;
      rpc.replySpent = Spent.NONE;
    } else if (from.equals(call.sentTo)) {
      if (call.kind == Kind.ANY) {
        leaveAnyReplica(call);
        pause(call, now);
      } else if (answer instanceof NotLeader notLeader) {
        deposed(from, notLeader.leader(), now);
      } else {
        heardNanos = now;
        refused(call, now);
      }
    }
  }

  /** A call for which the narrower window has no room waits for one of the others to end. */
  private void refused(WaitingCall call, long now) {
    pause(call, now);
    call.heldNanos = Math.min(call.heldNanos, now);
    if (call.list == active) {
      window.refused(active.size, call.sentNanos, now);
      if (active.size > window.size()) {
        holdAgain(call);
      }
    }
  }

  private void holdAgain(WaitingCall call) {
    active.remove(call);
    queued.lineOf(call.request.body()).addFirst(call);
  }

  private void pause(WaitingCall call, long now) {
    long pauseNanos = backOff(REFUSED_NANOS, call.tries - 1);
    call.sentTo = null;
    // Pauses end on a common grid, so that many refusals cost one check and not one each.
    call.resendNanos = (now + pauseNanos) / REFUSED_NANOS * REFUSED_NANOS + REFUSED_NANOS;
    rpc.checkBy(call.resendNanos);
  }

  void probeAnswered(Address from, Answer answer) {
    long now = rpc.now();
    if (!probes.isAnsweredBy(answer, now)) {
      return;
    }
    long patienceNanos = probes.answered(from, answer, now);
    if (answer instanceof NotLeader notLeader) {
      Address hint = notLeader.leader();
      if (from.equals(leader)) {
        deposed(from, hint, now);
      } else if (hint != null) {
        if (replicas.learn(hint)) {
          probes.send(hint, now);
        }
        rpc.env.offerDetour(hint, from);
      }
    } else if (from.equals(leader)) {
      heardNanos = now;
      allowFor(patienceNanos, now);
      window.reached(probes.sentNanos(answer), now);
      if (queued.size() > 0 && now - progressNanos >= LOST_NANOS) {
        window.stalled(probes.sentNanos(answer), now);
      }
      sendQueued();
      if (awaitsReply()) {
        // The next check was put off while it was silent, and lost calls are resent only by one.
        rpc.checkBy(probeNanos());
      }
    } else if (leader == null || now - progressNanos >= SILENCE_NANOS) {
      follow(from, now);
    }
  }

  /** Hears a reply that has come too late for its call, which may have been another group's. */
  void answeredLate(Address from, Reply reply) {
    if (from.equals(leader)) {
      window.answeredLate();
      reportedQueue(from, reply);
      sendQueued();
    }
  }

  private void reportedQueue(Address from, Reply reply) {
    if (from.equals(leader) && mayWait()) {
      long now = rpc.now();
      long queuedNanos = reply.queuedMillis() * Timing.MILLISECOND_NANOS;
      window.queued(queuedNanos, active.size, now);
      if (queuedNanos > 0) {
        allowFor(2 * queuedNanos, now);
      }
    }
  }

  /** A lease could run out while its renewal was held back, or a lost one was waited for. */
  private boolean mayWait() {
    return !id.equals(GroupId.LEASES);
  }

  private void allowFor(long nanos, long now) {
    long untilNanos = now + Math.min(nanos, LONGEST_PAUSE_NANOS);
    if (untilNanos > delayUntilNanos && mayWait()) {
      delayUntilNanos = untilNanos;
      delayNanos = untilNanos - now;
    }
  }

  private void follow(Address newLeader, long now) {
    leader = newLeader;
    replicas.ledBy(newLeader);
    progressNanos = now;
    heardNanos = now;
    followedNanos = now;
    delayUntilNanos = now;
    window.restart();
    while (active.size > window.size()) {
      WaitingCall later = Objects.requireNonNull(active.newest);
      holdAgain(later);
      later.sentTo = null;
      later.tries = 0;
    }
    forEachAtLeader(
        call -> {
          call.tries = 0;
          send(call, now);
        });
    sendQueued();
  }

  /** A hint is checked with a probe, since stale hints can point at each other or at the dead. */
  private void deposed(Address former, @Nullable Address hint, long now) {
    loseLeader();
    if (hint != null && !hint.equals(former)) {
      replicas.learn(hint);
      probes.send(hint, now);
    }
    probedNanos = now;
    rpc.checkBy(probeNanos());
  }

  void disconnected(Address peer) {
    long now = rpc.now();
    probes.disconnected(peer);
    if (peer.equals(leader)) {
      loseLeader();
      rpc.checkBy(probeNanos());
    }
    anywhere.forEach(
        call -> {
          if (peer.equals(call.sentTo)) {
            leaveAnyReplica(call);
            pause(call, now);
          }
        });
  }

  private void leaveReplacedLeader() {
    if (leader != null && replicas.excludes(leader)) {
      loseLeader();
    }
  }

  private void loseLeader() {
    leader = null;
    forEachAtLeader(call -> call.sentTo = null);
  }

  private void forEachAtLeader(Consumer<WaitingCall> action) {
    active.forEach(action);
    parked.forEach(action);
  }

  private void leaveAnyReplica(WaitingCall failed) {
    if (anyReplica.equals(failed.sentTo)) {
      turnToNextReplica();
    }
  }

  /** Has the next {@link #callAny} go to another replica. */
  void turnToNextReplica() {
    List<Address> all = replicas.all();
    anyReplica = all.get((all.indexOf(anyReplica) + 1) % all.size());
  }

  void alsoTry(List<Address> addresses) {
    replicas.alsoTry(addresses);
  }

  /** Sends the probes and resends that are due, and asks for the next check. */
  void check(long now) {
    anywhere.forEach(
        call -> {
          if (now >= call.resendNanos) {
            leaveAnyReplica(call);
            send(call, now);
            whenSilent.run();
          }
          rpc.checkBy(call.resendNanos);
        });
    if (!awaitsReply() && parked.size == 0) {
      return;
    }
    leaveReplacedLeader();
    if (now >= probeNanos()) {
      probe(now);
      triedNanos = now;
    }
    rpc.checkBy(probeNanos());
    if (now - guessesSinceNanos >= SILENCE_NANOS) {
      guessesSinceNanos = now;
      guesses = 0;
    }
    if (leader != null) {
      resend(active, now);
      resend(parked, now);
    }
  }

  private boolean awaitsReply() {
    return active.size + queued.size() > 0;
  }

  private void probe(long now) {
    // A parked call is no sign of trouble, so the others are asked only if the leader is mute.
    boolean leaderOnly =
        (!awaitsReply() && heardNanos >= probedNanos)
            || (elects
                && now - heardNanos < ELECTION_NANOS
                && (!awaitsReply() || now - progressNanos < ELECTION_NANOS));
    if (!probes.sendDue(leader != null && leaderOnly ? List.of(leader) : replicas.all(), now)) {
      return;
    }
    if ((leader == null || !leaderOnly) && now >= tellAllNanos) {
      tellAllNanos = now + TELL_ALL_GAP_NANOS;
      rpc.book.sightings().tell(rpc.env, replicas.all(), true);
    }
    if (leader == null || !leaderOnly || heardNanos < probedNanos) {
      whenSilent.run();
    }
    probedNanos = now;
  }

  /** Leases run out if their group is found late. Other calls only wait a little longer. */
  private long longestSearchGapNanos() {
    return (id.equals(GroupId.LEASES) ? 1 : 2) * OUTAGE_SEARCH_NANOS;
  }

  private long probeNanos() {
    long soonestNanos = triedNanos + Math.max(SEARCH_NANOS, rpc.fleetGapNanos());
    return Math.max(wantedProbeNanos(), Math.max(soonestNanos, probes.nextNanos(replicas.all())));
  }

  private long wantedProbeNanos() {
    if (leader != null && isOverrun()) {
      // Its silence is explained, and a fleet's search would take the CPU that it lacks.
      long gapNanos = Math.min(2 * window.overrunNanos(rpc.now()), LONGEST_PAUSE_NANOS);
      return Math.max(probedNanos, Math.max(progressNanos, heardNanos)) + gapNanos;
    }
    // An outage that outlasts an election is not ended sooner by a thousand members probing.
    long outageNanos = probedNanos - Math.max(progressNanos, heardNanos);
    if (outageNanos > OUTAGE_NANOS) {
      return probedNanos
          + (outageNanos > 2 * OUTAGE_NANOS ? longestSearchGapNanos() : OUTAGE_SEARCH_NANOS);
    }
    if (leader == null) {
      return probedNanos + SEARCH_NANOS;
    }
    boolean calm = !awaitsReply() && heardNanos >= probedNanos;
    long silenceNanos =
        Math.max(
            calm ? PARKED_SILENCE_NANOS : SILENCE_NANOS,
            Math.min(2 * usualReplyNanos, LONGEST_SILENCE_NANOS));
    long dueNanos = Math.max(progressNanos, probedNanos) + silenceNanos;
    // A leader that has reported a queue is not silent until that has had time to pass.
    return Math.max(dueNanos, Math.min(delayUntilNanos, heardNanos + OUTAGE_NANOS));
  }

  private void resend(CallList calls, long now) {
    for (WaitingCall call = calls.oldest; call != null; call = call.newer) {
      if (call.sentTo == null) {
        if (now >= call.resendNanos) {
          send(call, now);
        }
        rpc.checkBy(call.resendNanos);
      } else if (now >= call.resendNanos && seemsLost(call, now)) {
        guesses++;
        send(call, now);
      }
    }
  }

  private boolean seemsLost(WaitingCall call, long now) {
    // A leader that has been mute since the last copy would only pile this one on top.
    if (heardNanos <= call.sentNanos || guesses >= MOST_GUESSES) {
      return false;
    }
    if (now < delayUntilNanos && now - call.sentNanos < delayNanos) {
      return false;
    }
    // Probes pass a large message, so their answers do not show that it has arrived.
    if (call.sentTo != null && rpc.env.mayBeQueued(call.sentTo, now - call.sentNanos)) {
      return false;
    }
    if (call.kind == Kind.PARKED) {
      return guesses < MOST_EARLY_GUESSES || now - call.sentNanos > LONGEST_PAUSE_NANOS;
    }
    // While the calls before it are being answered, it is only waiting in their queue.
    return overtakingNanos > call.sentNanos || now - progressNanos >= LOST_NANOS;
  }
}
