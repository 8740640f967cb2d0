package dev.leasehold.internal.caller;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The store reads that stand in for owners that do not answer: one at a time for each key, and
 * capped.
 */
final class DirectReads {
  private static final int MAX_KEYS = 1024;

  /** One read of the store. Its value is null until the store has answered. */
  static final class Flight {
    private final long sentNanos;
    private @Nullable Call call;
    private @Nullable Value value;
    private long showsNanos;
    private final List<Runnable> waiting = new ArrayList<>(1);

    private Flight(long sentNanos) {
      this.sentNanos = sentNanos;
    }

    /** Returns the value, once no owner can still be showing the one before it. */
    @Nullable Value value(long nowNanos) {
      return nowNanos >= showsNanos ? value : null;
    }
  }

  private final Context context;
  private final Map<Key, Flight> flights = new LinkedHashMap<>();

  DirectReads(Context context) {
    this.context = context;
  }

  /**
   * Returns a read for a call to wait for, or null if it must ask again later. One that was sent
   * before the call began could miss a write that the caller has seen. None is cancelled when its
   * callers leave, since the store would answer it all the same.
   *
   * @param answered runs when the store has answered, which may be before the value can be shown
   */
  @Nullable Flight join(Key key, long callBeganNanos, Runnable answered) {
    Flight flight = flightFor(key, callBeganNanos);
    if (flight != null) {
      flight.waiting.add(answered);
    }
    return flight;
  }

  private @Nullable Flight flightFor(Key key, long callBeganNanos) {
    dropOverdue();
    Flight sent = flights.get(key);
    if (sent != null) {
      return sent.sentNanos > callBeganNanos ? sent : null;
    }
    if (flights.size() >= MAX_KEYS || !context.hasStore()) {
      return null;
    }
    Flight flight = new Flight(context.now());
    flights.put(key, flight);
    context.count(Counters.Counter.DIRECT_READS);
    flight.call =
        context
            .store()
            .read(
                key,
                reading -> {
                  flights.remove(key);
                  flight.value = Value.of(reading.row().value());
                  flight.showsNanos = context.now() + Timing.surelyAfter(reading.waitNanos());
                  flight.waiting.forEach(Runnable::run);
                });
    return flight;
  }

  /** Cancels the reads whose callers have all timed out. These may not even have been sent yet. */
  private void dropOverdue() {
    long limitNanos = context.now() - context.settings.timeoutNanos();
    for (Iterator<Flight> all = flights.values().iterator(); all.hasNext(); ) {
      Flight oldest = all.next();
      if (oldest.sentNanos >= limitNanos) {
        return;
      }
      all.remove();
      Objects.requireNonNull(oldest.call).cancel();
    }
  }
}
