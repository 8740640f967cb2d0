package dev.leasehold.internal.runtime;

import dev.leasehold.Leasehold;
import dev.leasehold.Security;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.api.CallReports;
import dev.leasehold.internal.api.CallsInFlight;
import dev.leasehold.internal.api.Client;
import dev.leasehold.internal.api.Gate;
import dev.leasehold.internal.api.OpenWatches;
import dev.leasehold.internal.api.Subscriptions;
import dev.leasehold.internal.call.Admission;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.lease.ClusterLevel;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.CheckedClock;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.watch.Watches;
import dev.leasehold.store.Store;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * One member, put together on two {@link Env}s, real or simulated: the engine, and the lease keeper
 * on a thread of its own, so that renewals never wait behind data traffic or user code.
 */
public final class Assembly {
  private static final long MEND_GAP_NANOS = 2 * Timing.SECOND_NANOS;
  private static final Logger LOG = Logs.of(Assembly.class);

  private final CheckedClock checkedClock;
  private final Env env;
  private final Counters counters = new Counters();
  private final MemberSettings settings;
  private final CallsInFlight calls;
  private final OpenWatches watches = new OpenWatches();
  private final Supervisor supervisor;
  private final LeaseKeeper keeper;
  private final OwnedKeys keys;
  private final Client client;
  private final Subscriptions subscriptions;
  private final MemberProblems problems;
  private final BooleanSupplier mustNotBlock;
  private final Executor spareThread;
  private final Security security;
  private final Runnable closer;
  private final AtomicBoolean abandoning = new AtomicBoolean();
  private final CompletableFuture<Layout> admitted = new CompletableFuture<>();
  private final CompletableFuture<Void> closed = new CompletableFuture<>();
  private volatile @Nullable Lease lease;
  private volatile @Nullable String whyEnded;
  private boolean reportedHang;
  private long mendNanos = Long.MIN_VALUE;

  /**
   * Builds the actors. The member works once they run and {@link #useStore} has been called.
   *
   * @param mustNotBlock whether the calling thread is in one of the engine's turns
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
      Security security,
      HeapReserve reserve,
      Runnable closer) {
    this.security = security;
    checkedClock = new CheckedClock(engineEnv.clock());
    env = new ClockedEnv(engineEnv, checkedClock);
    this.settings = settings;
    this.mustNotBlock = mustNotBlock;
    this.spareThread = spareThread;
    this.closer = closer;
    calls = new CallsInFlight(settings, new CallReports(counters.slowLog, env.clock()));
    keys = new OwnedKeys(counters, settings.observer());
    keeper = new LeaseKeeper(keeperEnv, coordinators, engineEnv.self(), new KeeperLink());
    supervisor =
        new Supervisor(env, settings, counters, keys, calls, watches, keeper.book(), reserve);
    problems = new MemberProblems(supervisor, counters, List.of(engineEnv, keeperEnv));
    CallersLink link = new CallersLink();
    Gate gate = new Gate(env, settings, calls, watches, link);
    client = new Client(gate, keys, counters, link);
    subscriptions = new Subscriptions(gate, keys, counters, link);
  }

  public Actor engine() {
    return supervisor;
  }

  public LeaseKeeper keeper() {
    return keeper;
  }

  /** Returns the API. It takes calls once {@link #admitted()} is complete. */
  public Client leasehold() {
    return client;
  }

  public Subscriptions subscriptions() {
    return subscriptions;
  }

  /** Completes, on the keeper's thread, when the coordinator first admits this member. */
  public CompletableFuture<Layout> admitted() {
    return admitted;
  }

  /** Returns the cluster's own store, for {@link #useStore}. It runs on the engine's thread. */
  public Store bundledStore(Layout layout) {
    return supervisor.bundledStore(layout);
  }

  /** Gives the engine its store, once the member has been admitted. Each new engine asks again. */
  public void useStore(Supplier<Store> store) {
    env.execute(() -> supervisor.use(store));
  }

  /** Gives up the lease and the engine's state after a turn has thrown. The member joins anew. */
  public void failed(Throwable cause) {
    endLease();
    supervisor.failed();
    LOG.error("Giving up this member's lease after an internal error", cause);
  }

  /** Refuses new calls, finishes those in flight, and gives up every key. It does not block. */
  public CompletableFuture<Void> close() {
    calls.shut(env.clock().nanos() + settings.timeoutNanos());
    watches.close();
    // Made here, so that the engine cannot run out of memory before it knows of the close. If this
    // thread does, a later close asks again.
    Runnable leave = () -> keeper.leave(this::left);
    env.execute(() -> supervisor.closeOnce(leave));
    return closed;
  }

  /** Returns how long a closing member may still wait for its own calls. It can be negative. */
  long closingLeftNanos() {
    return calls.closingNanos() - env.clock().nanos();
  }

  private void left() {
    try {
      calls.stop("The member closed during the call");
    } finally {
      closed.complete(null);
    }
  }

  /** Stops answering at once, as a crash would. */
  public void abort() {
    calls.shut(Long.MIN_VALUE);
    subscriptions.abort();
    watches.close();
    calls.stop("The member stopped during the call");
    endLease();
    closed.complete(null);
  }

