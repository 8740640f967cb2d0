package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.function.Predicate;

/**
 * Finds the records of one {@link Kind#groupOf} in a write buffer, on the role's thread and with no
 * sorting. It chains their places by a hash of the group, in arrays of numbers.
 */
final class BufferedGroups {
  private static final int CHAINS = 1 << 14;

  /** A chain is this long only if some group in it has very many records. */
  private static final int MOST_LINKS = 4096;

  private final RecordTable table;

  /** Where each chain's newest link ends, or 0. It is empty until a record comes. */
  private int[] heads = {};

  /** A link is a place, and then where the link before it ends. */
  private int[] links = new int[2];

  private int used;

  BufferedGroups(RecordTable table) {
    this.table = table;
  }

  void add(byte[] group, int place) {
    heads = used == 0 ? new int[CHAINS] : heads;
    links = used == links.length ? Arrays.copyOf(links, 2 * used) : links;
    int chain = chainOf(group);
    links[used++] = place;
    links[used++] = heads[chain];
    heads[chain] = used;
  }

  /**
   * Passes on the records' keys that start with a group, until the answer is false or the chain
   * proves too long. Returns whether it came to the end.
   */
  boolean forEach(byte[] group, Predicate<byte[]> goOn) {
    int followed = 0;
    for (int end = used == 0 ? 0 : heads[chainOf(group)]; end != 0; end = links[end - 1]) {
      byte[] key = table.keyAt(links[end - 2]);
      if (++followed > MOST_LINKS
          || (Arrays.mismatch(key, group) == group.length && !goOn.test(key))) {
        return false;
      }
    }
    return true;
  }

  private int chainOf(byte[] group) {
    return table.hash(group) & (CHAINS - 1);
  }
}
