package dev.leasehold.internal.api;

import dev.leasehold.Mirror;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.callback.CallbackPool;
import dev.leasehold.internal.feed.FeedScan;
import dev.leasehold.internal.mirror.Follower;
import dev.leasehold.internal.mirror.GivenKeys;
import dev.leasehold.internal.mirror.Sink;
import dev.leasehold.internal.mirror.StoreCalls;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Joins a {@link Follower} to its member. */
final class TableMirror implements Mirror {
  final Follower follower;
  private final Gate gate;
  private final String table;

  /** Starts one. A service must be able to start while a shard is down, so that is no failure. */
  TableMirror(Gate gate, TableCalls<?> calls, Sink sink) {
    calls.table.requireAdmitted();
    this.gate = gate;
    this.table = calls.table.name;
    StoreCalls store = new MirrorCalls(gate);
    if (StoredFeed.changesOf(gate, calls).isKnownToBeOff()) {
      throw FeedScan.off(Feeds.changesOf(table));
    }
    follower = new Follower(table, store, gate.clock, sink);
    follower.start();
  }

  /** Returns the sink that decodes for a user's handler. */
  static <V> Sink sinkOf(TableCalls<V> calls, Handler<V> handler) {
    return new GivenKeys(
        new Sink() {
          @Override
          public void loading() throws Exception {
            handler.loading();
          }

          @Override
          public void take(List<State> states) throws Exception {
            handler.handle(
                states.stream().<Update<V>>map(state -> new Decoded<>(calls, state)).toList());
          }

          @Override
          public void loaded() throws Exception {
            handler.loaded();
          }
        });
  }

  private record Decoded<V>(TableCalls<V> calls, Sink.State state) implements Update<V> {
    @Override
    public String key() {
      return state.name();
    }

    @Override
    public long version() {
      return state.version();
    }

    @Override
    public @Nullable V value() {
      Key key = new Key(calls.table.name, key());
      return calls.decode(key, Value.of(state.stored()), calls.pastOf(key));
    }

    @Override
    public byte @Nullable [] bytes() {
      byte[] bare = Value.of(state.stored()).bare().bytes();
      return bare == null ? null : bare.clone();
    }

    @Override
    public String toString() {
      return key() + "@" + version();
    }
  }

  @Override
  public boolean isReady() {
    return follower.isReady();
  }

  @Override
  public Duration lag() {
    return follower.lag();
  }

  /** The caller's callbacks must not run on the follower's thread, which they would hold up. */
  @Override
  public CompletableFuture<Void> catchUp() {
    return NoWaitFuture.guard(
        follower
            .catchUp(gate.timeoutNanos)
            .handleAsync(
                (done, failure) -> {
                  if (failure != null) {
                    throw new NotAppliedException(
                        "The mirror of '%s' %s"
                            .formatted(
                                table,
                                follower.isOpen() ? "has not caught up in time" : "is closed"));
                  }
                  return null;
                },
                CallbackPool.forCall(gate.settings.callbacks())));
  }

  @Override
  public void close() {
    follower.close(gate.timeoutNanos);
  }
}
