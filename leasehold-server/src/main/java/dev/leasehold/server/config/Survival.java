package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.replication.Quorums;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What some groups survive while all of their replicas run, by how those are laid out.
 *
 * @param groups {@code coordinator}, or shards by their names
 * @param unit {@code zone}, or {@code host} if the cluster file names no zones
 * @param worst the zones or hosts whose loss has that outcome; none if it is the best
 */
public record Survival(List<String> groups, Outcome outcome, String unit, List<String> worst) {
  /** What the loss of one zone leaves of a group, from the worst to the best. */
  public enum Outcome {
    STOPS,
    SERVES_UNTIL_A_RESTART,
    SURVIVES_A_RESTART;

    static Outcome ofLosing(int lost, int replicas) {
      int left = replicas - lost;
      if (left < Quorums.majority(replicas)) {
        return STOPS;
      }
      return left > Quorums.meetingEveryMajority(replicas)
          ? SURVIVES_A_RESTART
          : SERVES_UNTIL_A_RESTART;
    }
  }

  private record WorstLoss(Outcome outcome, List<String> zones) {}

  /** Returns one for each set of groups that fare alike. */
  public static List<Survival> of(ClusterFile cluster) {
    Map<WorstLoss, List<String>> alike = new LinkedHashMap<>();
    for (Group group : cluster.groups()) {
      if (group.kind() != Group.Kind.DIRECTORY) {
        alike
            .computeIfAbsent(
                worstLoss(group.replicas(), cluster.zones()), loss -> new ArrayList<>())
            .add(group.serversName());
      }
    }
    String unit = cluster.zones().areNamed() ? "zone" : "host";
    List<Survival> all = new ArrayList<>();
    alike.forEach((loss, groups) -> all.add(new Survival(groups, loss.outcome, unit, loss.zones)));
    return all;
  }

  private static WorstLoss worstLoss(List<Address> replicas, Zones zones) {
    Map<String, Integer> counts = new TreeMap<>();
    replicas.forEach(replica -> counts.merge(zones.of(replica), 1, Integer::sum));
    Outcome worst = Outcome.ofLosing(Collections.max(counts.values()), replicas.size());
    counts.values().removeIf(lost -> Outcome.ofLosing(lost, replicas.size()) != worst);
    return new WorstLoss(
        worst, worst == Outcome.SURVIVES_A_RESTART ? List.of() : List.copyOf(counts.keySet()));
  }

  /** Says it to an operator. */
  public String sentence() {
    String names = String.join(", ", groups);
    String lost = unit + " " + String.join(" or ", worst);
    String sentence =
        switch (outcome) {
          case STOPS -> "Warning: losing %s stops %s.".formatted(lost, names);
          case SERVES_UNTIL_A_RESTART ->
              "%s: can lose any one %s. While %s is away, one more restart stops the group until it is back."
                  .formatted(names, unit, lost);
          case SURVIVES_A_RESTART ->
              "%s: can lose any one %s, and then restart one more server.".formatted(names, unit);
        };
    return unit.equals("zone") || outcome == Outcome.STOPS
        ? sentence
        : sentence + " The cluster file names no zones.";
  }
}
