package dev.leasehold.server.coordinator;

/**
 * Where a generation's member ids and epochs begin. The generation is in the high bits, so all that
 * a rebuilt coordinator issues is above all that came before, and the first one's numbers are
 * short.
 */
record Generation(int number) {
  /** Above any epoch that a coordinator can issue, and far from overflow. */
  static final long EPOCH_LIMIT = 1L << 62;

  private static final int MEMBER_BITS = 36;
  private static final int EPOCH_BITS = 50;
  private static final long MAX_NUMBER = EPOCH_LIMIT >> EPOCH_BITS;

  Generation {
    if (number < 1 || number > MAX_NUMBER) {
      throw new IllegalArgumentException(
          "generation must be from 1 to " + MAX_NUMBER + ", not " + number);
    }
  }

  long firstMember() {
    return ((number - 1L) << MEMBER_BITS) + 1;
  }

  long firstEpoch() {
    return ((number - 1L) << EPOCH_BITS) + 1;
  }
}
