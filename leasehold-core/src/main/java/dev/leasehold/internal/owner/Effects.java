package dev.leasehold.internal.owner;

import dev.leasehold.internal.history.OpenRecords;
import dev.leasehold.internal.history.Recorder;
import dev.leasehold.internal.key.Draft;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Cause;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.timer.TimerChanges;
import dev.leasehold.internal.timer.TimerEnds;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Receipt;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Puts what a write did into its keys' drafts: values, receipts, records, events and timers. */
final class Effects {
  private final Recorder recorder;
  private final TimerChanges timers;

  Effects(Recorder recorder, TimerChanges timers) {
    this.recorder = recorder;
    this.timers = timers;
  }

  /** Returns why a write's timers or events cannot be committed now, or null if they can. */
  @Nullable Result refusalOf(Stamp stamp, Effect effect) {
    return hasIntents(stamp, effect) ? timers.permit.refusalOf(effect.intents()) : null;
  }

  private static boolean hasIntents(Stamp stamp, Effect effect) {
    return stamp.timer() != null || !effect.intents().isEmpty();
  }

  /**
   * Returns about how many bytes it has added to the commit, besides the values.
   *
   * @param beganNanos when its function began here, or now if none ran here
   * @param filed the stamp under which its receipt is kept; null if it leaves none
   */
  long apply(Forward call, long beganNanos, List<Draft> drafts, Effect ran, @Nullable Stamp filed) {
    Ask.Write write = (Ask.Write) call.ask();
    Effect effect = TimerEnds.keepingRefused(call.key(), write, ran);
    Stamp stamp = write.stamp();
    if (hasIntents(stamp, effect)) {
      timers.add(stamp.timer(), effect, i -> drafts.get(i).openTimers());
      for (Intent intent : effect.intents()) {
        if (intent instanceof Intent.Emit emit) {
          recorder.emit(drafts.get(emit.cell()).records, stamp.id(), emit.topic(), emit.body());
        }
      }
    }
    Receipt receipt = stamp.receipt(effect.outcome(), Receipts.keptResult(write, effect.result()));
    long historyBytes = addToHistory(write, beganNanos, drafts, effect, receipt);
    if (ran.outcome() == Receipt.Outcome.REFUSED && !ran.intents().isEmpty()) {
      // It changes a timer alone. The value stays, but the request takes effect.
      receipt = stamp.receipt(Receipt.Outcome.APPLIED, null);
    }
    if (filed != null && stamp.isFromRecord()) {
      receipt = filed.receipt(receipt.outcome(), receipt.result());
    }
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      draft.value = effect.values().get(i);
      draft.name = call.call();
      // A retry looks at all of its keys, so one receipt would do; a caller's id is on each key so
      // that its reuse is noticed on any of them.
      if (filed != null
          && (stamp.supplied() || drafts.size() == 1 || draft.key.equals(call.key()))) {
        boolean isUpdate = effect.result() == draft.value;
        draft.ledger.add(receipt, stamp.supplied(), isUpdate ? draft.value : Value.ABSENT);
      }
    }
    return effect.resultBytes() + historyBytes + (long) stamp.callBytes() * drafts.size();
  }

  /** Records a write whose values the drafts do not have yet, and returns the records' size. */
  private long addToHistory(
      Ask.Write write, long beganNanos, List<Draft> drafts, Effect effect, Receipt receipt) {
    long bytes = 0;
    List<OpenRecords> all = null;
    boolean foundAlive = write instanceof Ask.Swap swap && swap.foundAlive();
    for (int i = 0; i < drafts.size(); i++) {
      Draft draft = drafts.get(i);
      if (recorder.wants(draft.records)) {
        all = all != null ? all : drafts.stream().map(each -> each.records).toList();
        long timeMillis = recorder.timeOf(draft.value.expiresMillis(), beganNanos, foundAlive);
        bytes +=
            recorder.record(
                draft.records,
                all,
                write.cause(),
                receipt,
                write.stamp().timer() != null,
                effect.intents(),
                draft.value,
                effect.values().get(i),
                timeMillis);
        Cause end = TimerEnds.causeOf(write.stamp().timer(), effect);
        if (end != null) {
          bytes +=
              recorder.recordTimersEnd(
                  draft.records, end, receipt.id(), effect.values().get(i), timeMillis);
        }
      }
    }
    return bytes;
  }
}
