package dev.leasehold.testkit;

import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Timers;
import dev.leasehold.Topic;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.api.ToolAccess;
import dev.leasehold.internal.migrate.Migrator;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.internal.runtime.MemberProcess;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A whole cluster inside a test's process. It runs the production coordinator and store over
 * loopback sockets, with one replica of each and no disk. Any thread may call it.
 *
 * <pre>{@code
 * try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
 *   Leasehold first = cluster.member();
 *   first.table("gold", Codecs.int64()).put("ada", 5L);
 *   cluster.kill(first);
 * }
 * }</pre>
 */
public final class EmbeddedCluster implements AutoCloseable {
  /** No commit is long under way here. */
  private static final Duration SETTLING = Duration.ofMillis(200);

  /** Half of it outlasts a killed member's lease. */
  private static final Duration TOOL_TIMEOUT = Duration.ofSeconds(10);

  private final MovableClock clock = new MovableClock();
  private final Network network = new Network(clock);
  private final AtomicReference<@Nullable Throwable> serverFailure = new AtomicReference<>();
  private final Map<Leasehold, Handle> members =
      Collections.synchronizedMap(new IdentityHashMap<>());
  private final Store.@Nullable Provider store;
  private final EmbeddedServers servers;
  private @Nullable TimerWaits timerWaits;

  private EmbeddedCluster(Store.@Nullable Provider store) {
    this.store = store;
    this.servers =
        new EmbeddedServers(
            store == null, network::wrap, failure -> serverFailure.compareAndSet(null, failure));
  }

  /** Starts an empty cluster with the bundled store, kept in memory. */
  public static EmbeddedCluster start() {
    return new EmbeddedCluster(null);
  }

  /** Starts a new cluster on another store, which must hold no other cluster's data. */
  public static EmbeddedCluster start(Store.Provider store) {
    return new EmbeddedCluster(Objects.requireNonNull(store, "store"));
  }

  /** Returns the coordinator's address, for code that configures its own member. */
  public String coordinators() {
    return servers.layout().coordinators().get(0).toString();
  }

  /** Returns a builder for this cluster. The caller closes its member, and no fault can name it. */
  public LeaseholdBuilder builder() {
    LeaseholdBuilder builder = Leasehold.builder().coordinators(coordinators()).hooks(new Handle());
    return store == null ? builder : builder.store(store);
  }

  /** Starts a member with the default settings. It stops with the cluster at the latest. */
  public Leasehold member() {
    return member(builder -> {});
  }

  /** Starts a member, such as {@code member(builder -> builder.register(DEPOSIT))}. */
  public Leasehold member(Consumer<LeaseholdBuilder> settings) {
    LeaseholdBuilder builder = builder();
    settings.accept(builder);
    Handle handle = new Handle();
    Leasehold member = builder.hooks(handle).start();
    members.put(member, handle);
    return member;
  }

  /**
   * Loses all that the servers and other members send to a member, except its lease's renewals. Its
   * own requests arrive, so a write can take effect and still end as "outcome unknown". Replies
   * from a store given to {@link #start(Store.Provider)} are not lost.
   */
  public Fault loseRepliesTo(Leasehold member) {
    Address engine = handle(member).process().address();
    return network.lose((from, to) -> to.equals(engine));
  }

  /**
   * Loses all messages to and from a member, so its lease ends in 2 s and its keys go to others. It
   * still reaches a store given to {@link #start(Store.Provider)}.
   */
  public Fault cutOff(Leasehold member) {
    Set<Address> addresses = handle(member).addresses;
    return network.lose((from, to) -> addresses.contains(from) || addresses.contains(to));
  }

  /** Stops a member as a crash would. It gives up no key, so others wait for its lease to end. */
  public void kill(Leasehold member) {
    handle(member).process().abort();
  }

  /**
   * Moves the time by which keys expire and timers run ahead, for every member that {@link #member}
   * or {@link #builder} has made or will make. Reads see that at once, and watches within a second.
   * Leases, timeouts and request ids keep the real time.
   *
   * @throws IllegalArgumentException if the time is negative
   */
  public void advanceTime(Duration time) {
    if (time.isNegative()) {
      throw new IllegalArgumentException("Time only moves ahead, not by " + time);
    }
    clock.aheadMillis.addAndGet(time.toMillis());
  }

  /**
   * Waits until each timer that is due now has run or failed, as has each command that those send.
   *
   * @throws IllegalStateException if one is still due after a minute
   */
  public void awaitTimers() {
    timerWaits().awaitDue();
  }

  /**
   * {@linkplain #advanceTime Moves the time} to the next try of any timer, {@linkplain #awaitTimers
   * waits for it}, and returns that timer as it was before.
   *
   * @throws IllegalStateException if there is none
   */
  public Timers.Entry advanceToNextTimer() {
    Timers.Entry next =
        timerWaits().next().orElseThrow(() -> new IllegalStateException("No timer is waiting"));
    clock.aheadMillis.addAndGet(Math.max(0, next.nextTry().toEpochMilli() - clock.expiryMillis()));
    awaitTimers();
    return next;
  }

  /**
   * Does what {@code leasehold migrate TABLE --to VERSION} does, up or down, also for a migration
   * with no way back.
   *
   * @throws IllegalStateException if a member lacks the version, for which the command would wait,
   *     or if a value or a timer cannot be converted without a loss
   */
  public void migrate(String table, int version) {
    migrate(Subject.table(table), version);
  }

  /** The same for the events that are emitted to a topic from now on. */
  public void migrate(Topic<?> topic, int version) {
    migrate(Subject.topic(topic.name()), version);
  }

  /** The same for the arguments of a command's timers. */
  public void migrate(Command<?, ?, ?> command, int version) {
    migrate(Subject.timers(command), version);
  }

  private void migrate(Subject subject, int version) {
    Migrator.Order order =
        new Migrator.Order(version, false, true, null, SETTLING, false, text -> {});
    try (Leasehold tool = builder().timeout(TOOL_TIMEOUT).start()) {
      for (Migrator.Outcome each : Migrator.run(ToolAccess.of(List.of(tool)), subject, order)) {
        if (!each.last().problems().isEmpty()) {
          throw new IllegalStateException(String.join("\n", each.last().problems()));
        }
      }
    } catch (NotAppliedException e) {
      throw new IllegalStateException(e.getMessage(), e);
    }
  }

  private synchronized TimerWaits timerWaits() {
    timerWaits = timerWaits != null ? timerWaits : new TimerWaits(member(), clock);
    return timerWaits;
  }

  private Handle handle(Leasehold member) {
    Handle handle = members.get(member);
    if (handle == null) {
      throw new IllegalArgumentException("This member was not started by this cluster's member()");
    }
    return handle;
  }

  /**
   * Stops the members and the servers at once, and drops the data.
   *
   * @throws IllegalStateException if a server hit a bug at any time, so that no test hides one
   */
  @Override
  public void close() {
    List.copyOf(members.values()).forEach(handle -> handle.process().abort());
    servers.close();
    Throwable failure = serverFailure.getAndSet(null);
    if (failure != null) {
      throw new IllegalStateException("An embedded server failed", failure);
    }
  }

  private final class Handle implements Hooks {
    final Set<Address> addresses = ConcurrentHashMap.newKeySet();
    private @Nullable MemberProcess process;

    @Override
    public Env wrap(Env env) {
      addresses.add(env.self());
      return network.wrap(env);
    }

    @Override
    public void started(MemberProcess started) {
      process = started;
    }

    MemberProcess process() {
      return Objects.requireNonNull(process);
    }
  }
}
