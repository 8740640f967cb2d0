package dev.leasehold.sim.check;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Which certain steps come before which in every serial order. Without this, a search learns that
 * it placed a write too early only after it has tried every order of the steps around it.
 *
 * <p>It starts from the times, the order of commits, and each write's coming before the steps that
 * saw it. A value never returns, so a step that writes the key or sees another state there is
 * either before the value's write or after all who saw it. Where one is ruled out, the other holds.
 */
final class Precedence {
  /** A value's life: its write, the steps that saw it, and those that cannot come within it. */
  private record Life(int writer, BitSet witnesses, BitSet outsiders) {}

  private final BitSet[] before;
  private final BitSet[] after;
  private final List<Life> lives = new ArrayList<>();
  private boolean grew;

  /** Takes the steps in the order of their starts, and names each by its index. */
  Precedence(List<Step> steps) {
    before = new BitSet[steps.size()];
    after = new BitSet[steps.size()];
    Map<Integer, Integer> indexes = new HashMap<>();
    Map<Integer, BitSet> users = new HashMap<>();
    Map<List<Integer>, BitSet> witnesses = new HashMap<>();
    for (int i = 0; i < steps.size(); i++) {
      Step step = steps.get(i);
      indexes.put(step.request(), i);
      before[i] = new BitSet();
      after[i] = new BitSet();
      for (int earlier = 0; earlier < i; earlier++) {
        if (steps.get(earlier).end() <= step.start()) {
          before[i].set(earlier);
          after[earlier].set(i);
        }
      }
      for (Step.Access access : step.accesses()) {
        if (access.saw() != Step.NONE || access.wrote() != Step.NONE) {
          users.computeIfAbsent(access.key(), k -> new BitSet()).set(i);
          witnesses.computeIfAbsent(List.of(access.key(), access.saw()), k -> new BitSet()).set(i);
        }
      }
    }
    for (int i = 0; i < steps.size(); i++) {
      int index = i;
      for (int request : steps.get(i).follows()) {
        order(indexes.getOrDefault(request, i), i);
      }
      for (Step.Access access : steps.get(i).accesses()) {
        BitSet seenBy = witnesses.get(List.of(access.key(), access.wrote()));
        if (access.wrote() > Step.ABSENT && seenBy != null) {
          seenBy.stream().forEach(witness -> order(index, witness));
          BitSet outsiders = (BitSet) users.getOrDefault(access.key(), seenBy).clone();
          outsiders.andNot(seenBy);
          outsiders.clear(i);
          lives.add(new Life(i, seenBy, outsiders));
        }
      }
    }
    do {
      grew = false;
      lives.forEach(this::keepOutsidersOut);
    } while (grew);
  }

  /** Whether one of the others must come before this step. */
  boolean awaitsAny(int index, BitSet others) {
    return before[index].intersects(others);
  }

  private void keepOutsidersOut(Life life) {
    BitSet open = life.outsiders;
    open.andNot(before[life.writer]);
    int[] witnesses = life.witnesses.stream().toArray();
    for (int other = open.nextSetBit(0); other >= 0; other = open.nextSetBit(other + 1)) {
      if (after[life.writer].get(other)) {
        for (int witness : witnesses) {
          order(witness, other);
        }
        open.clear(other);
      } else if (after[other].intersects(life.witnesses)) {
        order(other, life.writer);
      }
    }
  }

  /**
   * Adds a pair and all that follows from it. One that would close a circle is left for the search
   * to run into, which then names the steps at fault.
   */
  private void order(int first, int second) {
    if (first == second || after[first].get(second) || after[second].get(first)) {
      return;
    }
    BitSet earlier = (BitSet) before[first].clone();
    earlier.set(first);
    earlier.andNot(before[second]);
    BitSet later = (BitSet) after[second].clone();
    later.set(second);
    later.andNot(after[first]);
    earlier.stream().forEach(i -> after[i].or(later));
    later.stream().forEach(i -> before[i].or(earlier));
    grew = true;
  }
}
