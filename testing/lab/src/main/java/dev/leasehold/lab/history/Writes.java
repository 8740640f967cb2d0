package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Row.Outcome;
import dev.leasehold.lab.history.Violation.Kind;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/** The writes that were sent to one key, and the search for those that landed unheard of. */
final class Writes {
  /** A 64-bit digest tells apart the subsets of this many writes, with 16 bits to spare. */
  private static final int MAX_SUSPECTS = 48;

  private record Unplaced(long startNanos, long tag) {}

  private final int key;
  private final Timeline timeline;
  private final Map<Long, Write> byTag = new HashMap<>();
  private final NavigableSet<Unplaced> unplaced =
      new TreeSet<>(
          Comparator.comparingLong(Unplaced::startNanos).thenComparingLong(Unplaced::tag));

  Writes(int key, Timeline timeline) {
    this.key = key;
    this.timeline = timeline;
  }

  /** Joins an attempt to the others at the same write. */
  void add(Call attempt) throws Broken {
    Write write = byTag.computeIfAbsent(State.tag(attempt.operation()), t -> new Write(attempt));
    if (attempt.outcome() != Outcome.NOT_APPLIED
        && (write.sent.outcome() == Outcome.NOT_APPLIED
            || timeline.start(attempt) < timeline.start(write.sent))) {
      write.sent = attempt;
    }
    if (!attempt.isAnswered()) {
      return;
    }
    Call other = write.answer;
    if (other != null && !sameAnswer(other, attempt)) {
      boolean twice = write.isAcknowledged() && attempt.outcome() == Outcome.APPLIED;
      throw twice && other.state(key).writes() != attempt.state(key).writes()
          ? new Broken(Kind.APPLIED_TWICE, "a retry ran again", other, attempt)
          : new Broken(Kind.RETRY_DIFFERS, "one request got two answers", other, attempt);
    }
    if (other == null || timeline.end(attempt) < timeline.end(other)) {
      write.answer = attempt;
    }
  }

  private boolean sameAnswer(Call one, Call other) {
    int shown = one.outcome() == Outcome.REFUSED ? one.key() : key;
    return one.outcome() == other.outcome() && one.state(shown).equals(other.state(shown));
  }

  Collection<Write> all() {
    return byTag.values();
  }

  /** Returns the one write that leads from a state to the next, which nobody was told of. */
  Write identify(State from, State to, Call shownBy) throws Broken {
    Write write = byTag.get(from.digest() ^ to.digest());
    if (write == null || from.balance() + write.sent.change(key) != to.balance()) {
      throw new Broken(Kind.IMPOSSIBLE_VALUE, "no write leads from " + from + " to " + to, shownBy);
    }
    if (write.placed) {
      throw new Broken(
          Kind.APPLIED_TWICE,
          "a write ran again, as number " + to.writes(),
          write.telling(),
          shownBy);
    }
    if (!write.isUnknown()) {
      throw new Broken(
          Kind.APPLIED_AFTER_NO, "a write ran as number " + to.writes(), write.telling(), shownBy);
    }
    write.placed = true;
    return write;
  }

  /** Starts the search for runs of several writes, among those that have no place yet. */
  void gatherSuspects() {
    for (Write write : all()) {
      if (write.isUnknown() && !write.placed) {
        unplaced.add(unplaced(write));
      }
    }
  }

  /**
   * Returns the writes that lead from a state to a later one, in no order, or nothing if there are
   * too many suspects to tell.
   *
   * @param aroundNanos about when they must have been sent
   * @param byNanos when they had all taken effect
   */
  List<Write> identifyAll(State from, State to, long aroundNanos, long byNanos, Call shownBy)
      throws Broken {
    var possible = unplaced.headSet(new Unplaced(byNanos, Long.MAX_VALUE), true);
    List<Write> suspects = nearest(possible, Math.min(aroundNanos, byNanos));
    long count = to.writes() - from.writes();
    long[] tags = suspects.stream().mapToLong(Write::tag).toArray();
    for (long subset : Subsets.withXor(tags, from.digest() ^ to.digest())) {
      List<Write> found = Subsets.select(suspects, subset);
      long change = found.stream().mapToLong(write -> write.sent.change(key)).sum();
      if (found.size() == count && from.balance() + change == to.balance()) {
        for (Write write : found) {
          write.placed = true;
          unplaced.remove(unplaced(write));
        }
        return found;
      }
    }
    long enough = Math.max(count, MAX_SUSPECTS + 1);
    if (possible.stream().limit(enough).count() < enough) {
      throw new Broken(
          Kind.IMPOSSIBLE_VALUE,
          "no writes of unknown outcome lead from " + from + " to " + to,
          shownBy);
    }
    return List.of();
  }

  private List<Write> nearest(NavigableSet<Unplaced> possible, long nanos) {
    var pivot = new Unplaced(nanos, 0);
    return Stream.concat(
            possible.headSet(pivot, false).descendingSet().stream().limit(MAX_SUSPECTS),
            possible.tailSet(pivot, true).stream().limit(MAX_SUSPECTS))
        .sorted(Comparator.comparingLong(each -> Math.abs(each.startNanos() - nanos)))
        .limit(MAX_SUSPECTS)
        .map(each -> Objects.requireNonNull(byTag.get(each.tag())))
        .toList();
  }

  private Unplaced unplaced(Write write) {
    return new Unplaced(timeline.start(write.sent), write.tag());
  }
}
