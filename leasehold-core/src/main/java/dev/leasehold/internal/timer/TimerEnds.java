package dev.leasehold.internal.timer;

import dev.leasehold.History;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Cause;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Stamp.DueTimer;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.RefusalText;
import dev.leasehold.internal.value.TimerBody;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The traces that a timer leaves when its command refuses, or when it is cancelled from outside.
 */
public final class TimerEnds {
  private static final Signature REFUSED = named("leasehold.timer-refused");
  private static final Signature CANCELLED = named("leasehold.timer-cancelled");

  private TimerEnds() {}

  private static Signature named(String name) {
    return new Signature(name, 1, Signature.Kind.COMMAND);
  }

  /**
   * Returns a write's effect. If that is the refusal of a sent command, it keeps the timer among
   * the failing ones, never to be due again, since its sender has given up what it carries.
   */
  public static Effect keepingRefused(Key key, Ask.Write write, Effect effect) {
    DueTimer timer = write.stamp().timer();
    if (timer == null || timer.sender() == null || !isRefusal(effect)) {
      return effect;
    }
    Cause run = write.cause();
    TimerBody body =
        new TimerBody(
                run.procedure().version(), timer.setForMillis(), run.argument(), timer.sender(), "")
            .failedWith(String.valueOf(RefusalText.read(effect.result()).getMessage()));
    Intent keep =
        new Intent.SetTimer(
            0,
            key,
            timer.name(),
            TimerBody.NEVER_MILLIS,
            1,
            run.procedure().name(),
            body.toBytes());
    return new Effect(effect.outcome(), effect.values(), effect.result(), null, List.of(keep));
  }

  /** A write that only changes a timer has the same outcome, but has an intent. */
  private static boolean isRefusal(Effect effect) {
    return effect.outcome() == Receipt.Outcome.REFUSED && effect.intents().isEmpty();
  }

  /**
   * Returns what a key's history calls a write that has only ended a timer, or null for any other.
   * Without that record, a restore would bring back a value whose timer is gone, and not say so.
   */
  public static @Nullable Cause causeOf(@Nullable DueTimer timer, Effect effect) {
    if (effect.outcome() != Receipt.Outcome.REFUSED) {
      return null;
    } else if (effect.intents().isEmpty()) {
      return timer == null ? null : ending(REFUSED, timer.name());
    }
    return effect.intents().get(0) instanceof Intent.CancelTimer cancel
        ? ending(CANCELLED, cancel.name())
        : null;
  }

  private static Cause ending(Signature how, String timer) {
    return new Cause(History.Kind.PROCEDURE, how, Value.of(timer.getBytes(StandardCharsets.UTF_8)));
  }
}
