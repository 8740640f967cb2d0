package dev.leasehold.postgres;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.LongStream;

/**
 * The last call that the database has answered on each of one member's lanes. The database counts
 * them too, so if it has a lower number it has lost something that the member saw.
 */
final class Progress {
  /** Well short of the week after which the database drops an idle lane's count. */
  private static final long REMEMBER_MILLIS = Duration.ofDays(1).toMillis();

  private final Map<Long, Answered> byLane = new ConcurrentHashMap<>();

  private record Answered(long call, long wallMillis) {}

  void answered(long lane, long call) {
    byLane.put(lane, new Answered(call, System.currentTimeMillis()));
  }

  /** Returns a call's lane and number, and then the same pair for each lane's last answer. */
  long[] ticket(long lane, long call) {
    LongStream.Builder ticket = LongStream.builder().add(lane).add(call);
    long oldestMillis = System.currentTimeMillis() - REMEMBER_MILLIS;
    byLane.forEach(
        (each, last) -> {
          if (last.wallMillis > oldestMillis) {
            ticket.add(each).add(last.call);
          }
        });
    return ticket.build().toArray();
  }
}
