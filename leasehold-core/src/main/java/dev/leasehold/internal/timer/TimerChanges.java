package dev.leasehold.internal.timer;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Stamp.DueTimer;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Timer;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Notes what the writes that run in this member do to timers. */
public final class TimerChanges {
  private static final int MOST_REMEMBERED = 16_384;
  private static final long REMOVED = 0;

  private record Named(Key key, String name) {}

  public final TimerPermit permit;

  private final Context context;

  /**
   * The tokens that this member has lately given to timers. The store would reject the run of one
   * that has been replaced since it was read, but with it all the writes that share its commit.
   */
  private final Map<Named, Long> recent = new LinkedHashMap<>();

  private @Nullable String sentPrefix;

  public TimerChanges(Context context) {
    this.context = context;
    permit = new TimerPermit(context);
  }

  /**
   * Whether a timer may have run, or been changed, since it was read. The answer must wait for a
   * commit of its key. A timer that the store still shows after that is believed, since the change
   * here may not have landed, or another member may have made a later one.
   */
  public boolean isInDoubt(Key key, DueTimer timer, @Nullable OpenTimers open) {
    Long newest = recent.remove(new Named(key, timer.name()));
    return (open != null && open.changed.containsKey(timer.name()))
        || (newest != null && newest != timer.token());
  }

  /**
   * Takes what a write has done.
   *
   * @param timer the one that it was run for, if any
   * @param open gives the open changes of each of its keys
   */
  public void add(@Nullable DueTimer timer, Effect effect, IntFunction<OpenTimers> open) {
    // A failure leaves its timer as it is, unless it is the write that postpones it.
    if (timer != null
        && (effect.outcome() != Receipt.Outcome.FAILED || !effect.intents().isEmpty())) {
      open.apply(0).required.add(new Timer.Ref(timer.name(), timer.token()));
      change(open.apply(0), timer.name(), null);
    }
    for (Intent intent : effect.intents()) {
      if (intent instanceof Intent.CancelTimer cancel) {
        change(open.apply(cancel.cell()), cancel.name(), null);
      } else if (intent instanceof Intent.SetTimer set && set.name().isEmpty()) {
        open.apply(set.cell()).sent.add(timerOf(set));
      } else if (intent instanceof Intent.SetTimer set) {
        change(open.apply(set.cell()), set.name(), timerOf(set));
      }
    }
  }

  private void change(OpenTimers open, String name, @Nullable Timer next) {
    open.changed.put(name, next);
    Named named = new Named(open.key, name);
    recent.remove(named);
    recent.put(named, next == null ? REMOVED : next.token());
    if (recent.size() > MOST_REMEMBERED) {
      recent.remove(recent.keySet().iterator().next());
    }
  }

  private Timer timerOf(Intent.SetTimer set) {
    long token = context.nextNumber();
    String name = set.name().isEmpty() ? sentName(token) : set.name();
    return new Timer(
        set.key(), name, token, set.dueMillis(), set.failures(), set.command(), set.body());
  }

  /** It is random, since members' ids begin again in a cluster that is restored from a backup. */
  private String sentName(long token) {
    if (sentPrefix == null) {
      sentPrefix = "sent-" + HexFormat.of().toHexDigits(context.env.random().nextLong());
    }
    return sentPrefix + HexFormat.of().toHexDigits(token);
  }
}
