package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.coordinator.RosterMessages.Running;
import dev.leasehold.server.fence.FenceMessages;
import dev.leasehold.server.fence.FenceMessages.AcceptSettings;
import dev.leasehold.server.fence.FenceMessages.AskShard;
import dev.leasehold.server.fence.FenceMessages.SettingsLeft;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.replication.ReplicaStatus;
import dev.leasehold.store.HistorySetting;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Tells from its replicas' answers that a group refuses to serve because data is missing. */
public final class LostData {
  private static final String LOGS = " Its servers' logs say what to do.";

  private static final String SET_AGAIN =
      "run keep-history, keep-changes and each topic's keepFor again before any member writes.";
  private static final int MOST_LISTED = 20;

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
      return Optional.of(noneServes(group, answers) + LOGS);
    } else {
      return Optional.empty();
    }
    return Optional.of(problem.formatted(group.name()) + LOGS);
  }

  /** An election goes by the replicas in the logs, which a replace changes after the file's. */
  private static String noneServes(Group group, List<ReplicaStatus> answers) {
    List<Address> unlisted =
        answers.stream()
            .filter(answer -> !answer.isUnused())
            .flatMap(answer -> answer.replicas().stream())
            .filter(replica -> !group.replicas().contains(replica))
            .distinct()
            .toList();
    String cause =
        unlisted.isEmpty()
            ? "Unless they have only just started, or wait for the coordinators or for the old server of an unfinished replace, their disks are older than what the group had committed."
            : "Their folders still list %s, and the cluster file does not. If that is the old server of an unfinished replace, the election needs it: start it, empty if need be. Otherwise this file or those folders are out of date."
                .formatted(unlisted);
    return "Every replica of %s answers, but none serves. %s".formatted(group.name(), cause);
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
      long endNanos = Clock.SYSTEM.nanos() + 2 * Timing.REBUILD_GAP_NANOS;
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
  static Optional<String> awaitedFacts(Calls calls, ClusterFile cluster, Group shard) {
    if (waitingIn(calls, shard) == 0) {
      return Optional.empty();
    }
    return Optional.of(
        doubt(calls, cluster, shard)
            .map(left -> lacksSettings(shard, left))
            .orElse(shard.name() + " " + FenceMessages.AWAITS_RESUME));
  }

  private static long waitingIn(Calls calls, Group shard) {
    return describe(calls, shard).map(ShardIs::waitingIn).orElse(0L);
  }

  private static Optional<SettingsLeft> doubt(Calls calls, ClusterFile cluster, Group shard) {
    return answer(calls.leader(leases(cluster), AcceptSettings.NONE), SettingsLeft.class)
        .filter(left -> left.doubted().contains(shard.index()));
  }

  private static Group leases(ClusterFile cluster) {
    return cluster.groups().get(0);
  }

  private static String lacksSettings(Group shard, SettingsLeft left) {
    return shard.name() + " " + FenceMessages.LACKS_SETTINGS + " " + stillKept(left);
  }

  private static String stillKept(SettingsLeft left) {
    List<String> kept =
        left.settings().stream()
            .filter(HistorySetting::isOn)
            .map(each -> each.table() + " for " + Times.of(Duration.ofMillis(each.keepMillis())))
            .toList();
    return kept.isEmpty()
        ? "No setting is left."
        : "These are left: %s%s."
            .formatted(
                String.join(", ", kept.subList(0, Math.min(kept.size(), MOST_LISTED))),
                kept.size() > MOST_LISTED ? ", and more" : "");
  }

  /**
   * Gives the coordinator time to resume a shard, and tells what the operator must then know.
   *
   * @return whether it has had the coordinator accept lost settings
   * @throws IOException if settings may have been lost, and that is not accepted
   */
  public static boolean afterRepair(
      ClusterFile cluster, Group shard, boolean acceptsLostSettings, Consumer<String> say)
      throws IOException {
    try (Calls calls = new Calls(cluster)) {
      SettingsLeft accepted = null;
      long endNanos = Clock.SYSTEM.nanos() + Calls.PATIENCE.toNanos();
      for (long history = waitingIn(calls, shard);
          history != 0 && Clock.SYSTEM.nanos() < endNanos;
          history = waitingIn(calls, shard)) {
        SettingsLeft left = acceptsLostSettings ? doubt(calls, cluster, shard).orElse(null) : null;
        if (left != null) {
          requireNoMembers(cluster, shard);
          accepted =
              calls
                  .leader(leases(cluster), new AcceptSettings(shard.index(), history))
                  .await(SettingsLeft.class);
          endNanos = Clock.SYSTEM.nanos() + Calls.PATIENCE.toNanos();
        }
        LockSupport.parkNanos(100 * Timing.MILLISECOND_NANOS);
      }
      if (waitingIn(calls, shard) != 0) {
        Optional<SettingsLeft> left = doubt(calls, cluster, shard);
        if (left.isPresent()) {
          throw new IOException(lacksSettings(shard, left.get()));
        }
        say.accept(shard.name() + " " + FenceMessages.AWAITS_RESUME);
      }
      if (accepted != null) {
        say.accept(stillKept(accepted) + " If the cluster had any other, " + SET_AGAIN);
      } else if (describe(calls, shard)
          .map(ShardIs::facts)
          .filter(facts -> !facts.settings().isEmpty())
          .isEmpty()) {
        say.accept(
            shard.name()
                + " has shown no setting of history or feeds. If the cluster had any, "
                + SET_AGAIN);
      }
      return accepted != null;
    }
  }

  private static Optional<ShardIs> describe(Calls calls, Group shard) {
    return answer(calls.leader(shard, new AskShard()), ShardIs.class);
  }

  private static <T> Optional<T> answer(Calls.Pending asked, Class<T> type) {
    return asked.isAnswered()
        ? Optional.of(asked.answer().join()).filter(type::isInstance).map(type::cast)
        : Optional.empty();
  }

  private static boolean isCatchingUp(ReplicaStatus status) {
    return status.state() == ReplicaStatus.State.CATCHING_UP;
  }
}
