package dev.leasehold.server.inspect;

import dev.leasehold.server.config.Group;
import dev.leasehold.server.replication.ReplicaStatus;
import java.util.List;
import java.util.Optional;

/** Tells from its replicas' answers that a group refuses to serve because data is missing. */
public final class LostData {
  private static final String LOGS = " Its servers' logs say what to do.";

  private LostData() {}

  /** Returns the sentence for an operator, if there is a sign. */
  static Optional<String> in(Group group, List<ReplicaStatus> answers) {
    long empty = answers.stream().filter(ReplicaStatus::isUnused).count();
    int size = group.replicas().size();
    String problem;
    if (empty == size) {
      problem =
          "Every replica of %s is empty. Either it is new and waits for every coordinator, or it has lost its data.";
    } else if (empty > size / 2) {
      problem =
          "Most replicas of %s are empty, and the rest may lack acknowledged writes, so it elects nobody. Are their volumes mounted?";
    } else if (hasTwoHistories(answers)) {
      problem =
          "The replicas of %s hold different histories, since it has begun again without some of their folders. None will be overwritten.";
    } else if (answers.size() == size && answers.stream().allMatch(LostData::isCatchingUp)) {
      problem =
          "Every replica of %s answers, but none serves. Unless they have only just started, their disks are older than what the group had committed.";
    } else {
      return Optional.empty();
    }
    return Optional.of(problem.formatted(group.name()) + LOGS);
  }

  /** Whether some replicas hold data of one history, and some of another. */
  public static boolean hasTwoHistories(List<ReplicaStatus> answers) {
    return answers.stream()
            .filter(a -> !a.isUnused())
            .map(ReplicaStatus::history)
            .distinct()
            .count()
        > 1;
  }

  private static boolean isCatchingUp(ReplicaStatus status) {
    return status.state() == ReplicaStatus.State.CATCHING_UP;
  }
}
