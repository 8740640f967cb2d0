package dev.leasehold.internal.runtime;

import dev.leasehold.Leasehold;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Daemons;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.lease.MemoryClient;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.socket.Dial;
import dev.leasehold.store.Store;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Gives a member its two threads and their sockets. */
public final class MemberProcess {
  private static final Logger LOG = Logs.of(MemberProcess.class);

  /** Beyond the calls' deadlines: a second for others' calls, and a lease for the coordinator. */
  private static final long CLOSE_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final long REOPEN_NANOS = TimeUnit.SECONDS.toNanos(1);

  final HeapReserve reserve = HeapReserve.ofOneRegion();

  private final Drills drills = new Drills();
  private final Launch launch;
  private final Node engineNode;
  private final Node keeperNode;
  private final Assembly assembly;
  private volatile @Nullable Store external;
  private volatile @Nullable MemoryClient memory;

  private MemberProcess(Launch launch) {
    this.launch = launch;
    NodeSettings engineSettings =
        new NodeSettings("leasehold-engine", Engine.READER)
            .readAtOnce()
            .listen(launch.listen())
            .advertise(launch.advertise())
            .security(launch.security())
            .problems(this::problems)
            .onFailure(this::failed);
    engineNode = Node.bind(engineSettings);
    // A user may name a coordinator in any way that reaches it.
    List<Address> coordinators = withEveryAddress(launch.coordinators());
    keeperNode =
        Node.bind(
            new NodeSettings("leasehold-lease", Engine.READER)
                .aliases(coordinators)
                .security(launch.security()));
    if (launch.settings().callbacks() instanceof CallbackPool pool) {
      pool.borrowThreadOf(engineNode);
    }
    Hooks hooks = launch.hooks();
    assembly =
        new Assembly(
            hooks.wrap(engineNode.env()),
            hooks.wrap(keeperNode.env()),
            coordinators,
            launch.settings(),
            engineNode::inLoop,
            task -> Daemons.of("leasehold-overdue", task).start(),
            launch.security(),
            reserve,
            this::close);
    assembly.leasehold().checkCodecs();
  }

  /** Starts a member, and returns once it has joined its cluster. */
  public static Leasehold start(Launch launch) {
    MemberProcess process = new MemberProcess(launch);
    try {
      WarmUp.once(launch.security());
      process.join();
      process.assembly.leasehold().checkCommands();
    } catch (RuntimeException e) {
      process.abort();
      Logs.flush();
      throw e;
    }
    process.drills.start(launch.security());
    launch.hooks().started(process);
    return process.assembly.leasehold();
  }

  /**
   * A name with several addresses, such as a headless service's, stands for several replicas. One
   * connection to it could end at a replica that is up but cut off, and never find the others.
   */
  private static List<Address> withEveryAddress(List<Address> coordinators) {
    List<Address> all = new ArrayList<>(coordinators);
    if (coordinators.size() == 1) {
      Address name = coordinators.get(0);
      List<InetAddress> found = Dial.addressesOf(name.host());
      if (found.size() > 1) {
        found.forEach(each -> all.add(new Address(each.getHostAddress(), name.port())));
      }
    }
    return all;
  }

  private void join() {
    long deadlineNanos = Clock.SYSTEM.nanos() + launch.startTimeout().toNanos();
    Hooks hooks = launch.hooks();
    engineNode.start(hooks.wrap(assembly.engine()));
    keeperNode.start(hooks.wrap(assembly.keeper()));
    Layout layout = await(assembly.admitted(), launch.startTimeout().toNanos());
    if (layout == null) {
      throw new IllegalStateException(
          "No coordinator at "
              + launch.coordinators()
              + " admitted this process within "
              + launch.startTimeout().toMillis()
              + " ms"
              + keeperNode.lastProblem().map(problem -> ": " + problem).orElse(""));
    }
    hooks.admitted(layout.clusterId());
    engineNode.setClusterId(layout.clusterId());
    keeperNode.setClusterId(layout.clusterId());
    keeperNode.requireOwners(layout.coordinators());
    Store.Provider provider = launch.store();
    // Two stores in one cluster would each have their own idea of a key.
    if (provider != null && !layout.shards().isEmpty()) {
      throw new IllegalStateException(
          "This cluster has a bundled store, so the builder must not be given store(...)");
    }
    Store opened = layout.shards().isEmpty() ? open(provider, layout, deadlineNanos) : null;
    external = opened;
    assembly.useStore(() -> hooks.wrap(opened != null ? opened : assembly.bundledStore(layout)));
  }

  /** Opens the member's own store, or else waits for a gateway and returns null. */
  private @Nullable Store open(
      Store.@Nullable Provider provider, Layout layout, long deadlineNanos) {
    MemoryClient client = assembly.keeper().memory(layout);
    memory = client;
    while (true) {
      try {
        if (provider == null) {
          client.requireGateway();
          return null;
        }
        return provider.open(
            layout.clusterId(), layout.receiptRetention(), engineNode.env(), client);
      } catch (UncheckedIOException outage) {
        if (Clock.SYSTEM.nanos() - deadlineNanos >= 0 || Thread.currentThread().isInterrupted()) {
          throw new IllegalStateException(outage.getMessage(), outage);
        }
        LOG.warn("{} Trying again.", outage.getMessage());
        LockSupport.parkNanos(REOPEN_NANOS);
      }
    }
  }

  /** Returns the address that this member's peers know it by. */
  public Address address() {
    return engineNode.env().self();
  }

  private List<String> problems() {
    return assembly.leasehold().problems();
  }

  private void failed(Throwable cause) {
    assembly.failed(cause);
  }

  private void close() {
    if (engineNode.inLoop()) {
      throw new IllegalStateException("close() must not be called from an update or a command");
    }
    drills.stop();
    CompletableFuture<Boolean> closed = assembly.close().thenApply(unused -> true);
    while (!closed.isDone() && assembly.closingLeftNanos() + CLOSE_NANOS > 0) {
      await(closed, assembly.closingLeftNanos() + CLOSE_NANOS);
    }
    if (!closed.isDone()) {
      LOG.warn(
          "Closing without having given up this member's keys; others will wait for its lease");
      abort();
      Logs.flush();
      return;
    }
    engineNode.close();
    reserve.giveUp();
    // A store may leave a last mark with the coordinator, through the keeper.
    closeStore();
    keeperNode.close();
    Logs.flush();
  }

  /** Stops as a crash would. */
  public void abort() {
    drills.stop();
    assembly.abort();
    keeperNode.abort();
    engineNode.abort();
    reserve.giveUp();
    MemoryClient client = memory;
    if (client != null) {
      client.close();
    }
    closeStore();
  }

  private void closeStore() {
    Store store = external;
    external = null;
    if (store != null) {
      store.close();
    }
  }

  /** Returns the result, or null if it is not there in time. An interrupt stays pending. */
  private static <T> @Nullable T await(CompletableFuture<T> future, long nanos) {
    return future.copy().completeOnTimeout(null, nanos, TimeUnit.NANOSECONDS).join();
  }
}
