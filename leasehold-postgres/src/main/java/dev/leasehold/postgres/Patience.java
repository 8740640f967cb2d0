package dev.leasehold.postgres;

import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * How long the server may work on a lane's batch. One that has run out of time gets twice as much
 * with its next try. The {@link Lookout} ends such a try if its server is replaced.
 */
final class Patience {
  private static final String CANCELLED = "57014";
  private static final int MOST_SECONDS = 80;

  /** An owner withdraws a commit that seems stuck, and sends its writes again as a new one. */
  private final boolean outlivesRequests;

  /** What a withdrawn request has earned for whichever takes its place, and until when. */
  private int leftSeconds;

  private long leftUntilNanos = System.nanoTime();

  Patience(boolean outlivesRequests) {
    this.outlivesRequests = outlivesRequests;
  }

  synchronized int secondsFor(List<? extends Request> batch, long nowNanos) {
    int seconds = leftAt(nowNanos);
    for (Request request : batch) {
      seconds = Math.max(seconds, request.patienceSeconds);
    }
    return seconds;
  }

  /** Hears that a batch has failed, which was allowed so many seconds. */
  synchronized void failed(
      List<? extends Request> batch, int seconds, SQLException failure, long nowNanos) {
    if (!ranOutOfTime(failure)) {
      return;
    }
    int doubled = Math.min(2 * seconds, MOST_SECONDS);
    batch.forEach(request -> request.patienceSeconds = doubled);
    if (outlivesRequests
        && doubled >= leftAt(nowNanos)
        && batch.stream().anyMatch(Request::isCancelled)) {
      leftSeconds = doubled;
      leftUntilNanos = nowNanos + TimeUnit.SECONDS.toNanos(2L * doubled);
    }
  }

  private int leftAt(long nowNanos) {
    return nowNanos - leftUntilNanos < 0 ? leftSeconds : Link.PATIENCE_SECONDS;
  }

  /** A server that is slow enough confirms no cancellation before the caller has hung up. */
  private static boolean ranOutOfTime(SQLException failure) {
    return CANCELLED.equals(failure.getSQLState())
        || failure.getCause() instanceof SocketTimeoutException
        || (failure.getSQLState() == null && failure.getCause() instanceof TimeoutException);
  }
}
