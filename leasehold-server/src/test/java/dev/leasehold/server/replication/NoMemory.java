package dev.leasehold.server.replication;

import dev.leasehold.server.replication.ServerFacts.FileNumbers;
import java.util.List;

/** Takes every empty group for a new one. */
final class NoMemory implements GroupMemory {
  @Override
  public boolean isOrderedToBegin(String group) {
    return true;
  }

  @Override
  public LogPosition committedBy(String group) {
    return LogPosition.NONE;
  }

  @Override
  public void sawCommit(String group, LogPosition position) {}

  @Override
  public ServerFacts facts() {
    return new ServerFacts(1, false, new FileNumbers(1, 0, 1), false, List.of(), List.of(), null);
  }
}