  private void endLease() {
    Lease current = lease;
    if (current != null) {
      current.end();
    }
  }

  private final class CallersLink implements Gate.Entrance, Client.Lifecycle {
    @Override
    public long member() {
      return Objects.requireNonNull(lease).member().id();
    }

    @Override
    public Router router() {
      return supervisor.engine().router;
    }

    @Override
    public @Nullable Admission admission() {
      return supervisor.admission();
    }

    @Override
    public OwnedKeys keys() {
      return keys;
    }

    @Override
    public Watches watches() {
      return supervisor.engine().watches;
    }

    @Override
    public Subscriptions subscriptions() {
      return subscriptions;
    }

    @Override
    public String clusterId() {
      return admitted.join().clusterId();
    }

    @Override
    public boolean mustNotBlock() {
      return mustNotBlock.getAsBoolean();
    }

    @Override
    public boolean isReady() {
      Lease current = lease;
      return current != null && calls.isOpen() && current.leftNanos(env.clock()) > 0;
    }

    @Override
    public boolean isLive() {
      return whyEnded == null
          && supervisor.hang() == null
          && !supervisor.hasLostTooManyThreads()
          && keys.schemas.versions.losses().isEmpty();
    }

    @Override
    public List<String> problems() {
      if (whyEnded != null) {
        return List.of("It is not live: " + whyEnded + ".");
      }
      return Stream.of(
              keys.schemas.versions.losses(), problems.sentences(), subscriptions.problems())
          .flatMap(List::stream)
          .toList();
    }

    @Override
    public Optional<Instant> certificateExpiry() {
      return security.certificateExpiry();
    }

    @Override
    public void close() {
      if (!mustNotBlock()) {
        subscriptions.close();
      }
      closer.run();
    }
  }

  private final class KeeperLink implements Membership {
    @Override
    public void joined(Lease granted, Layout layout) {
      settings.observer().renewed(granted);
      lease = granted;
      keys.schemas.joined(env.clock().nanos());
      supervisor.joined(granted, layout);
      admitted.complete(layout);
    }

    @Override
    public ClusterLevel clusterLevel() {
      return keys.clusterLevel;
    }

    @Override
    public void renewed(Lease renewed) {
      settings.observer().renewed(renewed);
      counters.add(Counters.Counter.RENEWALS, 1);
    }

    @Override
    public void toldTime(long earliestMillis, long latestMillis, long ageNanos) {
      if (checkedClock.told(earliestMillis, latestMillis, ageNanos)) {
        settings.observer().toldTime(earliestMillis, latestMillis);
      }
    }

    @Override
    public void allowedTimers() {
      supervisor.leaseChanged();
    }

    @Override
    public void rosterChanged() {
      env.execute(() -> supervisor.engine().rosterChanged());
    }

    @Override
    public void expired(Lease lost) {
      LOG.warn(
          "Member {} has lost its lease; dropping its keys and joining again", lost.member().id());
      counters.add(Counters.Counter.EXPIRIES, 1);
      keys.schemas.lostLease();
      supervisor.leaseChanged();
    }

    @Override
    public void ended(String reason) {
      String refusal = "This member has ended: " + reason;
      whyEnded = reason;
      calls.refuseAll(refusal);
      supervisor.leaseChanged();
      LOG.error(refusal);
      // A callback may close the member, and so wait for the keeper.
      spareThread.execute(
          () -> {
            subscriptions.abort();
            watches.close();
            calls.stop(refusal);
          });
    }

    @Override
    public boolean working() {
      Clock clock = env.clock();
      // Ending calls can run their callbacks, which no renewal may wait for.
      if (calls.hasOverdue(clock.nanos()) && abandoning.compareAndSet(false, true)) {
        try {
          spareThread.execute(this::abandonOverdue);
        } catch (RuntimeException | Error e) {
          abandoning.set(false);
          throw e;
        }
      }
      if (settings.callbacks() instanceof CallbackPool pool) {
        pool.relieveIfStuck(clock.nanos(), settings.timeoutNanos());
      }
      mendFollowers(clock.nanos());
      String hang = supervisor.hang();
      if (hang != null && !reportedHang) {
        LOG.error("This member is not live: {}", hang);
      }
      reportedHang = hang != null;
      return hang == null;
    }

    /** A full heap can cost them a step or a thread. */
    private void mendFollowers(long nowNanos) {
      if (nowNanos >= mendNanos) {
        mendNanos = nowNanos + MEND_GAP_NANOS;
        try {
          watches.mendListeners(spareThread);
          subscriptions.mendThread();
        } catch (OutOfMemoryError stillFull) {
          // The renewal must not wait for the next try.
        }
      }
    }

    @Override
    public long watchEngine() {
      return supervisor.relieveIfStuck();
    }

    private void abandonOverdue() {
      try {
        calls.abandon(env.clock().nanos(), "The member's engine did not answer in time");
      } finally {
        abandoning.set(false);
      }
    }
  }
}
