package dev.leasehold.server.fence;

/**
 * Tells one coordinator of a cluster from those before it. The number is in the high bits of every
 * member id and epoch, so all that a rebuilt coordinator issues is above all that came before.
 */
public record Generation(int number) {
  public static final int FIRST = 1;
  public static final int LAST = 1024;

  private static final int MEMBER_BITS = 42;
  private static final int EPOCH_BITS = 52;

  /** Above any epoch that a coordinator can issue, and far from overflow. */
  public static final long EPOCH_LIMIT = (long) LAST << EPOCH_BITS;

  public Generation {
    if (number < FIRST || number > LAST) {
      throw new IllegalArgumentException(
          "generation must be from " + FIRST + " to " + LAST + ", not " + number);
    }
  }

  public static int ofMember(long member) {
    return (int) (member >> MEMBER_BITS) + FIRST;
  }

  public static int ofEpoch(long epoch) {
    return (int) (epoch >> EPOCH_BITS) + FIRST;
  }

  public long firstMember() {
    return ((long) (number - FIRST) << MEMBER_BITS) + 1;
  }

  public long firstEpoch() {
    return ((long) (number - FIRST) << EPOCH_BITS) + 1;
  }

  public long lastEpoch() {
    return ((long) number << EPOCH_BITS) - 1;
  }
}
