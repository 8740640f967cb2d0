package dev.leasehold.audit.check;

import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Checks one slot, whose writes are blind, so that their order is not known. Each value is written
 * once, so the calls that write and see it must fill one stretch of time that no other interrupts.
 * Absence is not unique, so for deletes it checks only that a fitting one exists.
 */
final class SlotCheck {
  /** The slot starts as if it had been deleted before the run. */
  private static final Fate BEGINNING =
      Fate.of(
          new Call(
              new Request(0, Kind.DELETE, 0, new int[] {0}, 0, Request.NO_ID),
              0,
              Long.MIN_VALUE,
              Long.MIN_VALUE,
              0,
              Outcome.OK,
              ""));

  private final Verdict verdict;
  private final Map<Long, Stretch> values = new HashMap<>();
  private final List<Stretch> deletes = new ArrayList<>(List.of(new Stretch(BEGINNING)));
  private final List<Stretch> absences = new ArrayList<>();
  private final List<Fate> creations = new ArrayList<>();

  /** The calls that wrote or saw one state. */
  private static final class Stretch {
    final Fate first;
    Fate endedFirst;
    Fate beganLast;
    @Nullable Fate replacedBy;

    Stretch(Fate first) {
      this.first = first;
      endedFirst = first;
      beganLast = first;
    }

    /** The state had begun by then. */
    long from() {
      return endedFirst.endMicros();
    }

    /** The state had not ended before then. */
    long until() {
      return beganLast.startMicros();
    }

    @Override
    public String toString() {
      return "from " + endedFirst + "\n      until " + beganLast;
    }
  }

  /** Finds, among the stretches whose key is below a time, the one with the highest score. */
  private static final class Best {
    private final TreeMap<Long, Stretch> records = new TreeMap<>();
    private final ToLongFunction<Stretch> key;
    private final ToLongFunction<Stretch> score;

    Best(List<Stretch> all, ToLongFunction<Stretch> key, ToLongFunction<Stretch> score) {
      this.key = key;
      this.score = score;
      all.stream().sorted(Comparator.comparingLong(key)).forEachOrdered(this::add);
    }

    /** Stretches must be added in the order of their keys. */
    void add(Stretch stretch) {
      if (records.isEmpty() || score.applyAsLong(stretch) > scoreBelow(Long.MAX_VALUE)) {
        records.put(key.applyAsLong(stretch), stretch);
      }
    }

    long scoreBelow(long time) {
      var best = records.lowerEntry(time);
      return best == null ? Long.MIN_VALUE : score.applyAsLong(best.getValue());
    }

    String describeBelow(long time) {
      var best = records.lowerEntry(time);
      return best == null ? "nothing" : best.getValue().toString();
    }
  }

  SlotCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  void check(List<Fate> fates) {
    for (Fate fate : fates) {
      if (fate.mayHaveApplied() && fate.request().kind() == Kind.DELETE) {
        deletes.add(new Stretch(fate));
      } else if (fate.mayHaveApplied()) {
        values.put(fate.request().number(), new Stretch(fate));
      }
    }
    for (Fate fate : fates) {
      Call answer = fate.answer();
      if (answer != null && fate.request().kind() == Kind.SLOT_GET) {
        see(Long.parseLong(answer.shown()), fate);
      } else if (fate.is(Outcome.OK) && isConditional(fate)) {
        replace(fate);
      }
    }
    List<Stretch> written = new ArrayList<>(values.values());
    written.addAll(deletes);
    Best overwritten = new Best(written, Stretch::from, Stretch::until);
    checkApart(written);
    checkAbsences(overwritten);
    checkCreations(overwritten);
    checkRefusals(fates, overwritten);
  }

  private static boolean isConditional(Fate fate) {
    Kind kind = fate.request().kind();
    return kind == Kind.PUT_IF_ABSENT || kind == Kind.COMPARE_AND_SET;
  }

  private void see(long stamp, Fate by) {
    Stretch value = values.get(stamp);
    if (stamp == 0) {
      absences.add(new Stretch(by));
    } else if (value == null || by.endMicros() < value.first.startMicros()) {
      verdict.violation(Rule.PHANTOM, by);
    } else {
      value.endedFirst = by.endMicros() < value.from() ? by : value.endedFirst;
      value.beganLast = by.startMicros() > value.until() ? by : value.beganLast;
    }
  }

  private void replace(Fate by) {
    long expected = by.request().expected();
    see(expected, by);
    Stretch value = values.get(expected);
    if (expected == 0) {
      creations.add(by);
    } else if (value != null) {
      if (value.replacedBy != null) {
        verdict.violation(Rule.FORK, value.replacedBy, by);
      }
      value.replacedBy = by;
    }
  }

  /** Two states are in conflict if each had begun before the other ended. */
  private void checkApart(List<Stretch> written) {
    List<Stretch> all = new ArrayList<>(written);
    all.addAll(absences);
    all.sort(Comparator.comparingLong(Stretch::from));
    Best earlier = new Best(List.of(), Stretch::from, Stretch::until);
    for (Stretch stretch : all) {
      if (earlier.scoreBelow(stretch.until()) > stretch.from()) {
        verdict.violation(Rule.NO_ORDER, earlier.describeBelow(stretch.until()), stretch);
      }
      earlier.add(stretch);
    }
  }

  /** A call that found nothing needs a delete that was not certainly overwritten before it. */
  private void checkAbsences(Best overwritten) {
    Best candidates = new Best(deletes, delete -> delete.first.startMicros(), Stretch::from);
    absences.forEach(absence -> requireCandidate(absence.first, candidates, overwritten));
  }

  /** Each write that found nothing needs a delete of its own: it takes the oldest that fits. */
  private void checkCreations(Best overwritten) {
    Queue<Stretch> waiting = new PriorityQueue<>(Comparator.comparingLong(Stretch::until));
    waiting.addAll(deletes);
    TreeMap<Long, Integer> unusedByEnd = new TreeMap<>();
    creations.sort(Comparator.comparingLong(Fate::endMicros));
    for (Fate creation : creations) {
      while (!waiting.isEmpty() && waiting.element().until() <= creation.endMicros()) {
        unusedByEnd.merge(waiting.remove().from(), 1, Integer::sum);
      }
      Long end = unusedByEnd.ceilingKey(overwritten.scoreBelow(creation.startMicros()));
      if (end == null) {
        verdict.violation(Rule.FORK, "no delete is left to have made room for", creation);
      } else {
        unusedByEnd.computeIfPresent(end, (unused, count) -> count == 1 ? null : count - 1);
      }
    }
  }

  /** A conditional write may return false only if the slot could differ from what it expected. */
  private void checkRefusals(List<Fate> fates, Best overwritten) {
    Best candidates =
        new Best(
            List.copyOf(values.values()),
            value -> value.first.startMicros(),
            value -> Math.max(value.from(), value.until()));
    for (Fate fate : fates) {
      if (fate.is(Outcome.REFUSED) && isConditional(fate)) {
        Stretch expected = values.get(fate.request().expected());
        if (expected == null) {
          requireCandidate(fate, candidates, overwritten);
        } else if (expected.from() < fate.startMicros() && fate.endMicros() < expected.until()) {
          verdict.violation(Rule.NO_ORDER, fate, expected);
        }
      }
    }
  }

  private void requireCandidate(Fate fate, Best candidates, Best overwritten) {
    long bound = overwritten.scoreBelow(fate.startMicros());
    if (candidates.scoreBelow(fate.endMicros() + 1) < bound) {
      verdict.violation(Rule.NO_ORDER, overwritten.describeBelow(fate.startMicros()), fate);
    }
  }
}
