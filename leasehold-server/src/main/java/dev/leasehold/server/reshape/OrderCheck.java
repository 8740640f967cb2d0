package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import dev.leasehold.store.Call;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks the coordinator that has ordered a move whether that is still its plan. The order may be a
 * late one from before a rebuild. The new coordinator may then have been told that no move is under
 * way, and the two would make different maps of one version. A coordinator that is gone confirms
 * nothing, and a confirmation counts only if the group has not reported calm since it asked.
 */
final class OrderCheck {
  private final Rpc rpc;
  private final Tier tier;
  private final Map<Address, ReplicaGroup> coordinators = new HashMap<>();
  private @Nullable Address asked;
  private @Nullable Call call;

  OrderCheck(Rpc rpc, Tier tier) {
    this.rpc = rpc;
    this.tier = tier;
  }

  /** Passes on the move that the coordinator has in its plan, unless it is being asked already. */
  void ask(Address coordinator, Consumer<Move> confirmed) {
    if (coordinator.equals(asked)) {
      return;
    }
    cancel();
    asked = coordinator;
    // Unnamed, so that it goes to the sender, whatever the address book says.
    call =
        coordinators
            .computeIfAbsent(coordinator, leader -> rpc.group(GroupId.UNNAMED, List.of(leader)))
            .call(
                new Reshape(tier, new TreeMap<>()),
                reply -> {
                  cancel();
                  if (reply instanceof Progress progress && progress.plan().move() != null) {
                    confirmed.accept(progress.plan().move());
                  }
                });
  }

  boolean isAsking() {
    return asked != null;
  }

  void cancel() {
    if (call != null) {
      call.cancel();
    }
    call = null;
    asked = null;
  }
}
