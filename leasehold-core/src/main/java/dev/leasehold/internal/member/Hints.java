package dev.leasehold.internal.member;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Guesses at who owns the keys that this member does not. A wrong guess costs one redirect, so the
 * table keeps no keys: a hint is one int, which the garbage collector never has to trace.
 */
public final class Hints {
  private static final int WAYS = 4;
  private static final int USE_BITS = 3;
  private static final int MAX_USES = (1 << USE_BITS) - 1;
  private static final int OWNER_BITS = 12;
  private static final int OWNERS = 1 << OWNER_BITS;
  private static final int PRINT_SHIFT = USE_BITS + OWNER_BITS;

  /** Each is a fingerprint of the key, an index into {@link #owners} and a count of uses; or 0. */
  private final int[] hints;

  private final List<Member> owners = new ArrayList<>();
  private final Map<Long, Integer> ownerIndexes = new HashMap<>();
  private int nextOwner;

  /** Makes a table of about this many bytes. */
  public Hints(long bytes) {
    hints =
        new int
            [Integer.highestOneBit((int) Math.max(256, Math.min(bytes / Integer.BYTES, 1 << 24)))];
  }

  /** Returns the likely owner, and counts the use. */
  public @Nullable Member use(Key key) {
    int slot = find(mix(key));
    if (slot < 0) {
      return null;
    }
    if ((hints[slot] & MAX_USES) < MAX_USES) {
      hints[slot]++;
    }
    return owners.get((hints[slot] >>> USE_BITS) & (OWNERS - 1));
  }

  /** Returns roughly how often the key's hint has been used, or -1 if there is none. */
  public int uses(Key key) {
    int slot = find(mix(key));
    return slot < 0 ? -1 : hints[slot] & MAX_USES;
  }

  /** Remembers a key's owner; null forgets it. */
  public void put(Key key, @Nullable Member owner) {
    long mixed = mix(key);
    int slot = find(mixed);
    if (owner != null) {
      int uses = slot < 0 ? 0 : hints[slot] & MAX_USES;
      hints[slot < 0 ? vacate(mixed) : slot] =
          (print(mixed) << PRINT_SHIFT) | (index(owner) << USE_BITS) | uses;
    } else if (slot >= 0) {
      hints[slot] = 0;
    }
  }

  private int find(long mixed) {
    int first = firstSlot(mixed);
    for (int slot = first; slot < first + WAYS; slot++) {
      if (hints[slot] >>> PRINT_SHIFT == print(mixed)) {
        return slot;
      }
    }
    return -1;
  }

  /** Picks an empty slot, or else the least used one, ageing those that it passes over. */
  private int vacate(long mixed) {
    int first = firstSlot(mixed);
    for (int slot = first; slot < first + WAYS; slot++) {
      if (hints[slot] == 0) {
        return slot;
      }
    }
    int least = first + print(mixed) % WAYS;
    for (int slot = first; slot < first + WAYS; slot++) {
      if ((hints[slot] & MAX_USES) < (hints[least] & MAX_USES)) {
        least = slot;
      } else if (slot != least && (hints[slot] & MAX_USES) > 0) {
        hints[slot]--;
      }
    }
    return least;
  }

  /**
   * Indexes are reused in turn, which makes the hints that name a long-gone member merely wrong.
   */
  private int index(Member owner) {
    Integer known = ownerIndexes.get(owner.id());
    if (known != null) {
      return known;
    }
    int index = nextOwner;
    nextOwner = (nextOwner + 1) % OWNERS;
    if (index == owners.size()) {
      owners.add(owner);
    } else {
      ownerIndexes.remove(owners.set(index, owner).id());
    }
    ownerIndexes.put(owner.id(), index);
    return index;
  }

  private int firstSlot(long mixed) {
    return (int) (mixed >>> 40) & (hints.length - WAYS);
  }

  private static int print(long mixed) {
    return Math.max(1, (int) (mixed >>> 20) & (-1 >>> PRINT_SHIFT));
  }

  private static long mix(Key key) {
    return key.hashCode() * 0xD6E8FEB86659FD93L;
  }
}
