package dev.leasehold.lab.cluster;

import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.MovePolicy;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Values;
import dev.leasehold.lab.member.Connector;
import dev.leasehold.postgres.PostgresStore;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Starts a Leasehold member.
 *
 * @param callbackPool whether futures complete on the library's default pool
 */
public record LeaseholdConnector(
    Access access, MovePolicy policy, Values values, boolean callbackPool) implements Connector {

  /** Enough for a restart that meets an outage of the coordinator. */
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private static final int MAX_IN_FLIGHT = 50_000;

  @Override
  public Backend connect(int member, int members, Observer observer) throws IOException {
    ClusterFile cluster = ClusterFile.read(Path.of(access.clusterFile()));
    LeaseholdBuilder builder =
        Leasehold.builder()
            .coordinators(Cluster.coordinators(cluster))
            .listen(access.listen() + ":0")
            .security(cluster.protection().load())
            .register(LeaseholdBackend.ADD, LeaseholdBackend.PAY)
            .startTimeout(START_TIMEOUT)
            .movePolicy(policy)
            .maxMemoryBytes(Runtime.getRuntime().maxMemory() / 2)
            .maxInFlight(MAX_IN_FLIGHT);
    if (!callbackPool) {
      // The lab's callbacks are short and never block, so they need no thread of their own.
      builder.callbackExecutor(Runnable::run);
    }
    if (access.postgres() != null) {
      builder.store(PostgresStore.at(access.postgres()));
    }
    builder.hooks(
        new Hooks() {
          @Override
          public Observer observer() {
            return observer;
          }
        });
    return new LeaseholdBackend(builder.start(), values.codec());
  }
}
