package dev.leasehold.internal.due;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Command;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Procedure;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.call.Change;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.call.WriteCall;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.key.WrittenTables;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Cause;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.peer.Terms;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.TimerBody;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Makes the write that runs a due timer, and after a failure the write that postpones it. */
final class TimerWrites {
  private static final Logger LOG = Logs.of(TimerWrites.class);

  /** As the writes of one thread, a key's timers keep the order in which they were started. */
  private static final long THREAD = -1;

  /** A second try must not wait for the first one's copy at a silent owner to expire. */
  private static final long SECOND_TRY_THREAD = -2;

  private static final long FIRST_PAUSE_MILLIS = 1000;
  private static final long LONGEST_PAUSE_MILLIS = 300_000;

  private final Context context;
  private final Router router;
  private long member;
  private long nextWarningNanos;

  TimerWrites(Context context, Router router) {
    this.context = context;
    this.router = router;
  }

  /** Returns a timer's command if this process has registered it and opened the table. */
  @Nullable Command<?, ?, ?> commandOf(Timer timer, TimerBody body) {
    for (Procedure<?, ?> procedure : context.settings.procedures()) {
      if (procedure instanceof Command<?, ?, ?> command
          && command.version() == body.version()
          && command.name().equals(timer.command())) {
        return tableOf(timer).isUsable() ? command : null;
      }
    }
    return null;
  }

  private OwnedTable tableOf(Timer timer) {
    return router.host.keys.table(timer.key().table());
  }

  /** Has the command run, at the key's owner if that has it too, and then runs {@code ended}. */
  void run(Timer timer, TimerBody body, Command<?, ?, ?> command, Runnable ended) {
    run(timer, body, command, null, true, ended);
  }

  /** With {@code dropping}, it runs here, and that judges its argument's unknown fields. */
  private void run(
      Timer timer,
      TimerBody body,
      Command<?, ?, ?> command,
      @Nullable Source dropping,
      boolean isFirst,
      Runnable ended) {
    OpenSchemas schemas = tableOf(timer).schemas;
    WrittenTables table = new WrittenTables(List.of(tableOf(timer)));
    List<Codec<?>> codecs = table.codecs();
    Terms own = dropping == null ? Terms.of(command, codecs) : null;
    // Nothing that this process has read in part has gone into the timer.
    Signature signature =
        own == null ? null : Signature.of(command, new Terms(own.argument(), List.of()));
    Logic logic =
        Logic.ofRegistered(command, body.argument())
            .asTimer(body.setForMillis(), dropping == null ? Source.ONLY_COPY : dropping);
    Change change =
        Change.running(
                List.of(timer.key()),
                codecs.get(0),
                stamp(timer, body, body.sender()),
                signature,
                body.argument(),
                table.settingNoHeldField(logic))
            .by(Cause.calling(Signature.of(command, Terms.NONE), body.argument()));
    long startNanos = context.now();
    write(
        change,
        isFirst ? THREAD : SECOND_TRY_THREAD,
        failure -> {
          if (failure == null || failure instanceof RefusedException) {
            context.count(Counters.Counter.TIMERS_RUN);
            if (failure != null && body.sender() != null) {
              noteRefusal(timer, body, failure);
            }
            ended.run();
          } else if (dropping == null
              && failure.getCause() instanceof CodecException
              && schemas.hasGivenUpAny()) {
            var unused = schemas.refresh(Source.NO_TABLE, context.now());
            Source source = droppingRetired(schemas, startNanos);
            awaitEntries(
                schemas, startNanos, () -> run(timer, body, command, source, isFirst, ended));
          } else if (isFirst && !timer.isFailing() && wasGivenUp(failure, startNanos)) {
            run(timer, body, command, dropping, false, ended);
          } else if (failure instanceof UpdateFailedException
              || context.now() - startNanos > Tuning.TIMER_RUN_NANOS / 2) {
            postpone(timer, body, problemOf(body, failure), ended);
          } else {
            ended.run();
          }
        });
  }

  private void noteRefusal(Timer timer, TimerBody body, RuntimeException refusal) {
    context.count(Counters.Counter.TIMERS_REFUSED);
    if (mayWarn()) {
      LOG.warn(
          "The command '{}' that {} sent to {} has refused: {}",
          timer.command(),
          body.sender(),
          timer.key(),
          refusal.getMessage());
    }
  }

