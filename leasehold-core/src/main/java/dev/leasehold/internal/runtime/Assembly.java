package dev.leasehold.internal.runtime;

import dev.leasehold.Leasehold;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.api.Client;
import dev.leasehold.internal.api.Gate;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One member, put together on two {@link Env}s, real or simulated: the engine, and the lease keeper
 * on a thread of its own, so that renewals never wait behind data traffic or user code.
 */
public final class Assembly {
  private static final Logger LOG = LoggerFactory.getLogger(Assembly.class);

  private final Engine engine;
  private final LeaseKeeper keeper;
  private final Gate gate;
  private final Client client;
  private final Executor spareThread;
  private final AtomicBoolean abandoning = new AtomicBoolean();
  private final CompletableFuture<Layout> admitted = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile @Nullable Joined joined;

  private record Joined(Lease lease, Layout layout) {}

  /**
   * Builds the actors. The member works once they run and {@link #useStore} has been called.
   *
   * @param mustNotBlock whether the calling thread is the engine's, or runs user code for it
   * @param spareThread ends the calls that a stalled engine has left overdue
   * @param closer what {@link Leasehold#close()} does
   */
  public Assembly(
      Env engineEnv,
      Env keeperEnv,
      List<Address> coordinators,
      MemberSettings settings,
      BooleanSupplier mustNotBlock,
      Executor spareThread,
      Runnable closer) {
    this.spareThread = spareThread;
    engine = new Engine(engineEnv, settings);
    keeper = new LeaseKeeper(keeperEnv, coordinators, engineEnv.self(), new Link());
    gate = new Gate(engine.context, engine.router, mustNotBlock);
    client = new Client(gate, engine.entries, this::holdsLease, closer);
  }

  public Actor engine() {
    return engine;
  }

  public LeaseKeeper keeper() {
    return keeper;
  }

  /** Returns the API. It takes calls once {@link #admitted()} is complete. */
  public Leasehold leasehold() {
    return client;
  }

  /** Completes, on the keeper's thread, when the coordinator first admits this member. */
  public CompletableFuture<Layout> admitted() {
    return admitted;
  }

  /** Returns the cluster's own store, for {@link #useStore}. It runs on the engine's thread. */
  public Store bundledStore(Layout layout) {
    return engine.bundledStore(layout);
  }

  /** Gives the engine its store, once the member has been admitted. */
  public void useStore(Supplier<Store> store) {
    engine.context.env.execute(
        () -> {
          engine.context.use(store.get());
          enter();
        });
  }

  /** Gives up the lease, since the engine's state cannot be trusted. The member then joins anew. */
  public void failed(Throwable cause) {
    LOG.error("Giving up this member's lease after an internal error", cause);
    Joined current = joined;
    if (current != null) {
      current.lease.end();
    }
    engine.failed();
  }

  /** Refuses new calls, finishes those in flight, and gives up every key. It does not block. */
  public CompletableFuture<Void> close() {
    if (gate.shut()) {
      engine.context.env.execute(
          () -> engine.close(() -> gate.inFlight() == 0, () -> keeper.leave(this::left)));
    }
    return closed;
  }

  private void left() {
    gate.abandonOverdue(Long.MAX_VALUE);
    closed.complete(null);
  }

  /** Stops answering at once, as a crash would. */
  public void abort() {
    gate.shut();
    gate.abandonOverdue(Long.MAX_VALUE);
    Joined current = joined;
    if (current != null) {
      current.lease.end();
    }
  }

  private boolean holdsLease() {
    Joined current = joined;
    Clock clock = engine.context.env.clock();
    return current != null
        && gate.isOpen()
        && current.lease.holds(clock.nanos(), clock.wallMillis());
  }

  /** Brings the engine in line with the newest lease. */
  private void enter() {
    Joined current = joined;
    Context context = engine.context;
    if (current == null || current.lease.ended() || !context.hasStore()) {
      engine.left();
    } else if (!context.joined() || context.incarnation().lease() != current.lease) {
      engine.joined(current.lease, current.layout);
    }
  }

  private final class Link implements Membership {
    @Override
    public void joined(Lease lease, Layout layout) {
      engine.context.settings.observer().renewed(lease);
      joined = new Joined(lease, layout);
      gate.admitted(lease.member().id());
      engine.context.env.execute(Assembly.this::enter);
      admitted.complete(layout);
    }

    @Override
    public void renewed(Lease lease) {
      engine.context.settings.observer().renewed(lease);
      engine.context.count(Counters.Counter.RENEWALS);
    }

    @Override
    public void expired(Lease lease) {
      LOG.warn(
          "Member {} has lost its lease; dropping its keys and joining again", lease.member().id());
      engine.context.count(Counters.Counter.EXPIRIES);
      engine.context.env.execute(Assembly.this::enter);
    }

    @Override
    public boolean working() {
      Clock clock = engine.context.env.clock();
      // Ending calls can run their callbacks, which no renewal may wait for.
      if (gate.hasOverdue(clock.nanos()) && abandoning.compareAndSet(false, true)) {
        spareThread.execute(
            () -> {
              try {
                gate.abandonOverdue(clock.nanos());
              } finally {
                abandoning.set(false);
              }
            });
      }
      return engine.working();
    }
  }
}
