package dev.leasehold.sim.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Searches for one order of all steps, over all keys, that explains every answer, agrees with the
 * order of commits, and puts no step before one that had ended when it started: strict
 * serializability, which for one key is linearizability.
 *
 * <p>Three rules keep the search short. A step that writes nothing is placed as soon as it fits. A
 * state is never overwritten while a step that saw it is unplaced, since only absence can return.
 * And an uncertain step is placed only where it lets a certain one fit. That can miss an order, as
 * when a transfer finds two keys absent that two unanswered calls deleted. So an objection is
 * checked by wider searches, and stands unless one of them finds an order.
 */
public final class Serializer {
  private static final int MAX_POSITIONS = 300_000;

  private final List<Step> certain;
  private final List<Step> uncertain;
  private final Map<Long, BitSet> witnesses = new HashMap<>();
  private final Set<Position> visited = new HashSet<>();
  private final Map<Integer, Integer> indexes = new HashMap<>();
  private final Map<Integer, List<Step>> followers = new HashMap<>();

  /** By the request whose state they end. */
  private final Map<Integer, List<Step>> expiries;

  private final Predicate<Step> triedAnywhere;
  private Position farthest;

  private Serializer(List<Step> steps, int keys, Predicate<Step> triedAnywhere) {
    this.triedAnywhere = triedAnywhere;
    certain =
        steps.stream().filter(Step::certain).sorted(Comparator.comparingLong(Step::start)).toList();
    uncertain = steps.stream().filter(step -> !step.certain()).toList();
    expiries =
        uncertain.stream()
            .filter(Step::isExpiry)
            .collect(Collectors.groupingBy(step -> step.accesses().get(0).saw()));
    for (int i = 0; i < certain.size(); i++) {
      indexes.put(certain.get(i).request(), i);
      for (Step.Access access : certain.get(i).accesses()) {
        if (access.saw() > Step.ABSENT) {
          witnesses.computeIfAbsent(name(access.key(), access.saw()), k -> new BitSet()).set(i);
        }
      }
    }
    for (Step step : steps) {
      step.follows().forEach(at -> followers.computeIfAbsent(at, k -> new ArrayList<>()).add(step));
    }
    farthest = new Position(new BitSet(), new BitSet(), new int[keys]);
  }

  /**
   * How a search ended.
   *
   * @param finished false if there were too many orders to try
   * @param objection why no order exists, if none does
   */
  public record Verdict(boolean finished, @Nullable String objection) {}

  /** Searches, with all keys absent at the start. */
  public static Verdict judge(List<Step> steps, int keys) {
    Verdict verdict = new Serializer(steps, keys, step -> false).search();
    for (Predicate<Step> anywhere : widenings(steps)) {
      if (verdict.objection != null) {
        Verdict wider = new Serializer(steps, keys, anywhere).search();
        verdict = wider.finished ? wider : verdict;
      }
    }
    return verdict;
  }

  /**
   * Returns which uncertain steps each wider search tries at every position. Those with several
   * keys come one at a time first, since all together can have too many orders to try.
   */
  private static List<Predicate<Step>> widenings(List<Step> steps) {
    Predicate<Step> severalKeys = step -> !step.certain() && step.accesses().size() > 1;
    List<Predicate<Step>> widenings = new ArrayList<>();
    steps.stream().filter(severalKeys).forEach(step -> widenings.add(step::equals));
    widenings.add(severalKeys);
    widenings.add(step -> true);
    return widenings;
  }

  private Verdict search() {
    ArrayDeque<Position> open = new ArrayDeque<>(List.of(farthest));
    while (!open.isEmpty()) {
      Position position = placeReads(open.pop());
      if (position.placed.cardinality() == certain.size()) {
        return new Verdict(true, null);
      }
      if (position.placed.cardinality() >= farthest.placed.cardinality()) {
        farthest = position;
      }
      if (visited.size() > MAX_POSITIONS) {
        return new Verdict(false, null);
      }
      if (visited.add(position)) {
        List<Integer> ready = ready(position);
        pushUncertain(position, ready, open);
        // The step that ended first is tried first.
        ready.sort(Comparator.comparingLong(i -> -certain.get(i).end()));
        for (int index : ready) {
          Step step = certain.get(index);
          BitSet placed = with(position.placed, index);
          if (step.fits(position.states)
              && hidesNothing(step, position.states, placed)
              && followsAll(step, placed)) {
            open.push(new Position(placed, position.used, step.after(position.states)));
          }
        }
      }
    }
    return new Verdict(true, describeFarthest());
  }

