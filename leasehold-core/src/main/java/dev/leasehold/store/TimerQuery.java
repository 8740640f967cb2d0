package dev.leasehold.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for one page of timers. */
public sealed interface TimerQuery {
  /** The highest limit. */
  int MOST_TIMERS = 10_000;

  /** A store ends a page, or each shard's part of it, once it holds about this much. */
  int PAGE_BYTES = 256 << 10;

  /** Returns the {@link Page#next} of the page before, or null for the first. */
  byte @Nullable [] after();

  /** Returns the most timers in the page. */
  int limit();

  /** Whether a timer is one of those that are asked for, in this page or another. */
  boolean matches(Timer timer);

  /**
   * Whether the page shows every commit that anyone could see before the call. If not, it may lack
   * one that is still being finished, so that one shard's outage holds up no other's timers.
   */
  boolean seesEveryCommit();

  private static void check(int limit) {
    if (limit < 1 || limit > MOST_TIMERS) {
      throw new IllegalArgumentException(
          "A page holds 1 to " + MOST_TIMERS + " timers, not " + limit);
    }
  }

  /**
   * Asks for the timers of one queue, the earliest first.
   *
   * @param failing which queue; see {@link Timer#isFailing}
   * @param fromPosition the lowest {@link Key#position}
   * @param toPosition the position after the highest
   * @param untilMillis the latest time at which they may be due. Only with {@link Long#MAX_VALUE}
   *     does the query {@linkplain #seesEveryCommit see every commit}.
   */
  record Due(
      boolean failing,
      long fromPosition,
      long toPosition,
      long untilMillis,
      byte @Nullable [] after,
      int limit)
      implements TimerQuery {
    public Due {
      check(limit);
      if (fromPosition < 0 || fromPosition >= toPosition || toPosition > 1L << 32) {
        throw new IllegalArgumentException(
            "No key has a position from " + fromPosition + " to " + toPosition);
      }
    }

    @Override
    public boolean matches(Timer timer) {
      long position = timer.key().position();
      return timer.isFailing() == failing
          && timer.dueMillis() <= untilMillis
          && position >= fromPosition
          && position < toPosition;
    }

    @Override
    public boolean seesEveryCommit() {
      return untilMillis == Long.MAX_VALUE;
    }
  }

  /** Asks for one key's timers, in an order that is the store's own. */
  record OfKey(Key key, byte @Nullable [] after, int limit) implements TimerQuery {
    public OfKey {
      check(limit);
    }

    @Override
    public boolean matches(Timer timer) {
      return timer.key().equals(key);
    }

    @Override
    public boolean seesEveryCommit() {
      return true;
    }
  }

  /**
   * The answer. It may be short, or even empty, before the end.
   *
   * @param next the store's own cursor, or null if it has reached the end
   */
  record Page(List<Timer> timers, byte @Nullable [] next) {}
}
