package dev.leasehold.server.replication;

/** Takes every empty group for a new one. */
final class NoMemory implements GroupMemory {
  @Override
  public Past pastOf(String group) {
    return Past.NEW;
  }

  @Override
  public LogPosition committedBy(String group) {
    return LogPosition.NONE;
  }

  @Override
  public void sawCommit(String group, LogPosition position) {}

  @Override
  public StartedGroups exchange(StartedGroups heard) {
    return heard;
  }
}
