package dev.leasehold.internal.cluster;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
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

  /** The last three indexes name no owner. Two of them mark a key that was read from the store. */
  private static final int READ = OWNERS - 3;

  private static final int SAMPLED = OWNERS - 2;
  private static final int MISSED = OWNERS - 1;

  /** What is remembered of a key that has no known owner. */
  public enum Mark {
    NONE,
    READ,
    /** Read, and counted to learn how often such keys are used again. */
    SAMPLED
  }

  public final MarketHosts markets = new MarketHosts();

  /** Each is a fingerprint of the key, an index into {@link #owners} and a count of uses; or 0. */
  private final int[] hints;

  /**
   * The place of a member that has ended is null, which voids all hints that name it. Every index
   * has a place, since other threads read hints while they change.
   */
  private final @Nullable Member[] owners = new Member[OWNERS];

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
    int slot = findOwner(key);
    if (slot < 0) {
      return null;
    }
    if ((hints[slot] & MAX_USES) < MAX_USES) {
      hints[slot]++;
    }
    return owners[indexAt(slot)];
  }

  /** Returns the likely owner, and counts no use. Any thread may ask, as with {@link #uses}. */
  public @Nullable Member peek(Key key) {
    int slot = findOwner(key);
    return slot < 0 ? null : owners[indexAt(slot)];
  }

  /**
   * Returns roughly how often the key's hint has been used, or -1 if there is none. Any thread may
   * ask, though others than the engine's may get an old answer.
   */
  public int uses(Key key) {
    int slot = findOwner(key);
    return slot < 0 ? -1 : hints[slot] & MAX_USES;
  }

  /** Remembers a key's owner; null forgets it. */
  public void put(Key key, @Nullable Member owner) {
    if (owner != null) {
      put(mix(key), index(owner));
      return;
    }
    int slot = findOwner(key);
    if (slot >= 0) {
      hints[slot] = 0;
    }
  }

  /** Forgets every hint that names one of some members. */
  public void forgetOwners(LongPredicate gone) {
    markets.forget(gone);
    for (int index = 0; index < owners.length; index++) {
      Member owner = owners[index];
      if (owner != null && gone.test(owner.id())) {
        owners[index] = null;
        ownerIndexes.remove(owner.id());
      }
    }
  }

  /** Remembers that a key was read from the store, unless its owner is known. */
  public void markRead(Key key, boolean sampled) {
    if (findOwner(key) < 0) {
      put(mix(key), sampled ? SAMPLED : READ);
    }
  }

  /** Forgets a key's owner, and remembers that a call has looked for the key in vain. */
  public void markMissed(Key key) {
    put(mix(key), MISSED);
  }

  /** Returns, once, whether a call has looked for a key in vain since it last had an owner. */
  public boolean takeMissed(Key key) {
    int slot = find(mix(key));
    boolean missed = slot >= 0 && indexAt(slot) == MISSED;
    if (missed) {
      hints[slot] = 0;
    }
    return missed;
  }

  /** Returns a key's mark. It is no sample afterwards. */
  public Mark takeMark(Key key) {
    int slot = find(mix(key));
    int index = slot < 0 ? 0 : indexAt(slot);
    if (index == SAMPLED) {
      put(mix(key), READ);
    }
    return index == SAMPLED ? Mark.SAMPLED : index == READ ? Mark.READ : Mark.NONE;
  }

  private void put(long mixed, int index) {
    int slot = find(mixed);
    int uses = slot < 0 ? 0 : hints[slot] & MAX_USES;
    hints[slot < 0 ? vacate(mixed) : slot] =
        (print(mixed) << PRINT_SHIFT) | (index << USE_BITS) | uses;
  }

  private int findOwner(Key key) {
    int slot = find(mix(key));
    return slot >= 0 && owners[indexAt(slot)] != null ? slot : -1;
  }

  private int indexAt(int slot) {
    return (hints[slot] >>> USE_BITS) & (OWNERS - 1);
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
    nextOwner = (nextOwner + 1) % READ;
    Member former = owners[index];
    if (former != null) {
      ownerIndexes.remove(former.id());
    }
    owners[index] = owner;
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
