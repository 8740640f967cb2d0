package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.Priority;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.call.Admission;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.value.UserCode;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.watch.Watches;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where calls cross from their callers' threads to the engine's. Each view has its own gate. */
public final class Gate {
  private static final long FUTURE_ID_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** What a gate needs of its member. */
  public interface Entrance {
    /** Returns the id that the library's request ids are made from. */
    long member();

    /** Returns the calling half of the engine, on the engine's thread. */
    Router router();

    /** Returns null while the member has no engine. Any thread may ask. */
    @Nullable Admission admission();

    /** Returns the engine's side of the watches, on its thread. */
    Watches watches();

    Subscriptions subscriptions();

    String clusterId();

    OwnedKeys keys();

    /** Whether the calling thread is in one of the engine's turns. */
    boolean mustNotBlock();
  }

  final Clock clock;
  final Entrance entrance;
  final CallsInFlight calls;
  final OpenWatches watches;
  final MemberSettings settings;
  final OwnProcedures procedures;
  final Env env;
  final long timeoutNanos;
  final boolean failsFast;
  private final Priority priority;

  /** Whether its calls are parts of one that began before the member was closed. */
  private final boolean inBulk;

  public Gate(
      Env env,
      MemberSettings settings,
      CallsInFlight calls,
      OpenWatches watches,
      Entrance entrance) {
    this(
        env,
        settings,
        calls,
        watches,
        entrance,
        new OwnProcedures(settings.procedures()),
        settings.timeoutNanos(),
        false,
        Priority.NORMAL,
        false);
  }

  private Gate(
      Env env,
      MemberSettings settings,
      CallsInFlight calls,
      OpenWatches watches,
      Entrance entrance,
      OwnProcedures procedures,
      long timeoutNanos,
      boolean failsFast,
      Priority priority,
      boolean inBulk) {
    this.inBulk = inBulk;
    this.procedures = procedures;
    this.failsFast = failsFast;
    this.priority = priority;
    this.watches = watches;
    this.env = env;
    this.settings = settings;
    this.calls = calls;
    this.entrance = entrance;
    this.timeoutNanos = timeoutNanos;
    clock = env.clock();
  }

  Gate withTimeout(Duration timeout) {
    return view(MemberSettings.checkTimeout(timeout).toNanos(), failsFast, inBulk);
  }

  /** Returns a gate for calls that begin now, and must end by then. */
  Gate until(long deadlineNanos) {
    return view(Math.max(1, deadlineNanos - clock.nanos()), failsFast, inBulk);
  }

  Gate withPriority(Priority given) {
    Objects.requireNonNull(given, "priority");
    if (given == Priority.HIGH) {
      calls.keepRoomForHighPriority();
    }
    return new Gate(
        env,
        settings,
        calls,
        watches,
        entrance,
        procedures,
        timeoutNanos,
        failsFast,
        given,
        inBulk);
  }

  Gate failFast() {
    return view(timeoutNanos, true, inBulk);
  }

  /**
   * Returns the gate for the parts of one call, which a closing member lets finish. {@link
   * #endBulk} must follow, once and on that gate.
   */
  Gate beginBulk() {
    return view(timeoutNanos, failsFast, calls.beginBulk());
  }

  void endBulk() {
    if (inBulk) {
      calls.endBulk();
    }
  }

  boolean isOpen() {
    return calls.admits(inBulk);
  }

  private Gate view(long nanos, boolean fast, boolean bulk) {
    return new Gate(
        env, settings, calls, watches, entrance, procedures, nanos, fast, priority, bulk);
  }

  Stamp stamp(
      @Nullable RequestId id, String call, List<Key> keys, Codec<?> codec, Value... values) {
    return stamp(id, new Arguments(call, keys, codec, List.of(values), List.of()));
  }

  Stamp stamp(@Nullable RequestId id, Arguments arguments) {
    if (id == null) {
      return new Stamp(
          new RequestId("", entrance.member(), calls.nextNumber(), clock.issueMillis()), false, 0);
    }
    long nowMillis = id.generated() ? clock.issueMillis() : clock.wallMillis();
    if (id.issuedAtMillis() > nowMillis + FUTURE_ID_MILLIS) {
      throw new IllegalArgumentException(
          "Request id " + id + " is dated more than an hour ahead of this machine's clock");
    }
    if (RecordedIds.isAppliedTo(id, arguments.keys())) {
      throw new IllegalArgumentException(
          "Request id "
              + id
              + " is that of a recorded write to this key, which took effect. This call cannot be compared with it, and has not run");
    }
    return arguments.stamp(id);
  }

  <A, T> CompletableFuture<T> async(PreparedCall<A, T> call) {
    Executor callbacks = CallbackPool.forCall(settings.callbacks());
    return NoWaitFuture.guard(submit(call, call, callbacks).future);
  }

