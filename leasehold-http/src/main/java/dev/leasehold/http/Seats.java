package dev.leasehold.http;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Decides which connections stay open. One takes a seat only by showing a token, so strangers can
 * crowd out nobody but each other. Any thread may call.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A closed connection reports that itself.
final class Seats {
  /** So many connections may be waiting to show a token, even if all seats are taken. */
  private static final int LEAST_STRANGERS = 256;

  private final int most;
  private final long watchNanos;
  private final Set<Channel> seated = new HashSet<>();

  /** The oldest comes first, as in {@link #watching}. */
  private final Set<Channel> strangers = new LinkedHashSet<>();

  /** When each began to watch a key. */
  private final Map<Channel, Long> watching = new LinkedHashMap<>();

  /** {@code watchTime} is for how long a watch keeps its seat though another client wants one. */
  Seats(int most, Duration watchTime) {
    this.most = most;
    watchNanos = watchTime.toNanos();
  }

  synchronized void arrive(Channel connection) {
    strangers.add(connection);
    if (strangers.size() > Math.max(LEAST_STRANGERS, most - seated.size())) {
      dismiss(strangers.iterator().next());
    }
  }

  /**
   * Returns whether a connection that has shown a token gets a seat. The oldest watch may lose its
   * own, since nothing shows for many minutes that its client's machine has been lost.
   */
  synchronized boolean take(Channel connection) {
    if (seated.size() >= most && !watching.isEmpty()) {
      Map.Entry<Channel, Long> oldest = watching.entrySet().iterator().next();
      if (System.nanoTime() - oldest.getValue() >= watchNanos) {
        dismiss(oldest.getKey());
      }
    }
    return seated.size() < most && strangers.remove(connection) && seated.add(connection);
  }

  synchronized void watch(Channel connection) {
    watching.put(connection, System.nanoTime());
  }

  synchronized void leave(Channel connection) {
    strangers.remove(connection);
    seated.remove(connection);
    watching.remove(connection);
  }

  private void dismiss(Channel connection) {
    leave(connection);
    connection.close();
  }
}
