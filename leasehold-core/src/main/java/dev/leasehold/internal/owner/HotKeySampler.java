package dev.leasehold.internal.owner;

import dev.leasehold.internal.inspect.InspectMessages;
import dev.leasehold.internal.inspect.KeyRate;
import dev.leasehold.internal.key.Entry;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One count of this member's busiest keys. Nothing is counted until an operator asks, and a read
 * does no more than it always does: it raises its entry's small count of uses.
 *
 * <p>First a hand goes round the keys, a slice at a time, and looks at each slice again 100 ms
 * later to pick the keys that were read most. Then, for a second, it empties those keys' counts
 * often enough that they do not overflow, and counts every key that calls arrive for.
 */
final class HotKeySampler {
  private static final long STEP_NANOS = 5 * Timing.MILLISECOND_NANOS;
  private static final long PICK_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long COUNT_NANOS = 1000 * Timing.MILLISECOND_NANOS;

  /** Small enough that a step holds calls up by a fraction of a millisecond. */
  private static final int SLICE_KEYS = 512;

  /** Further keys are left out. A hot key is called too early in the second for that. */
  private static final int MAX_TALLIES = 4096;

  /**
   * As many more may have a value this large, or a function this slow. One call can make them hot.
   */
  private static final int LARGE_BYTES = 16 << 10;

  private static final long SLOW_NANOS = Timing.MILLISECOND_NANOS;

  private final OwnedKeys owned;
  private final Iterator<Key> hand;
  private final ArrayDeque<Slice> slices = new ArrayDeque<>();
  private final PriorityQueue<Pick> picks =
      new PriorityQueue<>(Comparator.comparingInt(Pick::uses));
  private final Map<Key, Tally> tallies = new LinkedHashMap<>();

  /** Ends the round even if keys come as fast as the hand goes. */
  private long keysLeft;

  private boolean counting;
  private long countingSinceNanos;
  private long nextStepNanos;

  private record Slice(long dueNanos, List<Key> keys) {}

  private record Pick(Key key, int uses) {}

  private static final class Tally {
    long local;
    long forwarded;
    long commits;
    long nanos;
    long bytes;
    long reservedNanos;

    /** The version last seen; -1 until the key has been seen loaded. */
    long version = -1;
  }

  HotKeySampler(OwnedKeys owned, long nowNanos) {
    this.owned = owned;
    hand = owned.iterator();
    keysLeft = 2 * owned.size();
    nextStepNanos = nowNanos;
  }

  long nextStepNanos() {
    return nextStepNanos;
  }

  /** Hears of a call before the key's uses are taken for anything else. */
  void called(Key key, boolean local) {
    Entry entry = owned.get(key);
    int bytes = entry == null ? 0 : entry.size();
    if (counts(key, bytes >= LARGE_BYTES)) {
      Tally tally = update(key);
      tally.forwarded += local ? 0 : 1;
      tally.bytes += bytes;
    }
  }

  void ran(Key key, long nanos) {
    if (counts(key, nanos >= SLOW_NANOS)) {
      update(key).nanos += nanos;
    }
  }

  private boolean counts(Key key, boolean costly) {
    return counting
        && (tallies.size() < (costly ? 2 : 1) * MAX_TALLIES || tallies.containsKey(key));
  }

  /** Does the next piece, and returns the result after the last. */
  @Nullable List<KeyRate> step(long nowNanos) {
    nextStepNanos = nowNanos + STEP_NANOS;
    if (!counting) {
      pick(nowNanos);
      if (!slices.isEmpty()) {
        return null;
      }
      counting = true;
      countingSinceNanos = nowNanos;
    }
    picks.forEach(pick -> update(pick.key));
    long nanos = nowNanos - countingSinceNanos;
    return nanos < COUNT_NANOS ? null : rates(nanos);
  }

  private void pick(long nowNanos) {
    if (!slices.isEmpty() && slices.element().dueNanos <= nowNanos) {
      for (Key key : slices.remove().keys) {
        int uses = takeUses(owned.get(key));
        if (picks.size() < InspectMessages.MAX_HOT_KEYS) {
          picks.add(new Pick(key, uses));
        } else if (uses > picks.element().uses) {
          picks.remove();
          picks.add(new Pick(key, uses));
        }
      }
    }
    List<Key> keys = new ArrayList<>();
    for (; keys.size() < SLICE_KEYS && keysLeft > 0 && hand.hasNext(); keysLeft--) {
      Key key = hand.next();
      takeUses(owned.get(key));
      keys.add(key);
    }
    if (!keys.isEmpty()) {
      slices.add(new Slice(nowNanos + PICK_NANOS, keys));
    }
  }

  private Tally update(Key key) {
    Entry entry = owned.get(key);
    int uses = takeUses(entry);
    Tally tally = tallies.get(key);
    if (tally == null) {
      // Its uses so far are from before the count.
      tally = new Tally();
      tallies.put(key, tally);
    } else {
      tally.local += uses;
    }
    if (entry != null && entry.loaded()) {
      tally.commits += tally.version < 0 ? 0 : entry.version() - tally.version;
      tally.nanos +=
          tally.version < 0 ? 0 : Math.max(0, entry.reservedNanos() - tally.reservedNanos);
      tally.reservedNanos = entry.reservedNanos();
      tally.version = entry.version();
    }
    return tally;
  }

  private List<KeyRate> rates(long nanos) {
    double perSecond = (double) TimeUnit.SECONDS.toNanos(1) / nanos;
    List<KeyRate> rates = new ArrayList<>();
    for (Key key : List.copyOf(tallies.keySet())) {
      Tally tally = update(key);
      rates.add(
          new KeyRate(
              key,
              Math.round(tally.local * perSecond),
              Math.round(tally.forwarded * perSecond),
              Math.round(tally.commits * perSecond),
              Math.round(tally.nanos * perSecond / 1000),
              Math.round(tally.bytes * perSecond)));
    }
    return Stream.of(KeyRate.Order.values())
        .flatMap(
            order ->
                rates.stream()
                    .filter(rate -> order.of(rate) > 0)
                    .sorted(order.hottestFirst())
                    .limit(InspectMessages.MAX_HOT_KEYS))
        .distinct()
        .toList();
  }

  private static int takeUses(@Nullable Entry entry) {
    return entry == null ? 0 : entry.takeUses();
  }
}
