package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Finds a key's timers among the records of one write buffer, on the role's thread and with no
 * sorting. It chains the places of their names by a hash of the key, in arrays of numbers.
 */
final class BufferedTimerNames {
  private static final int CHAINS = 1 << 14;

  /** A chain is this long only if some key in it has very many timers. */
  private static final int MOST_LINKS = 4096;

  private final RecordTable table;

  /** Where each chain's newest link ends, or 0. It is empty until a name comes. */
  private int[] heads = {};

  /** A link is a place, and then where the link before it ends. */
  private int[] links = new int[2];

  private int used;

  BufferedTimerNames(RecordTable table) {
    this.table = table;
  }

  void add(byte[] nameKey, int place) {
    heads = used == 0 ? new int[CHAINS] : heads;
    links = used == links.length ? Arrays.copyOf(links, 2 * used) : links;
    int chain = chainOf(TimerLayout.namesIn(nameKey));
    links[used++] = place;
    links[used++] = heads[chain];
    heads[chain] = used;
  }

  /**
   * Passes on the records' keys that start with a key's {@link TimerLayout#namesOf}, until the
   * answer is false or the chain proves too long. Returns whether it came to the end.
   */
  boolean forEach(byte[] names, Predicate<byte[]> goOn) {
    int followed = 0;
    for (int end = used == 0 ? 0 : heads[chainOf(names)]; end != 0; end = links[end - 1]) {
      byte[] nameKey = table.keyAt(links[end - 2]);
      if (++followed > MOST_LINKS
          || (Arrays.mismatch(nameKey, names) == names.length && !goOn.test(nameKey))) {
        return false;
      }
    }
    return true;
  }

  private int chainOf(byte[] names) {
    return table.hash(names) & (CHAINS - 1);
  }
}
