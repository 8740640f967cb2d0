package dev.leasehold.audit.member;

import dev.leasehold.RequestId;
import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Request;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws a member's requests: uneven over the keys, and half of them in worlds that it favours. The
 * last few worlds are left to the {@link Crowd}.
 */
final class Traffic {
  static final int WARM_WORLDS = Request.WORLDS - 8;

  private static final int WIDEST_CALL = 16;
  private static final long ROAM_MICROS = 20_000_000;
  private static final List<Kind> DECK =
      Arrays.stream(Kind.values())
          .flatMap(kind -> Collections.nCopies(perThousand(kind), kind).stream())
          .toList();

  private final int seat;
  private final AtomicInteger threads = new AtomicInteger();

  @SuppressWarnings("ThreadLocalUsage") // a process has one of these
  private final ThreadLocal<AtomicLong> numbers;

  private final AtomicLongArray lastStamps = new AtomicLongArray(Request.WORLDS * Request.SLOTS);
  private final AtomicReference<Request> answeredCommand = new AtomicReference<>();

  Traffic(int seat, int process) {
    this.seat = seat;
    numbers =
        ThreadLocal.withInitial(
            () -> new AtomicLong(Request.firstNumber(process, threads.getAndIncrement())));
  }

  private static int perThousand(Kind kind) {
    return switch (kind) {
      case GET -> 540;
      case SLOT_GET -> 140;
      case COMMAND -> 120;
      case TRANSFER -> 50;
      case GET_ALL, UPDATE, PUT, COMPARE_AND_SET -> 22;
      case PUT_IF_ABSENT, DELETE -> 15;
      case SNAPSHOT, MARKET -> 10;
      case PREFER, RELEASE -> 4;
      case REUSED_ID -> 2;
      case THROW, OLD_ID, SLOT_RELEASE -> 1;
    };
  }

  Request next(RandomGenerator random) {
    Kind kind = DECK.get(random.nextInt(DECK.size()));
    if (kind == Kind.REUSED_ID) {
      Request first = answeredCommand.getAndSet(null);
      if (first != null) {
        return new Request(nextNumber(), kind, first.world(), first.keys(), 0, first.id());
      }
      kind = Kind.GET;
    }
    return on(kind, world(random), keys(kind, random), random);
  }

  /** Returns this thread's next request, on the given keys. */
  Request on(Kind kind, int world, int[] keys, RandomGenerator random) {
    long number = nextNumber();
    long expected = kind == Kind.COMPARE_AND_SET ? lastStamps.get(slot(world, keys)) : 0;
    Request request = new Request(number, kind, world, keys, expected, Request.NO_ID);
    if (kind == Kind.OLD_ID) {
      return request.withId(RequestId.of(number, Instant.now().minus(Duration.ofHours(25))));
    }
    // A delete that is never settled would excuse every later loss of its key.
    boolean named = kind == Kind.DELETE || (kind.isWrite() && random.nextInt(3) == 0);
    return named ? request.withNewId() : request;
  }

  /** Remembers what later requests build on. */
  void learn(Call call) {
    Request request = call.request();
    if (call.outcome() != Outcome.OK) {
      return;
    }
    if (request.kind() == Kind.SLOT_GET) {
      lastStamps.set(slot(request.world(), request.keys()), Long.parseLong(call.shown()));
    } else if (request.kind() == Kind.COMMAND && request.hasId()) {
      answeredCommand.set(request);
    }
  }

  private long nextNumber() {
    return numbers.get().incrementAndGet();
  }

  private int world(RandomGenerator random) {
    if (random.nextBoolean()) {
      return skewed(WARM_WORLDS, 3, random);
    }
    long home = seat * 7L + Call.nowMicros() / ROAM_MICROS + random.nextInt(4);
    return Math.floorMod(home, WARM_WORLDS);
  }

  private static int[] keys(Kind kind, RandomGenerator random) {
    int count =
        switch (kind) {
          case TRANSFER, THROW -> 2;
          case GET_ALL, SNAPSHOT, MARKET -> 3 + skewed(WIDEST_CALL - 2, 6, random);
          default -> 1;
        };
    int bound = kind.isOnSlot() ? Request.SLOTS : Request.PURSES;
    return IntStream.generate(() -> skewed(bound, 4, random)).distinct().limit(count).toArray();
  }

  private static int skewed(int bound, int power, RandomGenerator random) {
    return (int) (bound * Math.pow(random.nextDouble(), power));
  }

  private static int slot(int world, int[] keys) {
    return world * Request.SLOTS + keys[0];
  }
}
