package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.store.Key;

/**
 * The callers' names that a market's keys had archived when they came to rest, and so lost their
 * {@link ArchiveCache}. Without it a caller that has fallen behind would look up most of its ids,
 * since others' later ones are in the archive by then, and it would never catch up.
 *
 * <p>It only guesses whether a name is new. The commit still has the store check it.
 */
public final class RestedNames {
  private static final int SLOT_BITS = 14;

  private final IdFilter names = new IdFilter();

  /**
   * Pairs of a print of a key and its ledger's mark, and the time after which the filter has had
   * all of that key's names. Keys that want one slot push each other out.
   */
  private long[] slots = {};

  /** Hears that a key's ledger is about to be put away. */
  public void add(Key key, Ledger ledger) {
    ArchiveCache cache = ledger.archiveIfAny();
    if (cache == null) {
      return;
    }
    long knownAfterMillis = Math.max(knownAfterMillis(key, ledger), cache.copyNamesTo(names));
    names.age(Long.MAX_VALUE);
    slots = slots.length > 0 ? slots : new long[2 << SLOT_BITS];
    slots[slotOf(key)] = print(key, ledger.archivedUpToMillis());
    slots[slotOf(key) + 1] = knownAfterMillis;
  }

  /** Whether a name seems to be none of those that the key had archived before it last woke. */
  boolean lack(Key key, Ledger ledger, RequestId id) {
    long fromMillis = IssueTimes.unrounded(id);
    return fromMillis > knownAfterMillis(key, ledger)
        && !names.hasForgottenFrom(fromMillis)
        && !names.mayHave(IdFilter.hash(id), 0, fromMillis);
  }

  /** Another mark shows that the key has been written elsewhere, or that it rested unheard. */
  private long knownAfterMillis(Key key, Ledger ledger) {
    long markMillis = ledger.archivedEarlierMillis();
    return slots.length > 0 && slots[slotOf(key)] == print(key, markMillis)
        ? slots[slotOf(key) + 1]
        : markMillis;
  }

  private static int slotOf(Key key) {
    return 2 * (int) (key.position() >>> (Integer.SIZE - SLOT_BITS));
  }

  private static long print(Key key, long markMillis) {
    return key.position() << Integer.SIZE ^ markMillis;
  }
}
