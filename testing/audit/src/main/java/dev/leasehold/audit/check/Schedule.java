package dev.leasehold.audit.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives every step the earliest moment that the order of each of its keys allows. The steps are
 * strictly serializable if all get one, and none gets one after its answer.
 */
final class Schedule {
  private final Verdict verdict;
  private final Map<Integer, Lane> lanes = new HashMap<>();
  private final Queue<Step> ready = new ArrayDeque<>();

  Schedule(Verdict verdict) {
    this.verdict = verdict;
  }

  /** Something that happens at one moment, to one key or to several. */
  final class Step {
    private final Fate fate;
    private final List<Lane> joined = new ArrayList<>(1);
    private int lanesAwaited;

    /** Of this step and all that must come before it, the one that began last. */
    private Fate latest;

    private Step(Fate fate) {
      this.fate = fate;
      latest = fate;
    }

    void writes(int key, long version) {
      join(key, 2 * version);
    }

    void reads(int key, long version) {
      join(key, 2 * version + 1);
    }

    private void join(int key, long rank) {
      Lane lane = lanes.computeIfAbsent(key, unused -> new Lane());
      lane.ranks.computeIfAbsent(rank, unused -> new ArrayList<>(1)).add(this);
      joined.add(lane);
      lanesAwaited++;
    }
  }

  /** One key's steps. Those of one rank come in any order, and after all of a lower rank. */
  private final class Lane {
    final TreeMap<Long, List<Step>> ranks = new TreeMap<>();
    List<Step> current = List.of();
    int unfinished;
    @Nullable Fate latest;

    void admitNextRank() {
      current = ranks.isEmpty() ? List.of() : ranks.pollFirstEntry().getValue();
      unfinished = current.size();
      for (Step step : current) {
        step.latest = later(latest, step.latest);
        if (--step.lanesAwaited == 0) {
          ready.add(step);
        }
      }
    }
  }

  Step step(Fate fate) {
    return new Step(fate);
  }

  void check() {
    lanes.values().forEach(Lane::admitNextRank);
    for (Step step = ready.poll(); step != null; step = ready.poll()) {
      if (step.latest.startMicros() > step.fate.endMicros()) {
        verdict.violation(
            Rule.NO_ORDER, step.latest, "must come before this, which had ended:", step.fate);
      }
      for (Lane lane : step.joined) {
        lane.latest = later(lane.latest, step.latest);
        if (--lane.unfinished == 0) {
          lane.admitNextRank();
        }
      }
    }
    List<Fate> stuck =
        lanes.values().stream()
            .flatMap(lane -> lane.current.stream())
            .filter(step -> step.lanesAwaited > 0)
            .map(step -> step.fate)
            .sorted(Comparator.comparingLong(Fate::endMicros))
            .limit(6)
            .toList();
    if (!stuck.isEmpty()) {
      verdict.violation(Rule.NO_ORDER, "transactions must each come before the other", stuck);
    }
  }

  private static Fate later(@Nullable Fate one, Fate other) {
    return one != null && one.startMicros() > other.startMicros() ? one : other;
  }
}
