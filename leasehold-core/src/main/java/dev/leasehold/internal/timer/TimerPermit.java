package dev.leasehold.internal.timer;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.store.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gets the cluster ready before the first commit with an {@link Intent}. The store must be able to
 * file it. Before a timer is set, the coordinator must also have logged that there are timers, or
 * nobody might ever look for this one.
 */
public final class TimerPermit {

  private enum Stage {
    UNASKED,
    ASKING,
    READY
  }

  private final Context context;
  private Runnable onChange = () -> {};
  private Stage stage = Stage.UNASKED;
  private Call asked = () -> {};
  private boolean wantsTimers;
  private boolean storeHasTimers;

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

    } else {
      prepare();
    }
    return isLogged() || (!setsTimer && stage == Stage.READY) ? null : Result.Plain.AWAITS_PERMIT;
  }

  /** Hears that the store has timers, so that the coordinator can be told at once. */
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

  private void prepare() {
    if (stage == Stage.UNASKED && context.joined() && !isLogged()) {
      stage = Stage.ASKING;
      if (context.shards.areBundled()) {
        storeIsReady();
      } else {
        asked = context.store().expectTimers(this::storeIsReady);
      }
    }
  }

  private void storeIsReady() {
    if (!context.isAbandoned()) {
      stage = Stage.READY;

      onChange.run();
    }
  }
}
