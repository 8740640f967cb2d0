package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.ToldCoordinator;
import dev.leasehold.internal.protocol.ToldCoordinator.Coordinator;
import dev.leasehold.store.ClusterMemory;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a process from using the database under a second coordinator, such as replaced hosts begin
 * if they come back empty. The database notes which one it serves, and {@code coordinator.sql} has
 * the rule by which another takes its place.
 */
final class OneCoordinator {
  private final ClusterMemory memory;
  private volatile @Nullable Accepted accepted;

  private record Accepted(Coordinator coordinator, String server) {}

  OneCoordinator(ClusterMemory memory) {
    this.memory = memory;
  }

  /** Returns only if that server serves this process's coordinator. It asks when either is new. */
  void require(Session session, Survey survey) throws SQLException {
    Coordinator told = memory instanceof ToldCoordinator some ? some.coordinator() : null;
    Accepted last = accepted;
    if (told == null
        || (last != null
            && last.coordinator.isSameAs(told)
            && last.server.equals(survey.server()))) {
      return;
    }
    session.callIn(
        survey,
        Boolean.class,
        "serve_coordinator",
        told.generation(),
        told.history(),
        String.join(",", told.servers()),
        told.hasMark());
    accepted = new Accepted(told, survey.server());
  }
}
