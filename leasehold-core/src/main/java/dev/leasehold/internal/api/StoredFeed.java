package dev.leasehold.internal.api;

import dev.leasehold.Feed;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Topic;
import dev.leasehold.internal.call.Change;
import dev.leasehold.internal.feed.ConsumerState;
import dev.leasehold.internal.feed.FeedScan;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The {@link Feed} of a table's changes, or of a topic's events. */
public final class StoredFeed<T> implements Feed<T> {
  final String name;
  final FeedItems<T> items;

  private final Gate gate;
  private final String subject;
  private final Retention retention;

  private StoredFeed(Gate gate, String name, String subject, FeedItems<T> items) {
    this.gate = gate;
    this.name = name;
    this.subject = subject;
    this.items = items;
    retention = new Retention(gate, name, subject);
  }

  static <V> StoredFeed<Change<V>> changesOf(Gate gate, TableCalls<V> calls) {
    String table = calls.table.name;
    return new StoredFeed<>(
        gate, Feeds.changesOf(table), "the changes of '" + table + "'", FeedItems.changes(calls));
  }

  static <E> StoredFeed<Event<E>> eventsOf(Gate gate, OpenSchemas schemas, Topic<E> topic) {
    return new StoredFeed<>(
        gate,
        Feeds.eventsOf(topic.name()),
        "the events of '" + topic.name() + "'",
        FeedItems.events(gate, schemas, topic));
  }

  @Override
  public void keepFor(Duration time) {
    retention.keepFor(time);
  }

  @Override
  public void shortenTo(Duration time) {
    retention.shortenTo(time);
  }

  @Override
  public void discard() {
    if (Feeds.tableOf(name) == null) {
      throw new UnsupportedOperationException(
          "Events cannot be turned off. To drop old ones, call shortenTo");
    }
    retention.discard();
  }

  @Override
  public Optional<Duration> keptFor() {
    return retention.keptFor();
  }

  @Override
  public Subscription consume(String consumer, Handler<T> handler) {
    var unused = ConsumerState.keyOf(consumer, name);
    Objects.requireNonNull(handler, "handler");
    if (isKnownToBeOff()) {
      throw FeedScan.off(name);
    }
    return gate.entrance.subscriptions().open(this, consumer, handler, gate.timeoutNanos);
  }

  /** A service must be able to start while a shard is down. Its subscription finds out later. */
  boolean isKnownToBeOff() {
    try {
      return !read(new FeedQuery(name, 0, 1, null, 0)).setting().isOn();
    } catch (NotAppliedException e) {
      return false;
    }
  }

  @Override
  public void forget(String consumer) {
    TableCalls<byte[]> consumers = gate.entrance.subscriptions().consumers().through(gate);
    gate.await(consumers.delete(ConsumerState.keyOf(consumer, name), null));
  }

  @Override
  public void forEach(Consumer<? super T> action) {
    // A question for no entries waits for the commits that are still being finished.
    scan().skip();
    read(scan(), action);
  }

  /** Returns a reading that starts at the oldest item, for {@link #read(FeedScan, Consumer)}. */
  public FeedScan scan() {
    return new FeedScan(name, this::read, gate.clock, StoredFeed::sleep);
  }

  private static void sleep(long nanos) {
    try {
      TimeUnit.NANOSECONDS.sleep(nanos);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new NotAppliedException("The calling thread was interrupted");
    }
  }

  /** Goes on with a reading, up to the end. */
  public void read(FeedScan scan, Consumer<? super T> action) {
    scan.read(
        entries ->
            entries.forEach(entry -> items.read(entry, (item, bytes) -> action.accept(item))));
  }

  private FeedQuery.Page read(FeedQuery query) {
    return retention.ask(retention.whole(), (store, reply) -> store.readFeed(query, reply));
  }

  @Override
  public String toString() {
    return subject;
  }
}
