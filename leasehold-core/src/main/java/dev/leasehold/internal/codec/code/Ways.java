package dev.leasehold.internal.codec.code;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.tree.AbstractInsnNode;

/**
 * The search of a {@link PartialRun} for a way that does not throw. It first tries the other ways
 * of the branches on something unknown. But a check may test what those have led to, such as a list
 * of complaints. Such a check is then passed by, which gives what a run that passes it would.
 */
final class Ways {
  /** A branch and the way that it must take, or a call that must be left out. */
  private record Bypass(AbstractInsnNode at, int way) {}

  /** For each branch on something unknown, how many of its ways have ended in an exception. */
  private final Map<AbstractInsnNode, Integer> failed = new HashMap<>();

  private final Map<AbstractInsnNode, Integer> bypassed = new HashMap<>();
  private @Nullable AbstractInsnNode lastChoice;
  private @Nullable Bypass lastCheck;

  /** Whether the way may have depended on something unknown. If not, an exception is certain. */
  boolean isOpen;

  /** Chooses among the ways of a branch on something unknown. Coming round again ends a loop. */
  int choose(AbstractInsnNode branch, int ways, int earlierVisits) {
    isOpen = true;
    int tried = failed.getOrDefault(branch, 0);
    if (tried < ways - 1) {
      lastChoice = branch;
    }
    return (tried + earlierVisits) % ways;
  }

  /** Returns the way of a branch on something known, given the one that its operands choose. */
  int take(AbstractInsnNode branch, int way) {
    return bypassed.getOrDefault(branch, way);
  }

  boolean leavesOut(AbstractInsnNode call) {
    return bypassed.containsKey(call);
  }

  /** Notes how a check that has just failed can be passed by. */
  void noteCheck(AbstractInsnNode at, int way) {
    lastCheck = isOpen && !bypassed.containsKey(at) ? new Bypass(at, way) : lastCheck;
  }

  /** Prepares the next try after an exception, and returns whether there is one. */
  boolean next() {
    if (lastChoice != null) {
      failed.merge(lastChoice, 1, Integer::sum);
      lastChoice = null;
    } else if (lastCheck != null) {
      bypassed.put(lastCheck.at, lastCheck.way);
      failed.clear();
      lastCheck = null;
    } else {
      return false;
    }
    return true;
  }
}
