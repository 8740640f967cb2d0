package dev.leasehold.internal.member;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Something that waits for a time on the {@link TimerWheel}. Setting it allocates nothing. */
public abstract class Timer {
  static final int UNSET = -1;

  @Nullable Timer previous;
  @Nullable Timer next;
  int slot = UNSET;
  long dueNanos;

  /** Returns a timer that runs an action with the present time. */
  public static Timer of(LongConsumer action) {
    return new Timer() {
      @Override
      protected void due(long nowNanos) {
        action.accept(nowNanos);
      }
    };
  }

  public final boolean isSet() {
    return slot != UNSET;
  }

  /** Runs once for each time that the timer was set. It may set it again. */
  protected abstract void due(long nowNanos);
}
