package dev.leasehold.sim.recovery;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.sim.world.Node;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * A replica's Raft thread. Coordinators whose cluster files have different generations refuse each
 * other's Raft connections, so here each generation has ports of its own.
 */
record RaftPort(Node node, int generation) implements Env {
  private static final int PORTS_PER_GENERATION = 100;

  static Address of(Address replica, int generation) {
    return shifted(replica, Replica.RAFT_PORT_OFFSET + generation * PORTS_PER_GENERATION);
  }

  private static Address shifted(Address address, int ports) {
    return new Address(address.host(), address.port() + ports);
  }

  private Address plain(Address address) {
    return shifted(address, -generation * PORTS_PER_GENERATION);
  }

  void start(Actor actor, Consumer<Throwable> onRefusal) {
    node.start(
        new Actor() {
          @Override
          public void receive(Address from, Message message) {
            try {
              actor.receive(plain(from), message);
            } catch (UncheckedIOException e) {
              onRefusal.accept(Objects.requireNonNull(e.getCause()));
            }
          }

          @Override
          public void disconnected(Address peer) {
            actor.disconnected(plain(peer));
          }

          @Override
          public long endTurn() {
            return actor.endTurn();
          }
        });
  }

  @Override
  public void send(Address to, Message message) {
    node.send(shifted(to, generation * PORTS_PER_GENERATION), message);
  }

  @Override
  public Address self() {
    return plain(node.self());
  }

  @Override
  public Clock clock() {
    return node.clock();
  }

  @Override
  public RandomGenerator random() {
    return node.random();
  }

  @Override
  public void execute(Runnable task) {
    node.execute(task);
  }
}
