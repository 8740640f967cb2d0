package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.HistoryPermitMessages.EventsInUse;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.LeaseTable.Holder;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.function.Supplier;

/**
 * Remembers that a member has found the cluster ready for events, so that no other has to ask every
 * shard again.
 */
final class EventsPermit implements LeasePart {
  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final LoggedFlag inUse = new LoggedFlag('V', "events-in-use", "Leasehold events in use");
  private final Supplier<Collection<Holder>> members;
  private boolean mayLog;

  EventsPermit(Env env, ReplicatedLog<Runnable> log, Supplier<Collection<Holder>> members) {
    this.members = members;
    this.env = env;
    this.log = log;
  }

  @Override
  public boolean serve(Caller caller, Message body) {
    if (body instanceof Renew) {
      welcome(caller.address());
    }
    return false;
  }

  /** The member repeats its message until its lease says the same. */
  @Override
  public boolean receive(Address from, Message message) {
    if (!(message instanceof EventsInUse)) {
      return false;
    }
    if (mayLog && !inUse.isSet() && log.level().has(Level.V0_11)) {
      mayLog = false;
      log.append(
          inUse.entry(), () -> members.get().forEach(each -> welcome(each.member.address())));
    }
    return true;
  }

  @Override
  public void startedLeading(Rpc rpc) {
    mayLog = true;
  }

  @Override
  public void stoppedLeading() {
    mayLog = false;
  }

  @Override
  public void welcome(Address member) {
    if (inUse.isSet()) {
      env.send(member, new EventsInUse());
    }
  }

  @Override
  public boolean apply(byte[] entry) {
    return inUse.apply(entry);
  }

  @Override
  public Role.Snapshot snapshot() {
    return inUse.snapshot();
  }

  @Override
  public void restore(Path directory) throws IOException {
    inUse.restore(directory);
  }
}
