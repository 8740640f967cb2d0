package dev.leasehold.sim.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A history with all keys but one left out. An order of the whole is also an order of this part, so
 * a position from which this part has none is a dead end. A search of the whole would learn that
 * only after it had tried every order of the other keys' steps in between.
 */
final class SingleKey {
  /** For all of its searches together. After that it rules nothing out. */
  private static final int MAX_POSITIONS = 1_000_000;

  private final int key;
  private final int unreadKey;
  private final Set<Integer> uncertainRequests;
  private final int[] certainIndexes;
  private final int[] uncertainIndexes;
  private final Serializer serializer;
  private final Map<List<?>, Boolean> deadEnds = new HashMap<>();

  /** Takes the whole history's steps, in the order in which positions number them. */
  SingleKey(int key, int keys, List<Step> certain, List<Step> uncertain) {
    this.key = key;
    unreadKey = keys;
    uncertainRequests =
        uncertain.stream().filter(this::usesKey).map(Step::request).collect(Collectors.toSet());
    certainIndexes = indexesIn(certain);
    uncertainIndexes = indexesIn(uncertain);
    Stream<Step> all = Stream.concat(certain.stream(), uncertain.stream());
    serializer = new Serializer(all.filter(this::matters).map(this::partOf).toList(), keys + 1);
  }

  boolean rulesOut(Position whole) {
    int[] states = new int[unreadKey + 1];
    states[key] = whole.states[key];
    BitSet placed = select(whole.placed, certainIndexes);
    BitSet used = select(whole.used, uncertainIndexes);
    return deadEnds.computeIfAbsent(
        List.of(placed, used, states[key]),
        unused ->
            serializer.positionsTried() < MAX_POSITIONS
                && serializer.hasNoOrderFrom(new Position(placed, used, states, null)));
  }

  private int[] indexesIn(List<Step> steps) {
    return IntStream.range(0, steps.size()).filter(i -> matters(steps.get(i))).toArray();
  }

  private boolean usesKey(Step step) {
    return step.accesses().stream().anyMatch(access -> access.key() == key);
  }

  /** A step on other keys matters too if it ends an uncertain one's chance to take effect. */
  private boolean matters(Step step) {
    return usesKey(step) || step.follows().stream().anyMatch(uncertainRequests::contains);
  }

  /**
   * A write to other keys becomes one to a key that nobody reads. With no write, the search would
   * place the step as soon as it fits, and so pass the uncertain ones that it follows.
   */
  private Step partOf(Step step) {
    List<Step.Access> part = new ArrayList<>(step.accesses());
    part.removeIf(access -> access.key() != key);
    if (step.writes() && part.stream().allMatch(access -> access.wrote() == Step.NONE)) {
      part.add(new Step.Access(unreadKey, Step.NONE, Step.NONE, Step.ABSENT));
    }
    return new Step(step.request(), step.start(), step.end(), step.certain(), part, step.follows());
  }

  private static BitSet select(BitSet set, int[] indexes) {
    BitSet selected = new BitSet();
    for (int i = 0; i < indexes.length; i++) {
      selected.set(i, set.get(indexes[i]));
    }
    return selected;
  }
}
