package dev.leasehold.lab.member;

import dev.leasehold.lab.history.TenureRecorder;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Hears which keys a member serves, and for how long. It names no type of the library's, since it
 * also listens to other builds. The first two calls come on the engine's thread.
 */
public final class Watch {
  private final int keys;
  private final IntConsumer claimed;
  private final @Nullable TenureRecorder tenures;

  Watch(int keys, IntConsumer claimed, @Nullable TenureRecorder tenures) {
    this.keys = keys;
    this.claimed = claimed;
    this.tenures = tenures;
  }

  public void serving(long member, String key, long epoch) {
    int number = Integer.parseInt(key);
    if (number < keys) {
      claimed.accept(number);
      if (tenures != null) {
        tenures.serving(member, number, epoch);
      }
    }
  }

  public void stopped(long member, String key, long epoch) {
    if (tenures != null && Integer.parseInt(key) < keys) {
      tenures.stopped(member, Integer.parseInt(key), epoch);
    }
  }

  public void renewed(long member, long untilNanos) {
    if (tenures != null) {
      tenures.renewed(member, untilNanos);
    }
  }
}
