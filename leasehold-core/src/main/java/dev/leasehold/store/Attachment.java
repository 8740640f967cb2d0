package dev.leasehold.store;

import java.util.List;

/**
 * What an owner adds to one key's {@linkplain Commit.Write write}, for the store to file in the
 * same step. It is filed once if the commit lands, however often that is sent, and otherwise not at
 * all.
 */
public sealed interface Attachment {
  /** Returns about how many bytes it holds. */
  long bytes();

  /**
   * The records of the writes that share this version of the key. A write has at most one.
   *
   * @param records each with the row's version, and with its place in this list as its index. It is
   *     empty if no write was applied, which still shows that the owner keeps the history.
   */
  record Records(List<HistoryRecord> records) implements Attachment {
    @Override
    public long bytes() {
      long bytes = 0;
      for (HistoryRecord record : records) {
        bytes += record.bytes();
      }
      return bytes;
    }
  }
}
