package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.InspectMessages.Describe;
import dev.leasehold.internal.inspect.InspectMessages.Description;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.config.ListedServers;
import dev.leasehold.server.config.LiveGroups;
import dev.leasehold.server.config.Survival;
import dev.leasehold.server.coordinator.RosterMessages.MemberAge;
import dev.leasehold.server.coordinator.RosterMessages.Members;
import dev.leasehold.server.replication.ReplicaClient;
import dev.leasehold.server.replication.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** {@code status}. */
@CommandLine.Command(
    name = "status",
    description =
        "Shows every replica. Exits with 3 if one is missing or a process reports a problem, and 1 if a group has no leader.")
public final class StatusCommand extends InspectCommand {
  static final String SILENT = "no-answer";

  private enum Health {
    HEALTHY,
    DEGRADED,
    DOWN
  }

  record ReplicaLine(
      String group,
      String address,
      String state,
      @Nullable Long term,
      @Nullable Long appliedIndex,
      @Nullable String version) {}

  /** {@code versions} counts the members that run each release, among those that answered. */
  record Fleet(int members, long ownedKeys, long expiries, Map<String, Integer> versions) {}

  record Status(
      String cluster,
      String health,
      String store,
      @Nullable Fleet fleet,
      List<ReplicaLine> replicas,
      List<Survival> layout,
      List<String> problems)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line("Cluster " + cluster + " is " + health + ".");
      if (fleet != null) {
        terminal.line(
            "Members: %d. Owned keys: %d. Leases that have expired: %d."
                .formatted(fleet.members, fleet.ownedKeys, fleet.expiries));
        fleet.versions.forEach(
            (version, count) -> terminal.line("Members that run " + version + ": " + count + "."));
      }
      if (store.equals("external")) {
        terminal.line(
            "Its store is external. It is checked through the gateways, or a member if one runs.");
      }
      terminal.line("");
      terminal.table(
          "GROUP,ADDRESS,STATE,TERM,APPLIED,VERSION",
          replicas,
          r -> row(r.group, r.address, r.state, r.term, r.appliedIndex, r.version));
      terminal.line("");
      layout.forEach(survival -> terminal.line(survival.sentence()));
    }

    @Override
    public int exitStatus() {
      return switch (Health.valueOf(health.toUpperCase(Locale.ROOT))) {
        case HEALTHY -> 0;
        case DEGRADED -> INCOMPLETE;
        case DOWN -> 1;
      };
    }
  }

  @Override
  Report ask(Inquiry inquiry) {
    ClusterFile cluster = inquiry.cluster;
    List<String> problems = new ArrayList<>();
    Map<Address, String> versions = new HashMap<>();
    Map<Address, ReplicaStatus> statuses = statuses(inquiry.liveGroups(), versions, problems);
    List<ReplicaLine> lines = new ArrayList<>();
    boolean whole = true;
    List<Group> leaderless = new ArrayList<>();
    List<Address> followers = new ArrayList<>();
    Map<Address, Long> behind = new LinkedHashMap<>();
    for (Group group : inquiry.liveGroups().all()) {
      boolean led = false;
      for (Address replica : group.replicas()) {
        ReplicaStatus status = statuses.get(replica);
        led |= status != null && status.state() == ReplicaStatus.State.LEADER;
        whole &= status != null && status.state() != ReplicaStatus.State.CATCHING_UP;
        lines.add(
            status == null
                ? new ReplicaLine(group.name(), replica.toString(), SILENT, null, null, null)
                : new ReplicaLine(
                    group.name(),
                    replica.toString(),
                    Terminal.word(status.state()),
                    status.elections(),
                    status.appliedIndex(),
                    versions.get(replica)));
      }
      List<ReplicaStatus> answers =
          group.replicas().stream().map(statuses::get).filter(Objects::nonNull).toList();
      if (led) {
        long furthest = answers.stream().mapToLong(ReplicaStatus::appliedIndex).max().orElseThrow();
        for (ReplicaStatus answer : answers) {
          if (answer.state() == ReplicaStatus.State.FOLLOWER) {
            followers.add(answer.replica());
            if (answer.appliedIndex() < furthest) {
              behind.put(answer.replica(), furthest);
            }
          }
        }
      } else {
        leaderless.add(group);
      }
      whole &= !LostData.hasTwoHistories(answers);
      LostData.in(group, answers).ifPresent(problems::add);
      Optional<String> unlisted = ListedServers.unlisted(group, answers);
      whole &= unlisted.isEmpty();
      unlisted.ifPresent(problems::add);
    }
    List<Address> cutOff = FollowerCheck.cutOff(inquiry.calls, followers);
    if (!cutOff.isEmpty()) {
      whole = false;
      problems.add(
          "The followers %s do not hear their leaders, and so get no writes. Check the Raft ports."
              .formatted(cutOff));
    }
    cutOff.forEach(behind::remove);
    List<Address> lagging = lagging(cluster, behind);
    if (!lagging.isEmpty()) {
      whole = false;
      problems.add(
          "The followers %s are seconds behind their leaders. Check their disks and links."
              .formatted(lagging));
    }
    problems.addAll(SlowReplicas.among(inquiry.calls, statuses.values()));
    if (!leaderless.isEmpty()) {
      problems.add("No leader in " + leaderless.stream().map(Group::name).toList() + ".");
    }
    Health health = !leaderless.isEmpty() ? Health.DOWN : whole ? Health.HEALTHY : Health.DEGRADED;
    Fleet fleet = null;
    Map<Address, String> running = leadersAmong(statuses, inquiry.calls);
    if (leaderless.stream().allMatch(group -> group.kind() == Group.Kind.SHARD)) {
      try {
        Members leases = inquiry.leases();
        fleet =
            new Fleet(
                leases.members().size(),
                inquiry.ownedKeys(),
                leases.expiries(),
                memberVersions(inquiry, leases, running, problems));
        if (cluster.shards().isEmpty()) {
          ExternalStoreCheck store = ExternalStoreCheck.of(inquiry, !leases.members().isEmpty());
          lines.addAll(store.gateways());
          store
              .gateways()
              .forEach(line -> running.put(Address.parse(line.address()), "The gateway"));
          problems.addAll(store.problems());
          if (!store.answers()) {
            health = Health.DOWN;
          } else if (health == Health.HEALTHY && !store.everyGatewayServes()) {
            health = Health.DEGRADED;
          }
        }
        if (leaderless.isEmpty() && problems.addAll(ShardChecks.problems(inquiry, statuses))) {
          health = Health.DOWN;
        }
      } catch (IOException e) {
        problems.add(String.valueOf(e.getMessage()));
        health = Health.DOWN;
      }
    }
    if (problems.addAll(Complaints.of(inquiry.calls, running)) && health == Health.HEALTHY) {
      health = Health.DEGRADED;
    }
    return new Status(
        cluster.clusterId(),
        Terminal.word(health),
        cluster.shards().isEmpty() ? "external" : "bundled",
        fleet,
        lines,
        Survival.of(cluster),
        problems);
  }

  private static List<Address> lagging(ClusterFile cluster, Map<Address, Long> leadersIndexes) {
    try (ReplicaClient client = cluster.client()) {
      return FollowerCheck.lagging(client::statuses, leadersIndexes);
    }
  }

  /**
   * Connects to the leaders, which are the only replicas that call other groups, and names them.
   */
  private static Map<Address, String> leadersAmong(
      Map<Address, ReplicaStatus> statuses, Calls calls) {
    Map<Address, String> leaders = new LinkedHashMap<>();
    statuses.values().stream()
        .filter(status -> status.state() == ReplicaStatus.State.LEADER)
        .forEach(status -> leaders.put(status.replica(), "The leader of " + status.group()));
    leaders.keySet().stream().map(calls::probe).toList().forEach(Calls.Pending::isAnswered);
    return leaders;
  }

  /**
   * Also adds the members that answer to {@code running}. The others may only be behind a firewall,
   * or be closing, so they are named and have no bearing on the cluster's health.
   */
  private static Map<String, Integer> memberVersions(
      Inquiry inquiry, Members leases, Map<Address, String> running, List<String> problems) {
    List<Member> members = leases.members().stream().map(MemberAge::member).toList();
    Inquiry.Answers<Description> answers =
        inquiry.ask(members, new Describe(), Description.class, Duration.ZERO);
    Map<String, Integer> versions = new TreeMap<>();
    for (Member member : members) {
      if (answers.byMember().containsKey(member.id())) {
        running.put(member.address(), "Member " + member.id());
        inquiry
            .calls
            .releaseOf(member.address())
            .ifPresent(version -> versions.merge(version, 1, Integer::sum));
      }
    }
    if (!answers.problems().isEmpty()) {
      problems.add(
          "Members that hold a lease and do not answer this command: %d. %s."
              .formatted(answers.problems().size(), answers.problems().get(0)));
    }
    return versions;
  }

  private static Map<Address, ReplicaStatus> statuses(
      LiveGroups groups, Map<Address, String> versions, List<String> problems) {
    List<Address> replicas =
        groups.all().stream().flatMap(group -> group.replicas().stream()).toList();
    try (ReplicaClient client = groups.file().client()) {
      Map<Address, ReplicaStatus> statuses = ListedServers.ask(client, replicas).answers();
      for (Address replica : statuses.keySet()) {
        client.releaseOf(replica).ifPresent(version -> versions.put(replica, version));
      }
      if (!statuses.keySet().containsAll(replicas)) {
        client.lastProblem().ifPresent(problems::add);
      }
      return statuses;
    }
  }
}
