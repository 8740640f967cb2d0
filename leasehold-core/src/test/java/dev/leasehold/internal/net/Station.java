package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** A node whose actor records what happens to it. */
final class Station implements Actor, AutoCloseable {
  record Arrival(Address from, Note note) {}

  final Node node;
  final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
  final BlockingQueue<Address> losses = new LinkedBlockingQueue<>();
  volatile LongSupplier onEndTurn = () -> Long.MAX_VALUE;

  Station(NodeSettings settings) {
    node = Node.bind(settings);
    node.start(this);
  }

  static NodeSettings client() {
    return new NodeSettings("test", Note.READER);
  }

  static NodeSettings server() {
    return client().clusterId("one").listen(new Address("127.0.0.1", 0));
  }

  static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
    T item = queue.poll(60, TimeUnit.SECONDS);
    assertThat(item).as("the next event").isNotNull();
    return item;
  }

  Address address() {
    return node.env().self();
  }

  /** Sends the messages in one turn. */
  void send(Address to, Message... messages) {
    node.env().execute(() -> List.of(messages).forEach(message -> node.env().send(to, message)));
  }

  long nextNumber() throws InterruptedException {
    return next(arrivals).note().number();
  }

  @Override
  public void receive(Address from, Message message) {
    arrivals.add(new Arrival(from, (Note) message));
  }

  @Override
  public void disconnected(Address peer) {
    losses.add(peer);
  }

  @Override
  public long endTurn() {
    return onEndTurn.getAsLong();
  }

  @Override
  public void close() {
    node.close();
  }
}
