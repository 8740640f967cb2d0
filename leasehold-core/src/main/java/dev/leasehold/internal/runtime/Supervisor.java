package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.api.CallsInFlight;
import dev.leasehold.internal.api.OpenWatches;
import dev.leasehold.internal.call.Admission;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.owner.Host;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Store;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a member's {@link Engine} through its life: it keeps it in line with the newest lease,
 * replaces it after a turn has thrown, and drains it when the member closes.
 */
final class Supervisor implements Actor {
  private record Joined(Lease lease, Layout layout) {}

  /** One step of closing: what it waits for, for how long at most, and what comes next. */
  private record Drain(BooleanSupplier drained, LongSupplier limitNanos, Runnable then) {}

  private final Env env;
  private final MemberSettings settings;
  private final Counters counters;
  private final OwnedKeys keys;
  private final CallsInFlight calls;
  private final OpenWatches watches;
  private final AddressBook book;
  private final HeapReserve reserve;

  /** Null between letting go of one that has failed and building the next. */
  private volatile @Nullable Engine engine;

  private volatile long failedNanos;

  /** A member is put together before its warm-up, and owes no work until it has been started. */
  private volatile boolean started;

  private Consumer<Router> bequest = next -> {};
  private volatile @Nullable Joined joined;
  private @Nullable Supplier<Store> store;
  private @Nullable Runnable closed;
  private @Nullable Drain drain;
  private boolean broken;

  Supervisor(
      Env env,
      MemberSettings settings,
      Counters counters,
      OwnedKeys keys,
      CallsInFlight calls,
      OpenWatches watches,
      AddressBook book,
      HeapReserve reserve) {
    this.reserve = reserve;
    this.book = book;
    this.watches = watches;
    this.env = env;
    this.settings = settings;
    this.counters = counters;
    this.keys = keys;
    this.calls = calls;
    engine = newEngine();
  }

  private Engine newEngine() {
    reserve.take();
    Engine next = new Engine(new Context(env, settings, counters), keys, calls, book);
    bequest.accept(next.router);
    return next;
  }

  /** Hears that a turn has thrown. It allocates nothing, since memory may be what was lacking. */
  void failed() {
    broken = true;
    reserve.giveUp();
    Engine failed = engine;
    if (failed != null) {
      failed.context.abandon();
    }
  }

  /** Returns the engine, after replacing one that has failed. If that throws, it is tried again. */
  Engine engine() {
    if (broken) {
      letGo();
      calls.abandon(Long.MAX_VALUE, "An internal error ended the call");
      Engine next = newEngine();
      engine = next;
      if (store != null) {
        next.context.use(store.get());
      }
      watches.all().forEach(next.watches::changed);
      broken = false;
      if (closed != null) {
        close(closed);
      }
      enter();
    }
    return Objects.requireNonNull(engine);
  }

  /** Drops every reference to the failed engine, which may hold the heap that the next needs. */
  private void letGo() {
    Engine failed = engine;
    if (failed != null) {
      bequest = failed.router.abandon();
      failedNanos = failed.context.stepDueNanos();
      engine = null;
      drain = null;
    }
    keys.clear();
  }

  /** Any thread may ask. */
  @Nullable Admission admission() {
    Engine current = engine;
    return current == null ? null : current.router.admission();
  }

  Store bundledStore(Layout layout) {
    return Objects.requireNonNull(engine).bundledStore(layout);
  }

  void use(Supplier<Store> opened) {
    store = opened;
    engine().context.use(opened.get());
    enter();
  }

  /** Any thread may call it. */
  void joined(Lease lease, Layout layout) {
    joined = new Joined(lease, layout);
    leaseChanged();
  }

  /** Any thread may call it. */
  void leaseChanged() {
    env.execute(this::enter);
  }

  private void enter() {
    Joined current = joined;
    Engine engine = engine();
    Context context = engine.context;
    if (current == null || current.lease.ended() || !context.hasStore()) {
      engine.left();
    } else if (!context.joined() || context.incarnation().lease() != current.lease) {
      engine.joined(current.lease, current.layout);
    } else {
      engine.timers.reconsider();
    }
  }

  @Override
  public void receive(Address from, Message message) {
    engine().receive(from, message);
  }

  @Override
  public void disconnected(Address peer) {
    engine().disconnected(peer);
  }

  @Override
  public long endTurn() {
    if (!started) {
      started = true;
    }
    Engine engine = engine();
    long nextNanos = engine.endTurn();
    if (drain == null) {
      return nextNanos;
    }
    long nowNanos = engine.context.now();
    if (nowNanos < drain.limitNanos.getAsLong() && !drain.drained.getAsBoolean()) {
      // A caller that gives up tells the engine nothing.
      return Math.min(nextNanos, nowNanos + 2 * Tuning.FIRST_PAUSE_NANOS);
    }
    Runnable then = drain.then;
    drain = null;
    then.run();
    return nowNanos;
  }

  void closeOnce(Runnable done) {
    if (closed == null) {
      close(done);
    }
  }

  /**
   * Finishes this process's calls while still serving others and handing them keys, then the
   * others' calls while taking no more, and then drops every key.
   */
  private void close(Runnable done) {
    closed = done;
    Engine engine = engine();
    Host host = engine.router.host;
    Runnable dropKeys =
        () -> {
          engine.left();
          // The keys are free once the coordinator hears that this member has left.
          drain(() -> engine.context.now() >= keys.vouchedUntilNanos, Tuning.LEAVING_NANOS, done);
        };
    long nowNanos = engine.context.now();
    long handedOverNanos = nowNanos + (host.mover.close(nowNanos) ? Tuning.HANDING_OVER_NANOS : 0);
    drain =
        new Drain(
            () -> calls.areAllAnswered() && engine.context.now() >= handedOverNanos,
            calls::closingNanos,
            () -> {
              host.leave();
              drain(() -> !host.hasJobs(), Tuning.LEAVING_NANOS, dropKeys);
            });
  }

  private void drain(BooleanSupplier drained, long limitNanos, Runnable then) {
    long untilNanos = engine().context.now() + limitNanos;
    drain = new Drain(drained, () -> untilNanos, then);
  }

  /**
   * Says what keeps the member from working, or returns null if nothing does. Any thread may ask.
   */
  @Nullable String hang() {
    Engine current = engine;
    if (current == null) {
      return env.clock().nanos() - failedNanos < Tuning.HUNG_NANOS
          ? null
          : "its engine has failed, and another cannot be built; the heap may be full";
    }
    return !started || env.clock().nanos() - current.context.stepDueNanos() < Tuning.HUNG_NANOS
        ? null
        : "its engine has done nothing for seconds; it may have no CPU, or a callback may block it";
  }

  /**
   * Whether so many functions have never returned that only a restart helps. Any thread may ask.
   */
  boolean hasLostTooManyThreads() {
    Engine current = engine;
    return current != null && current.router.sideThread.isExhausted();
  }

  /** Lets the engine go on if a function holds it up, and returns when to look again. */
  long relieveIfStuck() {
    Engine current = engine;
    return current == null ? Long.MAX_VALUE : current.router.turnGuard.relieveIfStuck();
  }
}
