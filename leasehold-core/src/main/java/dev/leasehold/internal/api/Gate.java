package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Procedure;
import dev.leasehold.RequestId;
import dev.leasehold.Stats;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.caller.Op;
import dev.leasehold.internal.caller.Router;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.value.UserCode;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Where calls cross from their callers' threads to the engine's, within the in-flight limit. */
public final class Gate {
  private static final int BYTES_PER_CALL = 4096;
  private static final long FUTURE_ID_MILLIS = TimeUnit.HOURS.toMillis(1);

  /** A call's deadline, and the call until it ends. */
  record Watch(long deadlineNanos, AtomicReference<@Nullable Pending<?, ?>> pending) {}

  final LongAdder localReads = new LongAdder();
  final Clock clock;

  private final Context context;
  private final Router router;
  private final BooleanSupplier mustNotBlock;
  private final Queue<Watch> watches = new ConcurrentLinkedQueue<>();
  private final AtomicInteger inFlight = new AtomicInteger();
  private final AtomicLong sequence = new AtomicLong();
  private final AtomicBoolean open = new AtomicBoolean(true);
  private final LongAdder notApplied = new LongAdder();
  private final LongAdder unknown = new LongAdder();
  private volatile long member;

  public Gate(Context context, Router router, BooleanSupplier mustNotBlock) {
    this.context = context;
    this.router = router;
    this.mustNotBlock = mustNotBlock;
    clock = context.env.clock();
  }

  /** Takes the member id that the library's request ids are made from. */
  public void admitted(long id) {
    member = id;
  }

  /** Refuses further calls, and returns whether the gate was open. */
  public boolean shut() {
    return open.getAndSet(false);
  }

  public boolean isOpen() {
    return open.get();
  }

  /** Stamps a write. All but the id are its {@link Arguments}. */
  Stamp stamp(
      @Nullable RequestId id, String call, List<Key> keys, Codec<?> codec, Value... values) {
    if (id == null) {
      return new Stamp(
          new RequestId("", member, sequence.incrementAndGet(), clock.wallMillis()), false, 0);
    }
    if (id.issuedAtMillis() > clock.wallMillis() + FUTURE_ID_MILLIS) {
      throw new IllegalArgumentException(
          "Request id " + id + " is dated more than an hour ahead of this machine's clock");
    }
    return new Stamp(id, true, new Arguments(call, keys, codec, List.of(values)).fingerprint());
  }

  /** Whether this process has registered other code under a procedure's name and version. */
  boolean hasNamesakeOf(Procedure<?, ?> procedure) {
    for (Procedure<?, ?> registered : context.settings.procedures()) {
      if (registered.version() == procedure.version()
          && registered.name().equals(procedure.name())) {
        return registered != procedure && !registered.equals(procedure);
      }
    }
    return false;
  }

  <A, T> CompletableFuture<T> async(Order<A, T> order) {
    Executor callbacks = CallbackPool.forCall(context.settings.callbacks());
    return NoWaitFuture.guard(submit(order, order::result, callbacks).future);
  }

  /** Makes a call and waits. The answer is decoded on the caller's thread. */
  <A, T> T await(Order<A, T> order) {
    return order.result(await(begin(order)));
  }

  <A> Pending<A, A> begin(Order<A, ?> order) {
    requireMayBlock();
    return submit(order, Function.identity(), Runnable::run);
  }

  /** Every blocking call asks, also one that the heap can answer, so that none works by luck. */
  void requireMayBlock() {
    UserCode.forbidWaiting();
    if (mustNotBlock.getAsBoolean()) {
      throw new IllegalStateException(
          "A callback on the engine's thread must not make a blocking call");
    }
  }

  /** The engine ends each call in time. The wait has its own limit in case the engine hangs. */
  <A> A await(Pending<A, A> pending) {
    try {
      return pending.future.get(context.settings.timeoutNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      pending.abandon("The calling thread was interrupted");
    } catch (TimeoutException e) {
      pending.abandon("The call timed out");
    } catch (ExecutionException e) {
      throw (RuntimeException) Objects.requireNonNull(e.getCause());
    }
    try {
      return pending.future.join();
    } catch (CompletionException e) {
      throw (RuntimeException) Objects.requireNonNull(e.getCause());
    }
  }

  private <A, T> Pending<A, T> submit(Order<A, ?> order, Function<A, T> decode, Executor executor) {
    int limit = context.settings.maxInFlight();
    int weight = Math.min(limit, 1 + order.bytes() / BYTES_PER_CALL);
    long deadlineNanos = clock.nanos() + context.settings.timeoutNanos();
    Pending<A, T> pending =
        new Pending<>(this, weight, deadlineNanos, order.stamp(), decode, executor);
    Op op = order.op().apply(pending);
    if (inFlight.addAndGet(weight) > limit) {
      pending.refuse("This process has reached its limit of " + limit + " calls in flight");
    } else if (!open.get()) {
      pending.refuse("This member is closed");
    } else if (!router.hasRoomFor(op)) {
      pending.refuse(Router.OVERLOADED);
    } else {
      watches.add(pending.watch);
      context.env.execute(() -> router.admit(op, deadlineNanos));
    }
    return pending;
  }

  /**
   * Ends the calls that were due by {@code nanos}. The engine does that itself unless user code has
   * blocked it or it has stopped, so another thread calls this now and then.
   */
  public void abandonOverdue(long nanos) {
    for (Pending<?, ?> late = overdue(nanos); late != null; late = overdue(nanos)) {
      late.abandon("The member's engine did not answer in time");
    }
  }

  public boolean hasOverdue(long nanos) {
    return overdue(nanos) != null;
  }

  /** Returns the oldest call if it was due by {@code nanos}, and forgets those that have ended. */
  private @Nullable Pending<?, ?> overdue(long nanos) {
    for (Iterator<Watch> oldest = watches.iterator(); oldest.hasNext(); ) {
      Watch watch = oldest.next();
      Pending<?, ?> pending = watch.pending.get();
      if (pending != null) {
        return watch.deadlineNanos > nanos ? null : pending;
      }
      oldest.remove();
    }
    return null;
  }

  /** Returns how many reads one {@code getAll} may have out, leaving room for other calls. */
  int readsAtOnce() {
    return Math.max(1, context.settings.maxInFlight() / 2);
  }

  /** Returns the calls that have entered and not yet ended, by weight. */
  public int inFlight() {
    return inFlight.get();
  }

  void leave(int weight, @Nullable RuntimeException failure) {
    inFlight.addAndGet(-weight);
    if (failure instanceof NotAppliedException) {
      notApplied.increment();
    } else if (failure instanceof OutcomeUnknownException) {
      unknown.increment();
    }
  }

  Stats stats() {
    Counters c = context.counters;
    return new Stats(
        c.get(Counters.Counter.OWNED_KEYS),
        c.get(Counters.Counter.OWNED_BYTES),
        inFlight.get(),
        localReads.sum(),
        c.get(Counters.Counter.DIRECT_READS),
        c.get(Counters.Counter.WRITES),
        c.get(Counters.Counter.FORWARDS),
        c.get(Counters.Counter.SERVED),
        c.get(Counters.Counter.LOOKUPS),
        c.get(Counters.Counter.CLAIMS),
        c.get(Counters.Counter.COMMITS),
        c.get(Counters.Counter.MOVES),
        c.get(Counters.Counter.LOANS),
        c.get(Counters.Counter.EVICTIONS),
        c.get(Counters.Counter.RENEWALS),
        c.get(Counters.Counter.EXPIRIES),
        notApplied.sum(),
        unknown.sum());
  }
}
