package dev.leasehold.server;

import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Group;
import dev.leasehold.server.coordinator.Registration;
import dev.leasehold.server.coordinator.RegistryMessages.AnnounceReplicas;
import dev.leasehold.server.coordinator.RegistryMessages.AskRegistry;
import dev.leasehold.server.coordinator.RegistryMessages.BeginAgain;
import dev.leasehold.server.coordinator.RegistryMessages.Registered;
import dev.leasehold.server.coordinator.RegistryMessages.RegistryCall;
import dev.leasehold.server.coordinator.RegistryMessages.TrustHistory;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/** A command's calls to the coordinator's registry of the shards. Calls block. */
public final class RegistryCalls implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration POLL = Duration.ofMillis(100);

  private final LeaseGroupCalls leases;

  public RegistryCalls(ClusterFile cluster) {
    this(new LeaseGroupCalls(cluster));
  }

  RegistryCalls(LeaseGroupCalls leases) {
    this.leases = leases;
  }

  /** Returns nothing if the shard has had no leader since an upgrade or a rebuild. */
  Optional<Registration> find(Group shard) throws IOException {
    return call(new AskRegistry(shard.id()));
  }

  /**
   * Logs that the shard is about to get its listed replicas. A new one is then ordered to begin.
   */
  public Registration announce(Group shard) throws IOException {
    return await(new AnnounceReplicas(shard.id(), shard.replicas()), PATIENCE, registered -> true);
  }

  /** Waits until a shard's history has been logged, so that it can never begin again. */
  void awaitBegun(Group shard, Duration limit) throws IOException {
    await(new AskRegistry(shard.id()), limit, registered -> !registered.isUnborn());
  }

  private Registration await(RegistryCall call, Duration limit, Predicate<Registration> wanted)
      throws IOException {
    Optional<Registration> registered = leases.poll(limit, POLL, () -> call(call).filter(wanted));
    if (registered.isPresent()) {
      return registered.get();
    }
    throw new IOException(
        "The coordinator has found no leader of %s within %d s. See status"
            .formatted(call.group(), limit.toSeconds()));
  }

  /**
   * Logs that the shard goes on with its listed replicas, in the history of a term.
   *
   * @return false if the registry no longer has what was seen
   */
  boolean trust(Group shard, Optional<Registration> seen, long term) throws IOException {
    return enters(
        new TrustHistory(shard.id(), seen.orElse(null), term, shard.replicas()), shard, term);
  }

  /** As {@link #trust}, but also false unless the shard has begun, and has never had a key. */
  boolean beginAgain(Group shard, Registration seen, long term) throws IOException {
    return enters(new BeginAgain(shard.id(), seen, term, shard.replicas()), shard, term);
  }

  private boolean enters(RegistryCall call, Group shard, long term) throws IOException {
    return call(call)
        .filter(now -> now.term() == term && now.replicas().equals(shard.replicas()))
        .isPresent();
  }

  private Optional<Registration> call(RegistryCall call) throws IOException {
    String otherwise =
        "%s is registered with the coordinator, which did not answer. The coordinators need a leader for that, so start or rebuild them first, and run this command again"
            .formatted(call.group());
    return ((Registered) leases.call(call, PATIENCE, otherwise)).groups().stream().findFirst();
  }

  @Override
  public void close() {
    leases.close();
  }
}
