package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** An {@link Env} with another clock, so that no part of an engine can read the machine's own. */
record ClockedEnv(Env plain, Clock clock) implements Env {
  @Override
  public Address self() {
    return plain.self();
  }

  @Override
  public RandomGenerator random() {
    return plain.random();
  }

  @Override
  public void send(Address to, Message message) {
    plain.send(to, message);
  }

  @Override
  public Level level(Address peer) {
    return plain.level(peer);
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
  public void executeWithNextTurn(Runnable task) {
    plain.executeWithNextTurn(task);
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
  public void takeTurn(BooleanSupplier claim, Runnable first) {
    plain.takeTurn(claim, first);
  }

  @Override
  public boolean inline() {
    return plain.inline();
  }
}
