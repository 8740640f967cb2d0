package dev.leasehold.internal.call;

/**
 * The one budget for the bytes that a member's started calls carry, or are likely to bring back.
 * Any lane may take all of it, and keep it for as long as its shard is down. So every lane that is
 * in use can always have an equal share, whatever the others hold.
 */
final class BytesUnderWay {
  private final long limit;
  private long total;
  private int inUse;

  /** One lane's part. It always has room for one call, however large. */
  final class Share {
    private long used;

    boolean hasRoom() {
      return total < limit || used * inUse < limit;
    }

    /** Counts a call's bytes, or with a negative number their end. */
    void add(long bytes) {
      inUse += Long.signum(used + bytes) - Long.signum(used);
      used += bytes;
      total += bytes;
    }
  }

  BytesUnderWay(long limit) {
    this.limit = limit;
  }

  Share newShare() {
    return new Share();
  }
}
