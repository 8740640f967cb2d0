package dev.leasehold.lab.peers;

import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import dev.leasehold.NotAppliedException;
import dev.leasehold.lab.load.Value;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A Hazelcast member inside the game's process, with entry processors and no near cache. */
final class HazelcastPeer extends Peer {
  static final String MAP = "items";

  /** Hazelcast's own back pressure blocks the caller, which an open loop must not allow. */
  private static final int MAX_IN_FLIGHT = 8192;

  private final HazelcastInstance member;
  private final WriteThrough store;
  private final IMap<Integer, byte[]> map;
  private final AtomicInteger inFlight = new AtomicInteger();

  HazelcastPeer(HazelcastInstance member, WriteThrough store) {
    this.member = member;
    this.store = store;
    this.map = member.getMap(MAP);
  }

  @Override
  public CompletableFuture<Void> load(int key, Value value) {
    return call(() -> map.setAsync(key, EntryUpdate.entry(value)));
  }

  @Override
  public CompletableFuture<@Nullable Value> read(int key) {
    return call(() -> map.getAsync(key))
        .<@Nullable Value>thenApply(entry -> entry == null ? null : EntryUpdate.value(entry));
  }

  @Override
  CompletableFuture<byte[]> update(Update update) {
    return call(() -> map.submitToKey(update.key(), new EntryUpdate(update)));
  }

  @Override
  CompletableFuture<byte[]> finish(Update update) {
    return insist(() -> map.submitToKey(update.key(), new EntryUpdate(update)));
  }

  private <T> CompletableFuture<T> call(Supplier<CompletionStage<T>> call) {
    return inFlight.get() < MAX_IN_FLIGHT
        ? insist(call)
        : CompletableFuture.failedFuture(new NotAppliedException("Too many calls are in flight"));
  }

  private <T> CompletableFuture<T> insist(Supplier<CompletionStage<T>> call) {
    inFlight.incrementAndGet();
    // Without an executor, Hazelcast would hand every callback to a pool.
    return call.get()
        .whenCompleteAsync((result, failure) -> inFlight.decrementAndGet(), Runnable::run)
        .toCompletableFuture();
  }

  @Override
  boolean together(int key, int otherKey) {
    return false;
  }

  @Override
  public void close() {
    member.getLifecycleService().terminate();
    store.close();
  }
}
