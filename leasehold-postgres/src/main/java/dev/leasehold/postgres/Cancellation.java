package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.postgresql.PGConnection;
import org.slf4j.Logger;

/**
 * Cancels a statement just before its caller would hang up. A server process that waits for its
 * standby does not notice a closed connection, and would stay beside the one that replaces it.
 *
 * <p>The driver's own query timeout does not serve: it makes the statement wait until the request
 * to cancel is through, which takes 10 s for each connection to a server that has vanished.
 */
final class Cancellation {
  private static final Logger LOG = Logs.of(Cancellation.class);
  private static final long EARLY_MILLIS = 500;

  private Cancellation() {}

  /**
   * Returns what the caller must cancel when its statement ends. It repeats, since a server that is
   * still reading a large statement ignores the request.
   */
  static Future<?> schedule(Connection connection, int patienceSeconds) {
    return Link.TIMER.scheduleWithFixedDelay(
        () -> Link.HELPERS.execute(() -> cancel(connection)),
        patienceSeconds * 1000L - EARLY_MILLIS,
        Link.PATIENCE_SECONDS * 1000L - EARLY_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  private static void cancel(Connection connection) {
    try {
      connection.unwrap(PGConnection.class).cancelQuery();
    } catch (SQLException e) {
      LOG.debug("Could not cancel a statement", e);
    }
  }
}
