package dev.leasehold.internal.api;

import dev.leasehold.CallListener;
import dev.leasehold.SlowCall;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.inspect.SlowLog;
import dev.leasehold.internal.inspect.SlowNote;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.protocol.Stopwatch;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Tells the listeners and the {@link SlowLog} of calls that have ended. Any thread may call it. */
public final class CallReports {
  private static final long SLOW_NANOS = SlowCall.LEAST.toNanos();

  private final CopyOnWriteArrayList<CallListener> listeners = new CopyOnWriteArrayList<>();
  private final SlowLog log;
  private final Clock clock;

  public CallReports(SlowLog log, Clock clock) {
    this.log = log;
    this.clock = clock;
  }

  void add(CallListener listener) {
    listeners.addIfAbsent(listener);
  }

  /** Nothing that is thrown here may pass for the call's outcome, or keep that from its caller. */
  void ended(
      PreparedCall<?, ?> call,
      Stopwatch watch,
      int answerBytes,
      @Nullable RuntimeException failure) {
    try {
      long nowNanos = clock.nanos();
      long nanos = nowNanos - watch.beganNanos;
      int weight = nanos < SLOW_NANOS ? 0 : listeners.isEmpty() ? log.weightOf(nanos, nowNanos) : 1;
      SlowNote note = weight == 0 ? null : noteOf(call, watch.read(nowNanos), answerBytes, failure);
      if (note != null) {
        log.add(note, weight, nowNanos);
      }
      if (!listeners.isEmpty()) {
        tell(call, nanos, failure, note == null ? null : note.toCall());
      }
    } catch (VirtualMachineError e) {
      // With no memory or no stack left, the call goes unreported.
    }
  }

  private SlowNote noteOf(
      PreparedCall<?, ?> call, Spent spent, int answerBytes, @Nullable RuntimeException failure) {
    return new SlowNote(
        clock.wallMillis(),
        call.table(),
        call.keys().isEmpty() ? "" : call.keys().get(0).name(),
        call.name(),
        call.procedure(),
        Math.max(spent.valueBytes, Math.max(call.bytes(), answerBytes)),
        spent,
        failure == null ? "" : failure.getClass().getSimpleName());
  }

  private void tell(
      PreparedCall<?, ?> call,
      long nanos,
      @Nullable RuntimeException failure,
      @Nullable SlowCall slow) {
    for (CallListener listener : listeners) {
      try {
        listener.ended(call.table(), call.name(), call.procedure(), nanos, failure);
        if (slow != null) {
          listener.slow(slow);
        }
      } catch (Throwable e) {
        listeners.remove(listener);
        Logs.of(CallListener.class).error("A call listener threw, and is removed", e);
      }
    }
  }
}
