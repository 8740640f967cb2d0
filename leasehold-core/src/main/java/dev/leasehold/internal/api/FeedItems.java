package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.Feed;
import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.Topic;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.history.ChangeBody;
import dev.leasehold.internal.history.EventBody;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.schema.Legend;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns a feed's entries into what users see. An item holds bytes until it is asked, so that one
 * which this build cannot decode spoils no batch.
 */
@FunctionalInterface
interface FeedItems<T> {
  /** Passes on each item of an entry, with about how many bytes it holds. */
  void read(FeedQuery.Entry entry, ObjIntConsumer<T> action);

  static <V> FeedItems<Feed.Change<V>> changes(TableCalls<V> calls) {
    return (entry, action) ->
        ChangeBody.read(
            entry,
            change ->
                action.accept(new ChangeItem<>(calls, entry.key(), change), change.after().size()));
  }

  static <E> FeedItems<Feed.Event<E>> events(Gate gate, OpenSchemas schemas, Topic<E> topic) {
    return (entry, action) ->
        EventBody.read(
            entry,
            event ->
                action.accept(
                    new EventItem<>(gate, schemas, topic, entry.key(), event),
                    event.bytes().length));
  }

  /** Where and when an item was written. */
  abstract class Origin<V> implements Feed.Item<V> {
    final Key source;
    private final History.Id order;
    private final long timeMillis;
    private final @Nullable RequestId request;

    Origin(Key source, History.Id order, long timeMillis, @Nullable RequestId request) {
      this.source = source;
      this.order = order;
      this.timeMillis = timeMillis;
      this.request = request;
    }

    /** The time tells it from an item whose version a shard has lost and given out again. */
    @Override
    public String id() {
      return source + "@" + order + "-" + timeMillis;
    }

    @Override
    public String table() {
      return source.table();
    }

    @Override
    public String key() {
      return source.name();
    }

    @Override
    public History.Id order() {
      return order;
    }

    @Override
    public Instant time() {
      return Instant.ofEpochMilli(timeMillis);
    }

    @Override
    public Optional<RequestId> request() {
      return Optional.ofNullable(request).map(id -> RecordedIds.shown(id, source));
    }

    @Override
    public String toString() {
      return id();
    }
  }

  /** One event. */
  final class EventItem<E> extends Origin<E> implements Feed.Event<E> {
    private final Topic<E> topic;
    private final byte[] bytes;
    private final PastSource past;

    EventItem(Gate gate, OpenSchemas schemas, Topic<E> topic, Key key, EventBody.Event event) {
      super(key, event.id(), event.timeMillis(), event.request());
      this.topic = topic;
      bytes = event.bytes();
      past = new PastSource(gate, schemas, Source.NO_TABLE, () -> "the event " + id());
    }

    @Override
    public E value() {
      try {
        // A consumer may take JSON events as texts or bytes.
        Value stored = Value.of(topic.codec() instanceof JsonCodec ? bytes : bytes());
        return Objects.requireNonNull(past.read(topic.codec(), stored));
      } catch (CodecException e) {
        throw new CodecException(
            "The event %s of '%s' cannot be read. %s".formatted(id(), topic.name(), e.getMessage()),
            e);
      }
    }

    @Override
    public byte[] bytes() {
      return Objects.requireNonNull(Legend.strip(Value.of(bytes)).bytes()).clone();
    }
  }

  /** One change. */
  final class ChangeItem<V> extends Origin<V> implements Feed.Change<V> {
    private final TableCalls<V> calls;
    private final ChangeBody.Change change;
    private final Source past;

    ChangeItem(TableCalls<V> calls, Key key, ChangeBody.Change change) {
      super(key, change.id(), change.timeMillis(), change.request());
      this.calls = calls;
      this.change = change;
      past = calls.pastOf(key);
    }

    @Override
    public @Nullable V value() {
      return calls.decode(source, change.after(), past);
    }

    @Override
    public byte @Nullable [] bytes() {
      return after().bytes();
    }

    @Override
    public History.Kind kind() {
      return change.kind();
    }

    @Override
    public String procedure() {
      return change.procedure();
    }

    @Override
    public List<History.Partner> partners() {
      return List.copyOf(change.partners());
    }

    @Override
    public Optional<History.State<V>> before() {
      return Optional.ofNullable(change.before())
          .map(value -> PastState.before(calls, source, value, order(), past));
    }

    @Override
    public History.State<V> after() {
      return PastState.after(calls, source, change.after(), order(), past);
    }
  }
}
