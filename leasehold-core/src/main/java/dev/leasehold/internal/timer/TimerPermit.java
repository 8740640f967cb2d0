package dev.leasehold.internal.timer;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.HistoryPermitMessages.EventsInUse;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.store.Call;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Gets the cluster ready before the first commit with an {@link Intent}. Older members must be shut
 * out, and the store must be able to file it. Before a timer is set, the coordinator must also have
 * logged that there are timers, or nobody might ever look for this one.
 */
public final class TimerPermit {
  private static final Logger LOG = Logs.of(TimerPermit.class);

  private enum Stage {
    UNASKED,
    ASKING,
    READY
  }

  private final Context context;
  private final Timer askAgain = Timer.of(unused -> shutOutOlderMembers());
  private final Timer tellAgain = Timer.of(unused -> tellCoordinator());
  private Runnable onChange = () -> {};
  private Stage stage = Stage.UNASKED;
  private Call asked = () -> {};
  private boolean wantsTimers;
  private boolean storeHasTimers;
  private long nextWarningNanos;

  TimerPermit(Context context) {
    this.context = context;
  }

  /** Names what offers to run timers, which is how the coordinator hears of them. */
  public void onChange(Runnable listener) {
    onChange = listener;
  }

  /** Starts over, since the coordinator and the store of a new lease may have been restored. */
  public void reset() {
    asked.cancel();
    context.timers.cancel(askAgain);
    context.timers.cancel(tellAgain);
    stage = Stage.UNASKED;
    storeHasTimers = false;
  }

  /** Returns why a write may not commit these now, if so, and begins to get what is missing. */
  public @Nullable Result refusalOf(List<Intent> intents) {
    if (!context.store().keepsTimers()) {
      return Result.Plain.STORE_LACKS_TIMERS;
    }
    boolean setsTimer = intents.stream().anyMatch(Intent.SetTimer.class::isInstance);
    if (setsTimer) {
      wantTimers();
    } else if (eventsAreLogged()) {
      return null;
    } else {
      prepare();
    }
    return isLogged() || (!setsTimer && stage == Stage.READY) ? null : Result.Plain.AWAITS_UPGRADE;
  }

  /**
   * Hears that the store has timers. The coordinator is then told without a permit, since an older
   * member that it has admitted meanwhile must make way for them.
   */
  public void foundTimers() {
    storeHasTimers = true;
    wantTimers();
    onChange.run();
  }

  private void wantTimers() {
    prepare();
    if (!wantsTimers) {
      wantsTimers = true;
      onChange.run();
    }
  }

  /** Whether this member has a timer of its own to tell the coordinator of, and may. */
  public boolean hasTimersToOffer() {
    return wantsTimers && (stage == Stage.READY || isLogged() || storeHasTimers);
  }

  /** Whether the coordinator has logged that there are timers. */
  public boolean isLogged() {
    return context.joined() && context.incarnation().lease().allowsTimers();
  }

  private boolean eventsAreLogged() {
    return isLogged() || (context.joined() && context.incarnation().lease().allowsEvents());
  }

  private void prepare() {
    if (stage == Stage.UNASKED && context.joined() && !isLogged()) {
      stage = Stage.ASKING;
      shutOutOlderMembers();
    }
  }

  private void shutOutOlderMembers() {
    asked = Objects.requireNonNull(context.locator()).useHistory(this::heard);
  }

  private void heard(List<Address> tooOld) {
    if (tooOld.isEmpty()) {
      asked = context.store().expectTimers(this::storeIsReady);
      return;
    }
    long nowNanos = context.now();
    if (nowNanos >= nextWarningNanos) {
      nextWarningNanos = nowNanos + Tuning.LOG_GAP_NANOS;
      LOG.warn("Timers and events need 0.9.0 or later, which the members at {} lack", tooOld);
    }
    context.timers.set(askAgain, nowNanos + Tuning.SLOW_SERVER_NANOS);
  }

  private void storeIsReady() {
    if (!context.isAbandoned()) {
      stage = Stage.READY;
      tellCoordinator();
      onChange.run();
    }
  }

  /** Spares all later leases the question to every shard, of which one may be down by then. */
  private void tellCoordinator() {
    if (context.joined() && !eventsAreLogged()) {
      Objects.requireNonNull(context.locator()).tellLeases(context.env, new EventsInUse());
      context.timers.set(tellAgain, context.now() + Tuning.SLOW_SERVER_NANOS);
    }
  }
}
