package dev.leasehold.internal.lease;

import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.internal.lease.DirectoryMessages.Locate;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Asks the directory who owns a key. That needs no member id, so it outlives an expiry. */
public final class Locator {
  private final Routes partitions;

  public Locator(Rpc rpc, Layout layout) {
    partitions = new Routes(rpc, layout, Tier.PARTITIONS);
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

  /** Like {@link #locate}, but any replica answers, so the hint may lack the last few grants. */
  public Call guess(Key key, Consumer<@Nullable Placement> reply) {
    return partitions.call(
        key,
        ReplicaGroup::callAny,
        new Guess(key),
        answer -> reply.accept(((Placed) answer).placement()));
  }
}
