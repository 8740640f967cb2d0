package dev.leasehold.server.replication;

/** An entry's place in a log, in the order by which Raft compares candidates. */
public record LogPosition(long term, long index) {
  public static final LogPosition NONE = new LogPosition(0, 0);

  public boolean isAheadOf(LogPosition other) {
    return term != other.term ? term > other.term : index > other.index;
  }

  public LogPosition max(LogPosition other) {
    return other.isAheadOf(this) ? other : this;
  }

  /** See {@link Terms}. */
  public long history() {
    return Terms.history(term);
  }

  public boolean isOfSameHistoryAs(LogPosition other) {
    return history() == other.history();
  }

  @Override
  public String toString() {
    return "entry " + index + " in term " + Terms.elections(term);
  }
}
