package dev.leasehold.internal.lease;

import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.internal.lease.DirectoryMessages.Locate;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Asks the coordinator what needs no member id, such as who owns a key. It outlives an expiry. */
public final class Locator {
  private final Routes partitions;
  private final Supplier<ReplicaGroup> dial;
  private @Nullable ReplicaGroup leases;

  public Locator(Rpc rpc, Layout layout) {
    partitions = new Routes(rpc, layout, Tier.PARTITIONS);
    dial = () -> rpc.group(GroupId.LEASES, layout.coordinators());
  }

  /** See {@link Routes#startOver}. */
  public void startOver(Layout layout) {
    partitions.startOver(layout);
  }

  /** The reply is a hint; null means that nobody owns the key. */
  public Call locate(Key key, Consumer<@Nullable Placement> reply) {
    return partitions.call(
        key, new Locate(key), answer -> reply.accept(((Placed) answer).placement()));
  }

  private ReplicaGroup leases() {
    leases = leases != null ? leases : dial.get();
    return leases;
  }

  /** Asks the lease group's leader. */
  public Call askLeases(Message question, Consumer<Message> reply) {
    return leases().call(question, reply);
  }

  /**
   * Asks what the leader may refuse until it has had another of this member's calls. Such questions
   * take no place in the group's window, where enough of them would keep that call out for good.
   */
  public Call awaitLeases(Message question, Consumer<Message> reply) {
    return leases().callParked(question, reply);
  }

  /** Like {@link #locate}, but any replica answers, so the hint may lack the last few grants. */
  public Call guess(Key key, Consumer<@Nullable Placement> reply) {
    return partitions.call(
        key,
        ReplicaGroup::callAny,
        new Guess(key),
        answer -> reply.accept(((Placed) answer).placement()));
  }
}
