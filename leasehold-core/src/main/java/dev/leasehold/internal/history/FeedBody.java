package dev.leasehold.internal.history;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.FeedQuery;

/**
 * What one commit of one key puts into a feed, while it is being written. It is its format, and
 * then its items, each of which starts with its time.
 */
public abstract sealed class FeedBody permits ChangeBody, EventBody {
  private static final int FORMAT = 1;

  final Buffer out;
  private long lastMillis;

  FeedBody(int likelyBytes) {
    out = new Buffer(likelyBytes).writeByte(FORMAT);
  }

  /** Starts an item, and returns where. */
  final int begin(long timeMillis) {
    int start = out.writerIndex();
    lastMillis = timeMillis;
    Wire.putNumber(out, timeMillis);
    return start;
  }

  final Attachment.Published publishIn(String feed) {
    return new Attachment.Published(feed, lastMillis, out.toArray());
  }

  /** Returns an entry's items. */
  static Buffer open(FeedQuery.Entry entry) {
    Buffer in = new Buffer(entry.body());
    int format = in.readUnsignedByte();
    if (format != FORMAT) {
      throw new MalformedException("a feed's entry of format " + format);
    }
    return in;
  }

  /** Returns the time of an entry's first item. */
  public static long millisOf(FeedQuery.Entry entry) {
    return Wire.getNumber(open(entry));
  }
}
