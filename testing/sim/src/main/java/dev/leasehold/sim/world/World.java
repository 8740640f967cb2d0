package dev.leasehold.sim.world;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Virtual time, and the only source of chance. Events run on one thread in the order of their
 * times, so a seed gives one run.
 */
public final class World {
  public static final long MICROSECOND = 1000;
  public static final long MILLISECOND = 1000 * MICROSECOND;
  public static final long SECOND = 1000 * MILLISECOND;

  public static final long FOREVER = 1_000_000 * SECOND;

  /** Far more than any run needs, so that an actor which spins fails instead of hanging. */
  private static final long MAX_EVENTS = 20_000_000;

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final SplittableRandom random;
  private final @Nullable Consumer<String> trace;
  private @Nullable Violation violation;
  private long nowNanos;
  private long scheduled;
  private long digest;
  private boolean stalling;

  /** Creates a world that tells {@code trace}, if there is one, of all that happens. */
  public World(long seed, @Nullable Consumer<String> trace) {
    this.random = new SplittableRandom(seed);
    this.trace = trace;
  }

  public long now() {
    return nowNanos;
  }

  public SplittableRandom random() {
    return random;
  }

  public boolean chance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  public <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  /** Draws a time whose every order of magnitude is equally likely, as races come at all scales. */
  public long between(long leastNanos, long mostNanos) {
    double ratio = (double) mostNanos / leastNanos;
    return (long) (leastNanos * StrictMath.exp(random.nextDouble() * StrictMath.log(ratio)));
  }

  public void after(long delayNanos, Runnable action) {
    if (++scheduled > MAX_EVENTS) {
      throw fail("spinning", "more than " + MAX_EVENTS + " events");
    }
    events.add(new Event(nowNanos + delayNanos, scheduled, action));
  }

  public void runFor(long nanos) {
    runUntil(() -> false, nanos);
  }

  /** Runs until the condition holds or the time is up, and returns whether it holds. */
  public boolean runUntil(BooleanSupplier condition, long limitNanos) {
    long endNanos = nowNanos + limitNanos;
    while (!condition.getAsBoolean()) {
      Event next = events.peek();
      if (next == null || next.atNanos > endNanos) {
        nowNanos = Math.max(nowNanos, endNanos);
        return false;
      }
      nowNanos = events.remove().atNanos;
      next.action.run();
      if (violation != null) {
        throw violation;
      }
    }
    return true;
  }

  /**
   * Stops the calling code where it is, as a descheduled thread, while all else goes on. There is
   * one stack, so only one thread stalls at a time.
   */
  public void stall(long nanos) {
    stalling = true;
    Mishaps.spare(() -> runFor(nanos));
    stalling = false;
  }

  public boolean stalling() {
    return stalling;
  }

  /** Ends the run, even if a future or a catch clause swallows what the caller throws. */
  public Violation fail(String check, String detail) {
    if (violation == null) {
      violation = new Violation(check, detail);
      trace(() -> "FAILED " + check + ": " + detail);
    }
    return violation;
  }

  /** Fails the check unless the condition holds. */
  public void require(boolean condition, String check, Supplier<String> detail) {
    if (!condition) {
      throw fail(check, detail.get());
    }
  }

  public void trace(Supplier<String> line) {
    if (trace != null) {
      trace.accept(String.format(Locale.ROOT, "%11.6f %s", (double) nowNanos / SECOND, line.get()));
    }
  }

  void digest(byte[] message) {
    digest = (digest * 31 + nowNanos) * 31 + Arrays.hashCode(message);
  }

  /** Returns a digest of every message and its time, which two runs of one seed share. */
  public long digest() {
    return digest;
  }

  public long eventCount() {
    return scheduled;
  }

  private record Event(long atNanos, long order, Runnable action) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return atNanos != other.atNanos
          ? Long.compare(atNanos, other.atNanos)
          : Long.compare(order, other.order);
    }
  }
}
