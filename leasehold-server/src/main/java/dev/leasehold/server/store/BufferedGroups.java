package dev.leasehold.server.store;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Finds the records of one {@link Kind#groupOf} in a write buffer, with no sorting. It chains them
 * by a hash of the group, newest first. Only the role's thread uses it, but any may follow a {@link
 * Chain}.
 */
final class BufferedGroups {
  private static final int CHAINS = 1 << 16;

  /** A chain is this long only if some group in it has very many records. */
  private static final int MOST_LINKS = 4096;

  /** No record has this place. */
  private static final int END = -1;

  final RecordTable table;

  /** The place of each chain's newest record. It is empty until a record comes. */
  private int[] newest = {};

  /** A group's records up to one moment, among those of other groups. */
  record Chain(RecordTable table, byte[] group, int newest) {
    /** Passes on the group's places until the answer is false, and says whether all were passed. */
    boolean forEach(int mostLinks, IntPredicate goOn) {
      int followed = 0;
      for (int place = newest; place != END; place = table.linkAt(place)) {
        if (++followed > mostLinks || (table.startsWith(place, group) && !goOn.test(place))) {
          return false;
        }
      }
      return true;
    }
  }

  BufferedGroups(RecordTable table) {
    this.table = table;
  }

  /** Adds a record that has been {@linkplain RecordTable#putAnew put anew}. */
  void add(byte[] group, int place) {
    if (newest.length == 0) {
      newest = new int[CHAINS];
      Arrays.fill(newest, END);
    }
    int chain = numberOf(group);
    table.link(place, newest[chain]);
    newest[chain] = place;
  }

  Chain chainOf(byte[] group) {
    return new Chain(table, group, newest.length == 0 ? END : newest[numberOf(group)]);
  }

  /**
   * Passes on the records' keys that start with a group, until the answer is false or the chain
   * proves too long. Returns whether it came to the end.
   */
  boolean forEach(byte[] group, Predicate<byte[]> goOn) {
    return chainOf(group).forEach(MOST_LINKS, place -> goOn.test(table.keyAt(place)));
  }

  private int numberOf(byte[] group) {
    return table.hash(group) & (CHAINS - 1);
  }
}
