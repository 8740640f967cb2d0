package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.HistoryPermitMessages.TooOldForHistory;
import dev.leasehold.internal.lease.HistoryPermitMessages.UseHistory;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.LeaseTable.Holder;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps members older than 0.9.0 out of a cluster that keeps history or timers. Nobody could record
 * the writes of the keys that they own, or run those keys' timers.
 */
final class HistoryPermit implements LeasePart {

  private static final long WARNING_GAP_NANOS = 10 * Timing.SECOND_NANOS;
  private static final Logger LOG = LoggerFactory.getLogger(HistoryPermit.class);

  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final Supplier<Collection<Holder>> holders;

  /** Whether each member that this leader has heard from is too old, by the nonce of its join. */
  private final Map<Long, Boolean> tooOld = new HashMap<>();

  private final LoggedFlag given;
  private final FactsCopy facts;
  private long nextWarningNanos;

  HistoryPermit(
      Env env,
      ReplicatedLog<Runnable> log,
      Supplier<Collection<Holder>> holders,
      LoggedFlag given,
      FactsCopy facts) {
    this.env = env;
    this.log = log;
    this.holders = holders;
    this.given = given;
    this.facts = facts;
  }

  @Override
  public boolean serve(Caller caller, Message body) {
    if (body instanceof Renew renew) {
      // One that joined before a backup was restored loses its lease.
      if (heard(renew.identity().nonce(), caller) && facts.storeHasAttachments()) {
        caller.busy(env);
        return true;
      }
    } else if (body instanceof Join join
        && heard(join.nonce(), caller)
        && (given.isSet() || facts.storeHasAttachments())) {
      turnAway(caller, join);
      return true;
    } else if (body instanceof UseHistory) {
      answer(caller);
      return true;
    }
    return false;
  }

  /** Notes whether a member is too old, and returns that. */
  private boolean heard(long nonce, Caller caller) {
    if (tooOld.size() > 2 * holders.get().size() + Long.SIZE) {
      tooOld
          .keySet()
          .retainAll(holders.get().stream().map(each -> each.nonce).collect(Collectors.toSet()));
    }
    boolean old = !env.level(caller.address()).has(Level.V0_9);
    tooOld.put(nonce, old);
    return old;
  }

  private void turnAway(Caller caller, Join join) {
    if (env.clock().nanos() >= nextWarningNanos) {
      nextWarningNanos = env.clock().nanos() + WARNING_GAP_NANOS;
      LOG.warn(
          "Not admitting the member at {}: this cluster has kept history or timers, which need 0.9.0 or later",
          join.address());
    }
    caller.busy(env);
  }

  private void answer(Caller caller) {
    List<Address> old =
        holders.get().stream()
            .filter(holder -> tooOld.getOrDefault(holder.nonce, false))
            .map(holder -> holder.member.address())
            .toList();
    if (given.isSet() || !old.isEmpty()) {
      caller.reply(env, new TooOldForHistory(old));
    } else if (log.level().has(Level.V0_9)
        && holders.get().stream().allMatch(holder -> tooOld.containsKey(holder.nonce))) {
      // An old member may be admitted ahead of this entry, so all are looked at again after it.
      log.append(given.entry(), () -> answer(caller));
    } else {
      caller.busy(env);
    }
  }

  @Override
  public boolean apply(byte[] entry) {
    return given.apply(entry);
  }

  @Override
  public void startedLeading(Rpc rpc) {
    tooOld.clear();
  }

  @Override
  public Role.Snapshot snapshot() {
    return given.snapshot();
  }

  @Override
  public void restore(Path directory) throws IOException {
    given.restore(directory);
  }
}
