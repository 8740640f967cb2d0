package dev.leasehold.server.replication;

import java.util.List;

/**
 * How a replica is doing, as its role's thread sees it.
 *
 * @param ready it has caught up, knows its group's leader, and is not stopping
 * @param detours a sentence for each other leader that it reaches only through a follower
 */
public record Vitals(
    ReplicaStatus status, boolean ready, List<Figure> figures, List<String> detours) {}
