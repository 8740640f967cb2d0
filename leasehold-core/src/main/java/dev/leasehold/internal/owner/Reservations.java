package dev.leasehold.internal.owner;

import dev.leasehold.internal.key.Agenda;
import dev.leasehold.internal.key.Batch;
import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.KeyState;
import dev.leasehold.internal.key.Relay;
import dev.leasehold.internal.key.Reservation;
import dev.leasehold.internal.key.Stage;
import dev.leasehold.internal.key.Transition.Hold;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Timing;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds a key for lambdas, which run in their callers' processes, and takes their results.
 *
 * <p>The value has to visit each such process in turn. So the requests that are next to each other
 * in the queue share a {@link Relay}, in which each visit takes one trip and not two. The key's
 * other writes go on between relays. Safety rests on none of this, since a result commits only on
 * the state that it names. See journal/calls/lambda-relay.md.
 */
final class Reservations {
  /** Other writes wait for one trip more than this. */
  private static final int MOST_IN_A_RELAY = 4;

  /**
   * Members that reach this one may not reach each other, and each such trip then holds its key
   * until the turn lapses. So relays pause while that takes over one part in this many of the time.
   */
  private static final int TIME_PER_LAPSED_TIME = 16;

  /** The time by which that is judged. A few lapses in it pause nothing. */
  private static final long LAPSES_WINDOW_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  private final Context context;
  private final Agenda agenda;
  private final Jobs jobs;
  private final Writer writer;

  private long relaysFromNanos = Long.MIN_VALUE;

  Reservations(Context context, Agenda agenda, Jobs jobs, Writer writer) {
    this.context = context;
    this.agenda = agenda;
    this.jobs = jobs;
    this.writer = writer;
  }

  /** Grants a request whose turn has come, together with those just behind it. */
  void reserve(Job request, KeyState state) {
    long nowNanos = context.now();
    if (mayHold(request, state, nowNanos)) {
      List<Result.NextInLine> line = lineUp(request, state, nowNanos);
      long member = request.forward.fromMember();
      agenda.lookBy(
          state, state.reserve(member, request.forward.call(), nowNanos, request.expiresNanos()));
      jobs.answer(request, new Result.Reserved(state.draft().name, state.draft().value, line));
    }
  }

  /** If a request may not hold its key now, it has been turned away or is resumed later. */
  private boolean mayHold(Job request, KeyState state, long nowNanos) {
    Reservation last = state.reservation();
    if (last != null
        && nowNanos + 2 * last.lengthNanos() > request.expiresNanos()
        && state.queue.size() > 0) {
      // A long queue's head is always about to time out, and would hold the key for nothing.
      jobs.answer(request, Result.Plain.EXPIRED);
      return false;
    }
    return jobs.isInOrder(request);
  }

  /**
   * Moves the requests at the front of the queue into a relay, and returns them. Nobody waits
   * behind one whose code will run aside.
   */
  private List<Result.NextInLine> lineUp(Job first, KeyState state, long nowNanos) {
    List<Result.NextInLine> line = new ArrayList<>();
    // Code on a large value takes longer than its trips, and a key that is to move should do so
    // soon.
    int most =
        SideThread.isLarge(state.draft().value.size())
                || state.heir() != null
                || nowNanos < relaysFromNanos
            ? 1
            : MOST_IN_A_RELAY;
    Job last = first;
    while (line.size() + 1 < most && !last.forward.retry()) {
      Job next = state.queue.first();
      if (next == null || next.ask() != Ask.Plain.RESERVE) {
        break;
      }
      state.queue.removeFirst();
      next.enter(Stage.ACTIVE);
      if (mayHold(next, state, nowNanos)) {
        state.queue.relay = state.queue.relay != null ? state.queue.relay : new Relay();
        state.queue.relay.add(next);
        line.add(new Result.NextInLine(next.caller(), next.forward.call()));
        last = next;
      }
    }
    return line;
  }

  /**
   * A member has one request out on a key, and none while it computes. So one that is older than
   * this request or result has been given up, or answered by a relay that has lapsed since. It
   * would hold the key in its turn for a caller that no longer listens.
   */
  void dropEarlierRequest(Job job, KeyState state) {
    Job earlier = state.queue.reservationAskedBy(job.forward.fromMember());
    if (earlier != null && earlier.forward.call() < job.forward.call()) {
      jobs.answer(earlier, Result.Plain.EXPIRED);
    }
  }

