package dev.leasehold.server.store;

import dev.leasehold.server.index.Shelf;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Keeps the blocks of indexes among a replica's own records. */
final class IndexShelf implements Shelf {
  private static final int BLOCK_BYTES = 4000;

  /** A storage with little memory for indexes gets small blocks, so that tests have many. */
  private static final int LEAST_BLOCKS_IN_MEMORY = 256;

  long lastRun;

  private final Storage storage;
  private final Executor role;
  private final int blockBytes;

  IndexShelf(Storage storage, Executor role) {
    this.storage = storage;
    this.role = role;
    this.blockBytes = (int) Math.min(BLOCK_BYTES, storage.indexBytes() / LEAST_BLOCKS_IN_MEMORY);
  }

  @Override
  public int blockBytes() {
    return blockBytes;
  }

  @Override
  public long newRun() {
    return ++lastRun;
  }

  @Override
  public void put(Place place, byte[] block) {
    storage.put(IndexLayout.recordKey(place), block);
  }

  @Override
  public byte[] get(Place place) {
    return Objects.requireNonNull(
        storage.get(IndexLayout.recordKey(place)), "The storage has lost a block of an index");
  }

  @Override
  public byte @Nullable [] atHand(Place place) {
    return storage.atHand(IndexLayout.recordKey(place));
  }

  @Override
  public void fetch(List<Place> places, Runnable task) {
    if (places.isEmpty()) {
      role.execute(task);
    } else {
      storage.prefetch(places.stream().map(IndexLayout::recordKey).toList(), role, task);
    }
  }

  @Override
  public void drop(long run) {
    storage.expire(IndexLayout.startOf(run), IndexLayout.startOf(run + 1));
  }
}
