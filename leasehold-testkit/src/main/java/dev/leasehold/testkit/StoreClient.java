package dev.leasehold.testkit;

import dev.leasehold.RequestId;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import dev.leasehold.store.TimerQuery;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Blocking calls to a {@link Store}, as one member would make them.
 *
 * @param engine runs tasks on the one thread that may call the store, and that gets its replies
 */
public record StoreClient(Store store, Executor engine) {
  private static final long PATIENCE_SECONDS = 60;

  /** Makes calls in one turn of the engine, and returns their replies in the same order. */
  public <T> List<T> together(List<Function<Consumer<T>, Call>> calls) {
    List<CompletableFuture<T>> replies =
        calls.stream().map(call -> new CompletableFuture<T>()).toList();
    engine.execute(
        () -> {
          for (int i = 0; i < calls.size(); i++) {
            start(calls.get(i), replies.get(i));
          }
          store.flush();
        });
    return replies.stream()
        .map(reply -> reply.orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join())
        .toList();
  }

  private static <T> void start(Function<Consumer<T>, Call> call, CompletableFuture<T> reply) {
    Thread engineThread = Thread.currentThread();
    AtomicBoolean returned = new AtomicBoolean();
    Consumer<T> checked =
        answer -> {
          if (returned.get() && Thread.currentThread().equals(engineThread)) {
            reply.complete(answer);
          } else {
            reply.completeExceptionally(
                new AssertionError("A reply came inside its call, or off the engine's thread"));
          }
        };
    try {
      Objects.requireNonNull(call.apply(checked));
    } catch (UnsupportedOperationException e) {
      reply.completeExceptionally(e);
    }
    returned.set(true);
  }

  public Store.Claim claim(Key key, long epoch) {
    return call(reply -> store.claim(key, epoch, reply));
  }

  public Store.Claim claimFor(long owner, Key key, long epoch) {
    return call(reply -> store.claimFor(owner, key, epoch, reply));
  }

  public boolean commit(Commit commit) {
    return this.<Boolean>call(reply -> store.commit(commit, reply));
  }

  public Store.Reading read(Key key) {
    return call(reply -> store.read(key, reply));
  }

  public Store.Lookup findReceipt(Key key, RequestId id) {
    return call(reply -> store.findReceipt(key, id, reply));
  }

  public Scan.Page scan(Scan scan) {
    return call(reply -> store.scan(scan, reply));
  }

  public HistorySetting setHistory(HistorySetting setting) {
    return call(reply -> store.setHistory(setting, reply));
  }

  public List<HistorySetting> historySettings() {
    return call(store::historySettings);
  }

  public HistoryQuery.Page readHistory(HistoryQuery query) {
    return call(reply -> store.readHistory(query, reply));
  }

  public void eraseArguments(Key erased, long upToLife) {
    this.<Boolean>call(reply -> store.eraseArguments(erased, upToLife, () -> reply.accept(true)));
  }

  public FeedQuery.Page readFeed(FeedQuery query) {
    return call(reply -> store.readFeed(query, reply));
  }

  public void expectTimers() {
    this.<Boolean>call(reply -> store.expectTimers(() -> reply.accept(true)));
  }

  public TimerQuery.Page readTimers(TimerQuery query) {
    return call(reply -> store.readTimers(query, reply));
  }

  /** Calls {@link Store#readIndex}. */
  public IndexQuery.Page readIndex(IndexQuery query) {
    return call(reply -> store.readIndex(query, reply));
  }

  private <T> T call(Function<Consumer<T>, Call> call) {
    return together(List.of(call)).get(0);
  }
}
