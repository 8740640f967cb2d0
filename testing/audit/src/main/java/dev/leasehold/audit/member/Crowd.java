package dev.leasehold.audit.member;

import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Request;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.locks.LockSupport;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws calls on keys that nobody owns. The clock that all members share names the key of the
 * moment, so their first reads and first writes race. Each member then releases what it has used.
 */
final class Crowd {
  private static final long TICK_MICROS = 10_000;
  private static final int TICKS_PER_KEY = 3;
  private static final int COLD_WORLDS = Request.WORLDS - Traffic.WARM_WORLDS;
  private static final int LONGEST_STAY_TICKS = 30;

  /** At this rate of other calls, a member joins in at every tick. */
  private static final double FULL_RATE = 1000;

  private static final List<Kind> DECK =
      List.of(
          Kind.GET,
          Kind.GET,
          Kind.GET,
          Kind.GET,
          Kind.COMMAND,
          Kind.COMMAND,
          Kind.COMMAND,
          Kind.UPDATE,
          Kind.TRANSFER,
          Kind.MARKET,
          Kind.SLOT_GET,
          Kind.SLOT_GET,
          Kind.PUT,
          Kind.PUT_IF_ABSENT,
          Kind.DELETE,
          Kind.COMPARE_AND_SET);

  private record Stay(long untilTick, Kind release, int world, int key) {}

  private final Traffic traffic;
  private final double share;
  private final RandomGenerator random;
  private final Queue<Stay> stays = new PriorityQueue<>(Comparator.comparingLong(Stay::untilTick));

  Crowd(Traffic traffic, double rate, RandomGenerator random) {
    this.traffic = traffic;
    this.random = random;
    share = rate / FULL_RATE;
  }

  /** Waits for the next tick, and returns the requests that this thread is to start in order. */
  List<Request> next() {
    long tick = Call.nowMicros() / TICK_MICROS + 1;
    LockSupport.parkNanos(1000 * (tick * TICK_MICROS - Call.nowMicros()));
    List<Request> requests = new ArrayList<>();
    for (int left = random.nextDouble() < share ? 1 + random.nextInt(3) : 0; left > 0; left--) {
      requests.add(visit(tick));
    }
    while (!stays.isEmpty() && stays.element().untilTick <= tick) {
      Stay over = stays.remove();
      requests.add(traffic.on(over.release, over.world, new int[] {over.key}, random));
    }
    return requests;
  }

  private Request visit(long tick) {
    Kind kind = DECK.get(random.nextInt(DECK.size()));
    long moment = tick / TICKS_PER_KEY;
    int world = Traffic.WARM_WORLDS + Math.floorMod(moment, COLD_WORLDS);
    int bound = kind.isOnSlot() ? Request.SLOTS : Request.PURSES;
    int[] keys =
        IntStream.range(0, kind == Kind.MARKET ? 3 : kind == Kind.TRANSFER ? 2 : 1)
            .map(i -> Math.floorMod(moment / COLD_WORLDS + i, bound))
            .toArray();
    Kind release = kind.isOnSlot() ? Kind.SLOT_RELEASE : Kind.RELEASE;
    for (int key : keys) {
      stays.add(new Stay(tick + random.nextInt(LONGEST_STAY_TICKS), release, world, key));
    }
    return traffic.on(kind, world, keys, random);
  }
}
