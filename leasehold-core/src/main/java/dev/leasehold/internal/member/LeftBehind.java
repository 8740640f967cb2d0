package dev.leasehold.internal.member;

import dev.leasehold.RequestId;
import dev.leasehold.internal.member.SideThread.Begun;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The runs that the engine has stopped waiting for. Java cannot end their threads, so this says
 * which further runs must not begin until one of them returns.
 */
final class LeftBehind {
  /** A function that keeps so many threads is barred, and so many in all make a member not live. */
  static final int MOST_THREADS = 8;

  /** A timer that has hung before is tried only while its command has lost fewer than this. */
  private static final int MOST_FOR_HUNG_TIMERS = 2;

  /**
   * For how long after its latest hang such a function is barred, since the cause may pass. It
   * doubles with each further thread, so a cause that stays costs about 20 more in a year.
   */
  private static final long FIRST_BAR_NANOS = 30 * Timing.SECOND_NANOS;

  final List<Begun> runs = new ArrayList<>();

  @Nullable Begun of(Key key, RequestId id) {
    for (int i = 0; i < runs.size(); i++) {
      if (runs.get(i).isOf(key, id)) {
        return runs.get(i);
      }
    }
    return null;
  }

  /** Whether a function has too many threads, or two that may be stuck on this call's input. */
  boolean bars(Invocation next) {
    if (runs.size() < 2) {
      return false;
    }
    List<Invocation> same =
        runs.stream().map(begun -> begun.run.invocation()).filter(next::hasFunctionOf).toList();
    for (int i = 0; i < same.size(); i++) {
      for (int j = 0; j < i; j++) {
        if (hasAllThatTheyShare(next, same.get(i), same.get(j))) {
          return true;
        }
      }
    }
    return next.hasHung()
        ? same.size() >= MOST_FOR_HUNG_TIMERS
        : same.size() >= MOST_THREADS && hasHungOfLate(next, same.size() - MOST_THREADS);
  }

  private boolean hasHungOfLate(Invocation next, int doublings) {
    return runs.stream()
        .filter(begun -> next.hasFunctionOf(begun.run.invocation()))
        .anyMatch(begun -> begun.seenNanos >> doublings < FIRST_BAR_NANOS);
  }

  /**
   * Nothing says which key is at fault, or whether the argument is. So two stuck payments from one
   * wallet to a guild bar neither the guild's other payments nor that wallet's.
   */
  private static boolean hasAllThatTheyShare(Invocation next, Invocation one, Invocation other) {
    List<Key> shared = one.keys().stream().filter(other.keys()::contains).toList();
    return !shared.isEmpty()
        && next.keys().containsAll(shared)
        && (haveOneArgument(one, next) || !haveOneArgument(one, other));
  }

  private static boolean haveOneArgument(Invocation one, Invocation other) {
    return Arrays.equals(one.argument().bytes(), other.argument().bytes());
  }
}
