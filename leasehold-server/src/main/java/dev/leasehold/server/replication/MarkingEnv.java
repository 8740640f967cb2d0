package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import java.util.random.RandomGenerator;

/** A role's {@link Env}, which adds to each reply how far the log had got, and its queue time. */
record MarkingEnv(Env plain, LossWatch watch) implements Env {
  @Override
  public void send(Address to, Message message) {
    plain.send(
        to,
        message instanceof Reply reply
            ? new Reply(
                reply.call(),
                reply.body(),
                watch.mark(),
                reply.queuedMillis() + QueueTime.toMillis(queuedNanos()),
                reply.spent())
            : message);
  }

  @Override
  public Address self() {
    return plain.self();
  }

  @Override
  public Clock clock() {
    return plain.clock();
  }

  @Override
  public RandomGenerator random() {
    return plain.random();
  }

  @Override
  public Level level(Address peer) {
    return plain.level(peer);
  }

  @Override
  public void requireLevel(Level level) {
    plain.requireLevel(level);
  }

  @Override
  public boolean isConnected(Address peer) {
    return plain.isConnected(peer);
  }

  @Override
  public void offerDetour(Address leader, Address follower) {
    plain.offerDetour(leader, follower);
  }

  @Override
  public void expect(Address server) {
    plain.expect(server);
  }

  @Override
  public boolean isBackedUp(Address peer) {
    return plain.isBackedUp(peer);
  }

  @Override
  public boolean mayBeQueued(Address peer, long ageNanos) {
    return plain.mayBeQueued(peer, ageNanos);
  }

  @Override
  public long queuedNanos() {
    return plain.queuedNanos();
  }

  @Override
  public void execute(Runnable task) {
    plain.execute(task);
  }

  @Override
  public long callingThread() {
    return plain.callingThread();
  }

  @Override
  public void runOrExecute(Runnable task) {
    plain.runOrExecute(task);
  }

  @Override
  public boolean inline() {
    return plain.inline();
  }
}