  /** Makes a call and waits. The answer is decoded on the caller's thread. */
  <A, T> T await(PreparedCall<A, T> call) {
    return call.apply(await(begin(call)));
  }

  <A> CallFuture<A, A> begin(PreparedCall<A, ?> call) {
    requireMayBlock();
    return start(call);
  }

  /**
   * Starts a call whose future completes on the thread that ends it, so no user code may follow.
   */
  <A> CallFuture<A, A> start(PreparedCall<A, ?> call) {
    return submit(call, Function.identity(), CallFuture.AT_ONCE);
  }

  /** Every blocking call asks, also one that the heap can answer, so that none works by luck. */
  void requireMayBlock() {
    UserCode.forbidWaiting();
    if (entrance.mustNotBlock()) {
      throw new IllegalStateException(
          "A callback on the engine's thread must not make a blocking call");
    }
  }

  <A> A await(CallFuture<A, A> call) {
    try {
      return answerOf(call);
    } finally {
      call.report();
    }
  }

  /** The engine ends each call in time. The wait has its own limit in case the engine hangs. */
  private <A> A answerOf(CallFuture<A, A> call) {
    try {
      return call.future.get(call.deadlineNanos - clock.nanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      call.abandon("The calling thread was interrupted");
    } catch (TimeoutException e) {
      call.abandon("The call timed out");
    } catch (ExecutionException e) {
      throw withCallersFrames(e);
    }
    try {
      return call.future.join();
    } catch (CompletionException e) {
      throw withCallersFrames(e);
    }
  }

  private static RuntimeException withCallersFrames(Exception wrapper) {
    return (RuntimeException) Objects.requireNonNull(wrapper.getCause()).fillInStackTrace();
  }

  <A, T> CallFuture<A, T> submit(
      PreparedCall<A, ?> call, Function<A, T> decode, Executor executor) {
    long startNanos = clock.nanos();
    CallFuture<A, T> future =
        new CallFuture<>(calls, call, startNanos, startNanos + timeoutNanos, decode, executor);

    // A getAll waits for each of its rounds, and the line that would refuse it may be its own.
    boolean refusable =
        call.isRefused() || (!call.keys().isEmpty() && !(inBulk && call.stamp() == null));
    Admission.Pass pass =
        refusable ? passFor(call, startNanos) : Admission.Pass.unrefusable(priority);
    if (pass == null) {
      future.refuse(Router.OVERLOADED);
      return future;
    }
    String refusal = calls.enter(future, priority, inBulk);
    if (refusal != null) {
      pass.cancel();
      future.refuse(refusal);
      return future;
    }
    handOver(
        pass,
        () -> {
          Router router = entrance.router();
          if (future.isAnswered()) {
            pass.cancel();
          } else {
            router.admit(
                call.pending().apply(router, future).timedBy(future.watch),
                pass,
                startNanos,
                future.deadlineNanos);
          }
        });
    return future;
  }

  /**
   * Whether a write is sure to be refused, so that it need not be encoded. One under the library's
   * id may repeat a write whose outcome is unknown, and must then be told so.
   */
  boolean refusesAtOnce(List<Key> keys, @Nullable RequestId id) {
    Admission admission = entrance.admission();
    return admission != null
        && admission.refusesWrites()
        && (id == null || !id.generated())
        && admission.refuses(keys, priority, env.callingThread(), clock.nanos());
  }

  private Admission.@Nullable Pass passFor(PreparedCall<?, ?> call, long nowNanos) {
    Admission admission = entrance.admission();
    if (admission == null || call.isRefused()) {
      return null;
    }
    return call.stamp() != null
        ? admission.admitWrite(call.keys(), priority, env.callingThread(), nowNanos)
        : admission.admitRead(call.keys().get(0), priority, env.callingThread(), nowNanos);
  }

  /** A call that would only wait in line is not worth a turn, unless its timeout is short. */
  private void handOver(Admission.Pass pass, Runnable admit) {
    if (timeoutNanos < Tuning.SHEDDING_NANOS || !pass.onlyJoinsALine()) {
      env.runOrExecute(admit);
      return;
    }
    env.executeWithNextTurn(admit);
    if (!pass.onlyJoinsALine()) {
      // The line has gone meanwhile, and with it the promise of a turn.
      env.execute(() -> {});
    }
  }

  int mostInFlight() {
    return calls.most(priority);
  }

  /** Returns how many reads one round of a {@code getAll} makes, leaving room for other calls. */
  int readsAtOnce(OwnedTable table) {
    long fitting = 2 * settings.bytesUnderWay() / Math.max(1, table.likelyBytes());
    return (int) Math.max(1, Math.min(fitting, mostInFlight() / 2));
  }
}
