package dev.leasehold.server.replication;

import java.util.List;
import java.util.stream.Stream;

/**
 * How a replica is doing, as its role's thread sees it.
 *
 * @param ready it has caught up, is near its group's leader, is not stopping, and its disk works
 * @param diskStalls a write of its log or its vote takes seconds, or has just done so
 * @param detours a sentence for each other leader that it reaches only through a follower
 */
public record Vitals(
    ReplicaStatus status,
    boolean ready,
    boolean diskStalls,
    List<Figure> figures,
    List<String> detours) {
  Vitals with(List<Figure> more) {
    return new Vitals(
        status,
        ready,
        diskStalls,
        Stream.concat(figures.stream(), more.stream()).toList(),
        detours);
  }
}
