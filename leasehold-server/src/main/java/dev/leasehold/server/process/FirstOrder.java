package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * The order that begins a lease group, which in turn orders every other group. It costs a {@link
 * Ticket}, and is for the starts that the coordinators had then, so it can be repeated but never
 * given to a server that has restarted.
 */
public record FirstOrder(List<Address> coordinators, List<Long> starts) {
  /**
   * Returns the order, if every coordinator has answered, has no log, and has this file's numbers.
   *
   * @param answers those of the coordinators that have answered, in the file's order
   */
  public static Optional<FirstOrder> of(ClusterFile cluster, List<ServerFacts> answers) {
    List<Long> starts =
        answers.stream()
            .filter(facts -> facts.isCoordinator() && !facts.hasLog())
            .filter(facts -> facts.file().equals(ServerMemory.numbersOf(cluster)))
            .map(ServerFacts::start)
            .filter(start -> start != 0)
            .toList();
    return starts.size() == cluster.coordinators().size()
        ? Optional.of(new FirstOrder(cluster.coordinators(), starts))
        : Optional.empty();
  }

  /** Sends each coordinator its part. */
  public void send(BiConsumer<Address, Message> sender) {
    for (int i = 0; i < coordinators.size(); i++) {
      sender.accept(
          coordinators.get(i),
          new BeginGroup(starts.get(i), GroupId.LEASES, coordinators).request());
    }
  }
}
