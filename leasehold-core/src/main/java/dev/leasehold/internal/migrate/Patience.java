package dev.leasehold.internal.migrate;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.internal.actor.Clock;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Carries a long job through an election, a takeover or an overload. */
public final class Patience {
  static final long NANOS = TimeUnit.MINUTES.toNanos(1);

  static final long PAUSE_MILLIS = 100;

  private Patience() {}

  /** Repeats a call, which must be safe to repeat, until it succeeds or has failed for a minute. */
  public static <T> T with(Supplier<T> call) {
    long startNanos = Clock.SYSTEM.nanos();
    while (true) {
      try {
        return call.get();
      } catch (NotAppliedException | OutcomeUnknownException e) {
        if (Clock.SYSTEM.nanos() - startNanos > NANOS) {
          throw e;
        }
        pause(PAUSE_MILLIS);
      }
    }
  }

  static boolean isPassing(@Nullable Throwable failure) {
    return failure instanceof NotAppliedException || failure instanceof OutcomeUnknownException;
  }

  static void pause(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  static NotAppliedException interrupted() {
    Thread.currentThread().interrupt();
    return new NotAppliedException("The calling thread was interrupted");
  }
}
