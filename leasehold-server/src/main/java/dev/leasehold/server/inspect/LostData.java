package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.coordinator.RosterMessages.Running;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.server.fence.FenceMessages.AskShard;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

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
          group.kind() == Group.Kind.LEASES
              ? "Every replica of %s is empty. Either it is new or rebuilt and waits for the command begin, or it has lost its data."
              : "Every replica of %s is empty. Either it is new and waits for the coordinator's order, or it has lost its data.";
    } else if (empty > size / 2) {
      problem =
          "Most replicas of %s are empty, and the rest may lack acknowledged writes, so it elects nobody. Are their volumes mounted?";
    } else if (hasTwoHistories(answers)) {
      problem =
          "The replicas of %s hold different histories, since it has begun again without some of their folders. None will be overwritten.";
    } else if (answers.size() == size && answers.stream().allMatch(LostData::isCatchingUp)) {
      problem =
          "Every replica of %s answers, but none serves. Unless they have only just started or wait for the coordinators, their disks are older than what the group had committed.";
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

  /**
   * Refuses to go on while a member runs, since it would go on showing the lost values that it
   * owns, or see its keys go back. The lease of one that was killed a moment ago is waited out.
   */
  public static void requireNoMembers(ClusterFile cluster, Group group) throws IOException {
    Running running;
    try (Calls calls = new Calls(cluster)) {
      Inquiry inquiry = new Inquiry(cluster, calls);
      long endNanos = Clock.SYSTEM.nanos() + 2 * Timing.LEASE_NANOS;
      running = inquiry.running();
      while (!running.isSurelyNobody() && Clock.SYSTEM.nanos() < endNanos) {
        LockSupport.parkNanos(100 * Timing.MILLISECOND_NANOS);
        running = inquiry.running();
      }
    } catch (IOException e) {
      throw new IOException(
          group.name()
              + " was left as it is. Only the coordinators know that no member runs, so start or rebuild them first. "
              + e.getMessage(),
          e);
    }
    List<Address> members = running.members();
    if (!members.isEmpty()) {
      // A member with no lease here is known only by its connection's name, which has no port.
      Address first = members.get(0);
      throw new IOException(
          "%s was left as it is. Stop every member first, or they would go on showing lost values. %d still run%s"
              .formatted(
                  group.name(), members.size(), first.port() == 0 ? "" : ", one at " + first));
    }
    if (!running.complete()) {
      throw new IOException(
          "%s was left as it is. The coordinator's leader is too new to know who runs. Run this command again"
              .formatted(group.name()));
    }
  }

  /** Returns the sentence for an operator, if a shard's leader says that it waits for its facts. */
  static Optional<String> awaitedFacts(Calls calls, Group shard) {
    return describe(calls, shard)
        .filter(answer -> answer.waitingIn() != 0)
        .map(answer -> shard.name() + " " + FenceMessages.AWAITS_RESUME);
  }

  /** Gives the coordinator time to resume a shard, and returns what the operator must then know. */
  public static List<String> afterRepair(ClusterFile cluster, Group shard) {
    try (Calls calls = new Calls(cluster)) {
      long endNanos = Clock.SYSTEM.nanos() + Calls.PATIENCE.toNanos();
      while (awaitedFacts(calls, shard).isPresent() && Clock.SYSTEM.nanos() < endNanos) {
        LockSupport.parkNanos(100 * Timing.MILLISECOND_NANOS);
      }
      List<String> sentences = new ArrayList<>();
      awaitedFacts(calls, shard).ifPresent(sentences::add);
      if (describe(calls, shard)
          .map(ShardIs::facts)
          .filter(facts -> !facts.settings().isEmpty())
          .isEmpty()) {
        sentences.add(
            shard.name()
                + " has shown no setting of history or feeds. If the cluster had any, run keep-history, keep-changes and each topic's keepFor again before any member writes.");
      }
      return sentences;
    }
  }

  private static Optional<ShardIs> describe(Calls calls, Group shard) {
    Calls.Pending asked = calls.leader(shard, new AskShard(0));
    return asked.isAnswered() && asked.answer().join() instanceof ShardIs answer
        ? Optional.of(answer)
        : Optional.empty();
  }

  private static boolean isCatchingUp(ReplicaStatus status) {
    return status.state() == ReplicaStatus.State.CATCHING_UP;
  }
}