  private boolean mayWarn() {
    if (context.now() < nextWarningNanos) {
      return false;
    }
    nextWarningNanos = context.now() + Tuning.LOG_GAP_NANOS;
    return true;
  }

  /**
   * Whether a run has waited for its owner to give the key up. The next owner may do better at
   * once. If it does not, a pause lets the key's other writes by. The owner counts from its first
   * stuck commit, which may be older than this run.
   */
  private boolean wasGivenUp(RuntimeException failure, long startNanos) {
    long tookNanos = context.now() - startNanos;
    return failure instanceof OutcomeUnknownException
        && tookNanos > Tuning.STUCK_STORE_NANOS / 2
        && tookNanos < Tuning.TIMER_RUN_NANOS;
  }

  /** A retirement does not reach the arguments of waiting timers, so they lose the field here. */
  private static Source droppingRetired(OpenSchemas schemas, long fetchedNanos) {
    return (codec, unknown) -> {
      if (!schemas.cover(Source.NO_TABLE, fetchedNanos)
          || !unknown.areAll(schemas.givenUpIn(Source.NO_TABLE))) {
        throw unknown.refusal();
      }
    };
  }

  private void awaitEntries(OpenSchemas schemas, long startNanos, Runnable then) {
    long nowNanos = context.now();
    if (schemas.cover(Source.NO_TABLE, startNanos)
        || nowNanos - startNanos > Tuning.TIMER_RUN_NANOS / 2) {
      then.run();
    } else {
      context.timers.set(
          dev.leasehold.internal.member.Timer.of(unused -> awaitEntries(schemas, startNanos, then)),
          nowNanos + Tuning.FIRST_PAUSE_NANOS);
    }
  }

  /** A try that hangs only times out. The next one at that member fails, and says why. */
  private static String problemOf(TimerBody body, RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    boolean hangs =
        failure instanceof UpdateFailedException
            ? failure.getCause() == null && SideThread.tellsOfHang(message)
            : body.hasHung();
    return hangs ? TimerBody.HUNG : message;
  }

  /** Moves a timer to the queue of failing ones, for a pause that doubles with each failure. */
  void postpone(Timer timer, TimerBody body, String problem, Runnable ended) {
    long pauseMillis =
        Math.min(
            LONGEST_PAUSE_MILLIS, FIRST_PAUSE_MILLIS << Math.min(timer.failures(), Short.SIZE));
    Intent later =
        new Intent.SetTimer(
            0,
            timer.key(),
            timer.name(),
            Math.max(timer.dueMillis(), context.env.clock().historyMillis()) + pauseMillis,
            timer.failures() + 1,
            timer.command(),
            body.failedWith(problem).toBytes());
    context.count(Counters.Counter.TIMERS_FAILED);
    if (mayWarn()) {
      LOG.warn("The timer '{}' of {} will be tried again: {}", timer.name(), timer.key(), problem);
    }
    write(
        Change.intending(timer.key(), stamp(timer, body, null), later),
        THREAD,
        unused -> ended.run());
  }

  private Stamp stamp(Timer timer, TimerBody body, @Nullable Key sender) {
    RequestId id =
        new RequestId("", member, context.nextNumber(), context.env.clock().issueMillis());
    return new Stamp(
        id,
        false,
        0,
        new Stamp.DueTimer(
            timer.name(), timer.token(), body.setForMillis(), body.hasHung(), sender));
  }

  /** Hears the id from which requests' ids are made, also while the member is between leases. */
  void joinedAs(long id) {
    member = id;
  }

  private void write(Change change, long orderedThread, Ending ending) {
    long nowNanos = context.now();
    Stamp.DueTimer timer = change.stamp().timer();
    // One that has hung may wait for a thread, and its key's other timers must not wait with it.
    long thread = timer != null && timer.hasHung() ? THREAD - context.nextNumber() : orderedThread;
    router.admit(
        new WriteCall(router, change, thread, ending), nowNanos, nowNanos + Tuning.TIMER_RUN_NANOS);
  }

  @FunctionalInterface
  private interface Ending extends Completion<Value> {
    void ended(@Nullable RuntimeException failure);

    @Override
    default boolean succeed(Value result) {
      ended(null);
      return true;
    }

    @Override
    default boolean fail(RuntimeException failure) {
      ended(failure);
      return true;
    }
  }
}
