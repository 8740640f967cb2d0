package dev.leasehold.store;

import dev.leasehold.RequestId;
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

  /**
   * What the writes that share this version of the key put into one {@linkplain Feeds feed}. A
   * write has at most one for each feed.
   *
   * @param timeMillis when the last of them ran
   * @param body only members read it. If it is empty, nothing is filed, and it only shows that the
   *     owner knows of the feed.
   */
  record Published(String feed, long timeMillis, byte[] body) implements Attachment {
    private static final int FIXED_BYTES = 16;

    public Published {
      if (!Feeds.isFeed(feed)) {
        throw new IllegalArgumentException(feed + " is not the name of a feed");
      }
    }

    @Override
    public long bytes() {
      return (long) FIXED_BYTES + feed.length() + body.length;
    }
  }

  /**
   * Callers' ids that the owner has not looked up. Nothing is filed. The commit is rejected if
   * {@link Store#findReceipt} would find a receipt under one of these names on the write's key, as
   * of the version that the write follows, or if one was issued less than a second after the
   * horizon. A write has at most one.
   */
  record NewNames(List<RequestId> ids) implements Attachment {
    private static final int FIXED_BYTES = 16;

    @Override
    public long bytes() {
      long bytes = 0;
      for (int i = 0; i < ids.size(); i++) {
        bytes += FIXED_BYTES + ids.get(i).name().length();
      }
      return bytes;
    }
  }

  /**
   * Changes to timers. A write has at most one, and a commit removes or puts no key's timer of one
   * name twice.
   *
   * @param required the commit is rejected unless the write's key had each of these before it
   * @param removed names of the write's key, which need not have such timers
   * @param put each replaces any timer of its key and name. One of another key is <i>sent</i>: it
   *     is filed whatever that key's epoch and version, and its name must never be used again.
   */
  record Timers(List<Timer.Ref> required, List<String> removed, List<Timer> put)
      implements Attachment {
    private static final int FIXED_BYTES = 16;

    @Override
    public long bytes() {
      long bytes = 0;
      for (Timer.Ref ref : required) {
        bytes += FIXED_BYTES + ref.name().length();
      }
      for (String name : removed) {
        bytes += FIXED_BYTES + name.length();
      }
      for (Timer timer : put) {
        bytes += timer.bytes();
      }
      return bytes;
    }
  }
}