  private Position placeReads(Position position) {
    BitSet placed = (BitSet) position.placed.clone();
    Position result = new Position(placed, position.used, position.states);
    for (int before = -1; before < placed.cardinality(); ) {
      before = placed.cardinality();
      for (int index : ready(result)) {
        if (!certain.get(index).writes() && certain.get(index).fits(position.states)) {
          placed.set(index);
        }
      }
    }
    return result;
  }

  private void pushUncertain(Position position, List<Integer> ready, ArrayDeque<Position> open) {
    long firstEnd = ready.stream().mapToLong(i -> certain.get(i).end()).min().orElseThrow();
    Set<List<?>> tried = new HashSet<>();
    for (int i = position.used.nextClearBit(0);
        i < uncertain.size();
        i = position.used.nextClearBit(i + 1)) {
      Step step = uncertain.get(i);
      if (step.start() < firstEnd
          && step.fits(position.states)
          && hidesNothing(step, position.states, position.placed)
          && followsAll(step, position.placed)
          && !isOvertaken(step, position)
          && tried.add(List.of(step.accesses(), followers(step)))) {
        int[] next = step.after(position.states);
        if (triedAnywhere.test(step)
            || letsOneFit(ready, position.states, next)
            || letsOneFit(ready, position.states, afterExpiries(step, next))) {
          open.push(new Position(position.placed, with(position.used, i), next));
        }
      }
    }
  }

  private boolean letsOneFit(List<Integer> ready, int[] before, int[] after) {
    return ready.stream()
        .flatMap(index -> certain.get(index).accesses().stream())
        .anyMatch(access -> !access.fits(before) && access.fits(after));
  }

  /** Only guides the search: an unanswered write may matter through its expiry alone. */
  private int[] afterExpiries(Step write, int[] states) {
    int[] after = states;
    for (Step expiry : expiries.getOrDefault(write.request(), List.of())) {
      after = expiry.after(after);
    }
    return after;
  }

  /** Returns the unplaced steps that started before any unplaced one ended. */
  private List<Integer> ready(Position position) {
    List<Integer> ready = new ArrayList<>();
    long firstEnd = Long.MAX_VALUE;
    for (int i = position.placed.nextClearBit(0);
        i < certain.size() && certain.get(i).start() < firstEnd;
        i = position.placed.nextClearBit(i + 1)) {
      ready.add(i);
      firstEnd = Math.min(firstEnd, certain.get(i).end());
    }
    return ready;
  }

  private boolean followsAll(Step step, BitSet placed) {
    return step.follows().stream().map(indexes::get).allMatch(at -> at == null || placed.get(at));
  }

  /** Whether a step that must follow this uncertain one is in the order already. */
  private boolean isOvertaken(Step step, Position position) {
    return followers(step).stream()
        .anyMatch(
            follower ->
                follower.certain()
                    ? position.placed.get(Objects.requireNonNull(indexes.get(follower.request())))
                    : position.used.get(uncertain.indexOf(follower)));
  }

  private List<Step> followers(Step step) {
    return followers.getOrDefault(step.request(), List.of());
  }

  private boolean hidesNothing(Step step, int[] states, BitSet placed) {
    for (Step.Access access : step.accesses()) {
      BitSet seenBy = witnesses.get(name(access.key(), states[access.key()]));
      if (access.wrote() != Step.NONE && seenBy != null && !seenBy.stream().allMatch(placed::get)) {
        return false;
      }
    }
    return true;
  }

  private String describeFarthest() {
    StringBuilder text = new StringBuilder("with the keys at " + Arrays.toString(farthest.states));
    text.append(", none of these can be next:");
    for (int index : ready(farthest)) {
      text.append("\n  ").append(certain.get(index));
      for (Step.Access access : certain.get(index).accesses()) {
        witnesses
            .getOrDefault(name(access.key(), farthest.states[access.key()]), new BitSet())
            .stream()
            .filter(i -> i != index && !farthest.placed.get(i))
            .limit(1)
            .forEach(i -> text.append("\n    before ").append(certain.get(i)));
      }
    }
    return text.toString();
  }

  private static long name(int key, int state) {
    return (long) key << 32 | state;
  }

  private static BitSet with(BitSet set, int index) {
    BitSet copy = (BitSet) set.clone();
    copy.set(index);
    return copy;
  }

  private record Position(BitSet placed, BitSet used, int[] states) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Position that
          && placed.equals(that.placed)
          && used.equals(that.used)
          && Arrays.equals(states, that.states);
    }

    @Override
    public int hashCode() {
      return Objects.hash(placed, used, Arrays.hashCode(states));
    }
  }
}