  /** Deals with a lambda's result, and returns true, if the key is reserved for its caller. */
  boolean takeResult(Job result, KeyState state) {
    Reservation reservation = state.reservation();
    Relay relay = state.queue.relay;
    if (reservation == null) {
      return false;
    } else if (relay != null && relay.keepsForLater(result)) {
      return true;
    }
    Ask.Swap swap = (Ask.Swap) result.ask();
    boolean isNew = !result.wasResumed();
    if (isNew && swap.after() == state.draft().name) {
      reservation.resultOnNewestState();
    }
    boolean inTime =
        state.hold() == Hold.RESERVED && reservation.member() == result.forward.fromMember();
    if (inTime) {
      confirmTurn(relay);
      runOrQueue(result, state);
    } else if (isNew) {
      dropEarlierRequest(result, state);
    }
    if (isNew && swap.endsReservation()) {
      reservation.resultCame(inTime);
      if (inTime) {
        endTurn(state, reservation);
      }
    }
    return inTime;
  }

  /** Hears that a member has no further result for the reservation that this call asked for. */
  void turnIsOver(long request, KeyState state) {
    Reservation reservation = state.reservation();
    Relay relay = state.queue.relay;
    if (reservation != null && state.hold() == Hold.RESERVED && reservation.request() == request) {
      confirmTurn(relay);
      reservation.resultOnNewestState();
      endTurn(state, reservation);
      agenda.wake(state);
    } else if (relay != null) {
      relay.endEarly(request);
    }
  }

  private void confirmTurn(@Nullable Relay relay) {
    Job request = relay == null ? null : relay.confirm();
    if (request != null) {
      jobs.dismiss(request);
    }
  }

  private void runOrQueue(Job result, KeyState state) {
    Batch open = state.open();
    if (writer.startsLookUp(result, state)
        || state.queue.startsWithResult()
        || (open != null && open.isFull())) {
      // Any write that passed it would void it and the rest of its chain, even during a look-up.
      state.queue.addAfterResults(result);
    } else if (jobs.isInOrder(result)) {
      writer.run(result, state);
    }
  }

  private void endTurn(KeyState state, Reservation reservation) {
    long nowNanos = context.now();
    Relay.Turn turn = state.queue.relay == null ? null : state.queue.relay.next();
    if (turn == null) {
      end(state, nowNanos);
      return;
    }
    Forward asked = turn.request.forward;
    reservation.beginTurn(asked.fromMember(), asked.call(), nowNanos, turn.request.expiresNanos());
    agenda.lookBy(state, reservation.untilNanos());
    for (Job result : turn.earlyResults) {
      if (!result.isAnswered()) {
        result.enter(Stage.ACTIVE);
        if (!takeResult(result, state)) {
          jobs.resume(result);
        }
      }
    }
    if (turn.isOver()) {
      turnIsOver(asked.call(), state);
    }
  }

  /** Frees the key. A member that the value may not have reached gets it from here later. */
  private void end(KeyState state, long nowNanos) {
    List<Relay.Turn> untaken = state.queue.relay == null ? List.of() : state.queue.relay.untaken();
    state.queue.relay = null;
    for (int i = untaken.size() - 1; i >= 0; i--) {
      Relay.Turn turn = untaken.get(i);
      if (turn.hasBegun()) {
        jobs.dismiss(turn.request);
        turn.earlyResults.forEach(result -> jobs.answer(result, Result.Plain.CONFLICT));
      } else if (!turn.request.isAnswered()) {
        turn.request.enter(Stage.ACTIVE);
        state.queue.addFirst(turn.request);
      }
    }
    state.endReservation(nowNanos);
  }

  /** Many keys' turns can lapse at once, and that pauses relays no longer than one does. */
  private void countLapse(Reservation reservation, long nowNanos) {
    relaysFromNanos =
        Math.min(nowNanos, Math.max(relaysFromNanos, nowNanos - LAPSES_WINDOW_NANOS))
            + TIME_PER_LAPSED_TIME * reservation.lengthNanos();
  }

  /** Ends a reservation that has lapsed, and stops waiting for a result that is overdue. */
  void timeOut(KeyState state, long nowNanos) {
    Reservation reservation = state.reservation();
    if (reservation == null) {
      return;
    }
    if (state.hold() == Hold.RESERVED && nowNanos >= reservation.untilNanos()) {
      if (state.queue.relay != null && state.queue.relay.isUnconfirmed()) {
        countLapse(reservation, nowNanos);
      }
      end(state, nowNanos);
    }
    if (nowNanos >= reservation.resultDueNanos()) {
      reservation.stopAwaiting();
    }
    if (state.hold() == Hold.RESERVED) {
      agenda.lookBy(state, reservation.untilNanos());
    } else if (reservation.resultDueNanos() != 0) {
      agenda.lookBy(state, reservation.resultDueNanos());
    }
  }
}
