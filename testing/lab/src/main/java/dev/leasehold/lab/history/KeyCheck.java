package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Row.Outcome;
import dev.leasehold.lab.history.Violation.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Checks one key's history.
 *
 * <p>Every answer names its version of the key, so the order of the calls is given and need not be
 * searched for. What remains is to see that the versions form one chain of real writes, and that
 * the chain fits real time: no call may end before one that precedes it has begun.
 */
final class KeyCheck {
  private final int key;
  private final Timeline timeline;
  private final Writes writes;
  private @Nullable Version[] byCount = {};
  private @Nullable Call finalRead;
  private long unidentified;

  KeyCheck(int key, Timeline timeline) {
    this.key = key;
    this.timeline = timeline;
    this.writes = new Writes(key, timeline);
  }

  /** Checks the calls, gives the key's transfers to the graph, and its gold to the ledger. */
  void run(Iterable<Call> calls, Transfers transfers, Ledger ledger, Findings findings) {
    try {
      List<Version> chain = chain(calls);
      explain(chain);
      checkOrder(chain);
      transfers.add(chain, unidentified == 0 ? writes.all() : List.of());
      ledger.add(key, chain.get(chain.size() - 1).state, writes.all(), unidentified);
    } catch (Broken broken) {
      broken.report(key, findings);
      ledger.giveUp();
    }
  }

  /** Returns the versions that the answers show, oldest first. */
  private List<Version> chain(Iterable<Call> calls) throws Broken {
    for (Call call : calls) {
      if (!call.isRead()) {
        writes.add(call);
      } else if (call.outcome() == Outcome.FINAL_READ) {
        finalRead = call;
      }
    }
    if (finalRead == null) {
      throw new Broken(Kind.NO_FINAL_READ, "it was not read at the end");
    }
    byCount = new Version[writes.all().size() + 1];
    for (Write write : writes.all()) {
      if (write.answer != null) {
        noteAnswer(write, write.answer);
      }
    }
    for (Call call : calls) {
      if (call.isRead()) {
        noteSighting(call, call);
      }
    }
    if (byCount[0] == null) {
      byCount[0] = new Version(State.initial(key), finalRead);
    }
    List<Version> chain = Arrays.stream(byCount).filter(Objects::nonNull).toList();
    Version last = chain.get(chain.size() - 1);
    if (last.state.writes() > finalRead.state(key).writes()) {
      throw new Broken(Kind.LOST_WRITE, "the store has gone back", last.shownBy, finalRead);
    }
    return chain;
  }

  private void noteAnswer(Write write, Call answer) throws Broken {
    State state = answer.state(key);
    long change = answer.change(key);
    if (answer.outcome() == Outcome.APPLIED) {
      Version version = noteSighting(write.sent, answer);
      version.madeBy = List.of(write);
      write.placed = true;
      var before =
          new State(state.balance() - change, state.writes() - 1, state.digest() ^ write.tag());
      version(before, answer);
    } else if (key == answer.key()) {
      if (state.allows(change)) {
        throw new Broken(Kind.WRONG_DECISION, "a write was refused without cause", answer);
      }
      noteSighting(write.sent, answer);
    }
  }

  /** Notes that the answer's version was current at some time between these two. */
  private Version noteSighting(Call sent, Call answer) throws Broken {
    Version version = version(answer.state(key), answer);
    version.existedBy = Bound.earlier(version.existedBy, new Bound(timeline.end(answer), answer));
    version.lastedUntil = Bound.later(version.lastedUntil, new Bound(timeline.start(sent), sent));
    return version;
  }

  private Version version(State state, Call shownBy) throws Broken {
    if (state.writes() >= byCount.length) {
      throw new Broken(
          Kind.APPLIED_TWICE,
          "it counts more writes than the " + (byCount.length - 1) + " sent",
          shownBy);
    }
    if (state.writes() < 0 || (state.writes() == 0 && !state.equals(State.initial(key)))) {
      throw new Broken(Kind.IMPOSSIBLE_VALUE, "it was loaded with " + State.initial(key), shownBy);
    }
    if (state.balance() < 0) {
      throw new Broken(Kind.WRONG_DECISION, "it was overdrawn", shownBy);
    }
    Version known = byCount[(int) state.writes()];
    if (known == null) {
      known = new Version(state, shownBy);
      byCount[(int) state.writes()] = known;
    } else if (!known.state.equals(state)) {
      throw new Broken(
          Kind.FORKED_KEY, "it held both " + known.state + " and " + state, known.shownBy, shownBy);
    }
    return known;
  }

  /** Finds the writes behind the versions that no write's answer accounts for. */
  private void explain(List<Version> chain) throws Broken {
    for (int i = chain.size() - 1; i > 0; i--) {
      Version from = chain.get(i - 1);
      Version to = chain.get(i);
      from.existedBy = Bound.earlier(from.existedBy, Objects.requireNonNull(to.existedBy));
      if (to.madeBy.isEmpty() && to.state.writes() == from.state.writes() + 1) {
        to.madeBy = List.of(writes.identify(from.state, to.state, to.shownBy));
      }
    }
    writes.gatherSuspects();
    for (int i = 1; i < chain.size(); i++) {
      Version from = chain.get(i - 1);
      Version to = chain.get(i);
      if (to.madeBy.isEmpty()) {
        long aroundNanos = from.lastedUntil == null ? 0 : from.lastedUntil.nanos();
        long byNanos = Objects.requireNonNull(to.existedBy).nanos();
        to.madeBy = writes.identifyAll(from.state, to.state, aroundNanos, byNanos, to.shownBy);
        unidentified += to.state.writes() - from.state.writes() - to.madeBy.size();
      }
    }
  }

  /** Gives each version the earliest time that it can have, and fails if that is too late. */
  private void checkOrder(List<Version> chain) throws Broken {
    Bound earliest = null;
    for (Version version : chain) {
      for (Write write : version.madeBy) {
        earliest = Bound.later(earliest, new Bound(timeline.start(write.sent), write.sent));
      }
      Bound latest = version.existedBy;
      if (earliest != null && latest != null && earliest.nanos() > latest.nanos()) {
        throw new Broken(
            Kind.NOT_LINEARIZABLE,
            "the second call began after the first had ended, yet took effect before it",
            latest.call(),
            earliest.call());
      }
      if (version.lastedUntil != null) {
        earliest = Bound.later(earliest, version.lastedUntil);
      }
      version.lastedUntil = earliest;
    }
  }
}
