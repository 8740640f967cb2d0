package dev.leasehold.server.replication;

/** How many of a group's replicas it takes. The two counts differ only in a group of even size. */
public final class Quorums {
  private Quorums() {}

  /** Returns how many must sync an entry, or vote for a leader. */
  public static int majority(int replicas) {
    return replicas / 2 + 1;
  }

  /** Returns how many are sure to include one of every majority. */
  public static int meetingEveryMajority(int replicas) {
    return replicas - majority(replicas) + 1;
  }
}
