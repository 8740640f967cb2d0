package dev.leasehold.lab.peers;

import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import dev.leasehold.NotAppliedException;
import dev.leasehold.lab.load.Value;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A Hazelcast member inside the game's process, with entry processors and no near cache. */
final class HazelcastPeer extends Peer {
  static final String MAP = "items";

  /**
   * Hazelcast's own back pressure blocks the caller, which an open loop must not allow. The cap is
   * for each stripe of keys, since a key's calls wait for each other's commits.
   */
  private static final int MAX_IN_FLIGHT = 64;

  private static final int STRIPES = 251;

  private final HazelcastInstance member;
  private final WriteThrough store;
  private final IMap<Integer, byte[]> map;
  private final AtomicIntegerArray inFlight = new AtomicIntegerArray(STRIPES);

  HazelcastPeer(HazelcastInstance member, WriteThrough store) {
    this.member = member;
    this.store = store;
    this.map = member.getMap(MAP);
  }

  @Override
  public CompletableFuture<Void> load(int key, Value value) {
    return call(key, () -> map.setAsync(key, EntryUpdate.entry(value)));
  }

  @Override
  public CompletableFuture<@Nullable Value> read(int key) {
    return call(key, () -> map.getAsync(key))
        .<@Nullable Value>thenApply(entry -> entry == null ? null : EntryUpdate.value(entry));
  }

  @Override
  CompletableFuture<byte[]> update(Update update) {
    return call(update.key(), () -> map.submitToKey(update.key(), new EntryUpdate(update)));
  }

  @Override
  CompletableFuture<byte[]> finish(Update update) {
    return insist(update.key(), () -> map.submitToKey(update.key(), new EntryUpdate(update)));
  }

  private <T> CompletableFuture<T> call(int key, Supplier<CompletionStage<T>> call) {
    return inFlight.get(key % STRIPES) < MAX_IN_FLIGHT
        ? insist(key, call)
        : CompletableFuture.failedFuture(new NotAppliedException("Too many calls are in flight"));
  }

  private <T> CompletableFuture<T> insist(int key, Supplier<CompletionStage<T>> call) {
    inFlight.incrementAndGet(key % STRIPES);
    // Without an executor, Hazelcast would hand every callback to a pool.
    return call.get()
        .whenCompleteAsync(
            (result, failure) -> inFlight.decrementAndGet(key % STRIPES), Runnable::run)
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
