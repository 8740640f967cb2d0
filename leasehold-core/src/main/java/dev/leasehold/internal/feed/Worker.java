package dev.leasehold.internal.feed;

import dev.leasehold.internal.protocol.Timing;
import java.util.random.RandomGenerator;

/** One subscription, as a state machine. It does no I/O, and one thread makes all of its calls. */
public final class Worker {
  /** How often to call {@link #tick}. A page that came just after one is ready by the next. */
  public static final long TICK_NANOS = 60 * Timing.MILLISECOND_NANOS;

  private static final int TICKS_PER_POLL = 2;

  private final Delivery delivery;
  private final Sharing sharing;
  private long ticks;

  /** Makes a worker. No other of its process may ever have had {@code number}. */
  public Worker(
      String feed,
      String consumer,
      long number,
      FeedCalls calls,
      Recipient recipient,
      RandomGenerator random) {
    delivery = new Delivery(feed, calls, recipient);
    sharing = new Sharing(ConsumerState.keyOf(consumer, feed), number, calls, delivery, random);
  }

  public void tick() {
    if (ticks++ % TICKS_PER_POLL == 0) {
      delivery.poll();
    }
    sharing.tick();
    delivery.advance();
  }

  /**
   * Begins to save its cursors and give up its parts. Unless {@code atOnce}, the batch that is
   * being handled ends first.
   */
  public void leave(boolean atOnce) {
    sharing.leave(atOnce);
  }

  /** Whether it needs no more ticks. */
  public boolean hasLeft() {
    return sharing.hasLeft();
  }

  /** Counts how often another worker's write has made it save its last cursors anew. */
  public int racesAtLeaving() {
    return sharing.racesAtLeaving();
  }

  /** Returns how far the range that is furthest behind is from the present. */
  public long lagMillis() {
    return delivery.lagMillis();
  }

  /** Whether the store last said that the feed is off. */
  public boolean isOff() {
    return delivery.isOff();
  }

  /** Whether its recipient has had one batch for so long that others may take its parts. */
  public boolean hangs() {
    return delivery.hangs();
  }

  /** Whether some keys wait behind a batch that has failed. */
  public boolean isFailing() {
    return delivery.isFailing();
  }
}
