package dev.leasehold.lab.cluster;

import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.MovePolicy;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Retrying;
import dev.leasehold.lab.load.Values;
import dev.leasehold.lab.load.World;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.lab.member.Watch;
import dev.leasehold.postgres.PostgresStore;
import java.time.Duration;

/**
 * Starts a Leasehold member.
 *
 * @param tuned whether it has larger limits than the default, and no thread for callbacks
 * @param keepsLoaded whether it takes each key that it loads, which one write does not do
 * @param retryAtOnce whether its callers are {@link Retrying}
 */
public record LeaseholdConnector(
    Access access,
    MovePolicy policy,
    Values values,
    Calls calls,
    boolean tuned,
    boolean keepsLoaded,
    boolean retryAtOnce)
    implements Connector {
  /** Enough for a restart that meets an outage of the coordinator. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_IN_FLIGHT = 50_000;

  /** Returns the connector of a process that only loads keys or reads them back. */
  public static LeaseholdConnector helper(Access access, Values values) {
    return new LeaseholdConnector(
        access, MovePolicy.ADAPTIVE, values, Calls.FUTURES, true, false, false);
  }

  static LeaseholdBuilder builder(Access access) {
    LeaseholdBuilder builder =
        Leasehold.builder()
            .coordinators(access.coordinators())
            .listen(access.listen() + ":0")
            .security(access.security())
            .startTimeout(START_TIMEOUT);
    return access.postgres() == null ? builder : builder.store(PostgresStore.at(access.postgres()));
  }

  @Override
  public Connector forHelpers() {
    return helper(access, values);
  }

  @Override
  public Backend connect(int member, World world, Watch watch) {
    LeaseholdBuilder builder =
        builder(access).register(LeaseholdBackend.ADD, LeaseholdBackend.PAY).movePolicy(policy);
    builder.listen(access.addressOf(member));
    if (tuned) {
      builder
          .maxMemoryBytes(Runtime.getRuntime().maxMemory() / 2)
          .maxInFlight(MAX_IN_FLIGHT)
          .callbackExecutor(Runnable::run);
    }
    builder.hooks(new OwnHooks(watch));
    Backend backend =
        new LeaseholdBackend(
            TimerChains.startMember(builder),
            values.codec(),
            calls == Calls.FUTURES ? null : calls.threads(),
            keepsLoaded);
    return retryAtOnce ? new Retrying(backend) : backend;
  }
}
