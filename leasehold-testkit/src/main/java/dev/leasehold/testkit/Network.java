package dev.leasehold.testkit;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Drops messages between the parts of one embedded cluster, at their senders. */
final class Network {
  private final List<BiPredicate<Address, Address>> losses = new CopyOnWriteArrayList<>();

  private final Clock clock;

  /** Every part of the cluster is given this clock. */
  Network(Clock clock) {
    this.clock = clock;
  }

  /** Loses each message whose sender and receiver match. */
  Fault lose(BiPredicate<Address, Address> loss) {
    losses.add(loss);
    return () -> losses.remove(loss);
  }

  Env wrap(Env env) {
    return new Env() {
      @Override
      public void send(Address to, Message message) {
        if (to.equals(self()) || losses.stream().noneMatch(loss -> loss.test(self(), to))) {
          env.send(to, message);
        }
      }

      @Override
      public Address self() {
        return env.self();
      }

      @Override
      public Level level(Address peer) {
        return env.level(peer);
      }

      @Override
      public boolean isConnected(Address peer) {
        return env.isConnected(peer);
      }

      @Override
      public boolean isBackedUp(Address peer) {
        return env.isBackedUp(peer);
      }

      @Override
      public void runOrExecute(Runnable task) {
        env.runOrExecute(task);
      }

      @Override
      public void takeTurn(BooleanSupplier claim, Runnable first) {
        env.takeTurn(claim, first);
      }

      @Override
      public boolean inline() {
        return env.inline();
      }

      @Override
      public Clock clock() {
        return clock;
      }

      @Override
      public RandomGenerator random() {
        return env.random();
      }

      @Override
      public void execute(Runnable task) {
        env.execute(task);
      }
    };
  }
}
