package dev.leasehold.internal.call;

import dev.leasehold.internal.lease.FleetMessages.AskFleet;
import dev.leasehold.internal.lease.FleetMessages.FleetIs;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the coordinator which members have a lease. It sends them only when they have changed. */
public final class FleetList {
  /** Whatever waits for the members. */
  interface Asker {
    void listed(List<Member> members);
  }

  private final Context context;
  private final Set<Asker> waiting = new LinkedHashSet<>();
  private final Set<Asker> asked = new LinkedHashSet<>();
  private @Nullable Supplier<ReplicaGroup> dial;
  private @Nullable ReplicaGroup coordinators;
  private FleetIs fleet = new FleetIs(List.of());
  private boolean listing;

  FleetList(Context context) {
    this.context = context;
  }

  public void joined(Rpc rpc, Layout layout) {
    dial = () -> rpc.group(GroupId.LEASES, layout.coordinators());
  }

  /** Gives an asker the answer to a question that is asked after this call, if one comes. */
  void list(Asker asker) {
    asked.remove(asker);
    waiting.add(asker);
    ask();
  }

  /** Hears that an asker wants no answer any more. */
  void forget(Asker asker) {
    waiting.remove(asker);
    asked.remove(asker);
  }

  private void ask() {
    if (listing || dial == null || waiting.isEmpty()) {
      return;
    }
    asked.addAll(waiting);
    waiting.clear();
    listing = true;
    coordinators = coordinators != null ? coordinators : dial.get();
    coordinators.call(new AskFleet(fleet.digest()), this::listed);
  }

  private void listed(Message answer) {
    if (context.isAbandoned()) {
      return;
    }
    listing = false;
    if (answer instanceof FleetIs changed && !changed.members().isEmpty()) {
      fleet = changed;
    }
    List<Asker> askers = List.copyOf(asked);
    asked.clear();
    if (answer instanceof FleetIs) {
      askers.forEach(asker -> asker.listed(fleet.members()));
    }
    ask();
  }
}
