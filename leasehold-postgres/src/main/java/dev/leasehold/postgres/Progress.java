package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The newest calls that the database is known to have answered. It records its calls too, so if it
 * lacks one of these it has lost something that was acknowledged.
 */
final class Progress {
  /** Well short of the week after which the database drops an idle lane's last call. */
  static final long REMEMBER_MILLIS = Duration.ofDays(1).toMillis();

  private final Map<Anchor.Call, Long> wallMillis = new HashMap<>();

  synchronized List<Anchor.Call> answered() {
    long oldestMillis = System.currentTimeMillis() - REMEMBER_MILLIS;
    wallMillis.values().removeIf(millis -> millis < oldestMillis);
    return List.copyOf(wallMillis.keySet());
  }

  /** Adds a call, which stands in from now on for those that it found in the database. */
  synchronized void advance(List<Anchor.Call> found, Anchor.Call call) {
    found.forEach(wallMillis::remove);
    wallMillis.put(call, System.currentTimeMillis());
  }
}
