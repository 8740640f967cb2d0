package dev.leasehold;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.internal.runtime.Launch;
import dev.leasehold.internal.runtime.MemberProcess;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** The settings of one member. Each setter rejects a bad value with a message that names it. */
public final class LeaseholdBuilder {
  private final List<Procedure<?, ?>> procedures = new ArrayList<>();
  private List<Address> coordinators = List.of();
  private Address listen = new Address("127.0.0.1", 0);
  private @Nullable Address advertise;
  private Security security = Security.loopbackOnly();
  private Store.@Nullable Provider store;
  private Duration timeout = Duration.ofSeconds(3);
  private Duration startTimeout = Duration.ofSeconds(30);
  private long maxMemoryBytes = Runtime.getRuntime().maxMemory() / 3;
  private int maxInFlight = 32_768;
  private MovePolicy movePolicy = MovePolicy.ADAPTIVE;
  private @Nullable Executor callbacks;
  private Hooks hooks = Hooks.NONE;

  LeaseholdBuilder() {}

  /** Sets the coordinator's replicas, such as {@code "c1:7400,c2:7400,c3:7400"}. Required. */
  public LeaseholdBuilder coordinators(String addresses) {
    coordinators = Address.parseList(addresses);
    return this;
  }

  /**
   * Lets this process run procedures for others when it owns their keys. One that an owner lacks
   * still works, at the cost of a round trip: its caller runs it.
   */
  public LeaseholdBuilder register(Procedure<?, ?>... added) {
    for (Procedure<?, ?> procedure : added) {
      Text.check("A procedure's name", procedure.name(), Limits.MAX_NAME_BYTES);
      require(
          procedures.stream()
              .noneMatch(
                  p -> p.name().equals(procedure.name()) && p.version() == procedure.version()),
          "Version " + procedure.version() + " of '" + procedure.name() + "' is registered twice");
      procedures.add(procedure);
    }
    return this;
  }

  /**
   * Sets where other members reach this one, as host:port. The default is any free loopback port.
   */
  public LeaseholdBuilder listen(String address) {
    listen = Address.parse(address);
    return this;
  }

  /**
   * Sets the address that others dial, if it is not the one listened on. Port 0 means the same
   * port.
   */
  public LeaseholdBuilder advertise(String address) {
    advertise = Address.parse(address);
    return this;
  }

  /** Sets how links are protected. The default allows loopback only. */
  public LeaseholdBuilder security(Security value) {
    security = Objects.requireNonNull(value, "security");
    return this;
  }

  /** Sets the store, for a cluster that does not run the bundled one. */
  public LeaseholdBuilder store(Store.Provider provider) {
    store = Objects.requireNonNull(provider, "store");
    return this;
  }

  /** Sets the longest that a call waits, from 100 ms to 5 minutes. The default is 3 s. */
  public LeaseholdBuilder timeout(Duration value) {
    timeout = MemberSettings.checkTimeout(value);
    return this;
  }

  /**
   * Sets how long {@link #start()} waits for the coordinator and the store. The default is 30 s.
   */
  public LeaseholdBuilder startTimeout(Duration value) {
    require(
        !value.isNegative() && !value.isZero() && value.toDays() < 365,
        "startTimeout must be positive and under a year, not " + value);
    startTimeout = value;
    return this;
  }

  /**
   * Caps the memory of owned keys; the least used are given up. The default is a third of the heap.
   *
   * <p>It counts names, bytes, decoded values and recent receipts. A key that is in use stays even
   * past the cap, and read copies may take another eighth on top of it.
   */
  public LeaseholdBuilder maxMemoryBytes(long value) {
    require(value > 0, "maxMemoryBytes must be positive, not " + value);
    maxMemoryBytes = value;
    return this;
  }

  /**
   * Caps the calls in flight; one past it fails at once with {@link NotAppliedException}. A call
   * counts once more for each 4 KiB that it carries. Calls on busy keys and on keys without an
   * owner leave up to a sixteenth to the others. The default is 32,768.
   *
   * <p>A call counts until its callbacks begin. Together, calls may carry half of {@link
   * #maxMemoryBytes}, or 32 MiB if that is more. A call that is refused at once returns a future
   * that has failed already, so its callbacks run on the caller's thread.
   */
  public LeaseholdBuilder maxInFlight(int value) {
    require(
        value > 0 && value <= 1 << 24, "maxInFlight must be from 1 to 16,777,216, not " + value);
    maxInFlight = value;
    return this;
  }

  /**
   * Sets when this process hands its keys to others. The default is {@link MovePolicy#ADAPTIVE}.
   */
  public LeaseholdBuilder movePolicy(MovePolicy value) {
    movePolicy = Objects.requireNonNull(value, "movePolicy");
    return this;
  }

  /**
   * Sets where futures complete. By default quick callbacks run on the engine's thread between its
   * turns, and slow ones on a pool of two threads. A callback may make blocking Leasehold calls;
   * one that waits for anything else holds up other futures. With {@code Runnable::run} they
   * complete inside the engine's turns, which must never be held up.
   */
  public LeaseholdBuilder callbackExecutor(Executor value) {
    callbacks = Objects.requireNonNull(value, "callbackExecutor");
    return this;
  }

  /** For Leasehold's own test kit and lab; its argument's type is not exported. */
  @SuppressWarnings("exports")
  public LeaseholdBuilder hooks(Hooks value) {
    hooks = value;
    return this;
  }

  /**
   * Joins the cluster.
   *
   * @throws IllegalStateException if no coordinator admits this process in time
   */
  public Leasehold start() {
    require(!coordinators.isEmpty(), "coordinators(...) is required, such as \"127.0.0.1:7400\"");
    Executor executor = callbacks != null ? callbacks : new CallbackPool();
    return MemberProcess.start(
        new Launch(
            coordinators,
            listen,
            advertise,
            security,
            store,
            startTimeout,
            new MemberSettings(
                timeout.toNanos(),
                maxMemoryBytes,
                maxInFlight,
                movePolicy,
                List.copyOf(procedures),
                executor,
                SideThread.newThreads(),
                hooks.observer(),
                MemberSettings.READS_BEFORE_COPIES,
                MemberSettings.WAITS_AT_DIRECTORY),
            hooks));
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }
}
