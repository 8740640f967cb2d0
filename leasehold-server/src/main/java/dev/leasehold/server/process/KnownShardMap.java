package dev.leasehold.server.process;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.reshape.MapMemory;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest map of the shards that this server has heard of. Servers trade it like their {@link
 * CommitMarks}.
 */
final class KnownShardMap implements MapMemory {
  private final MemoryDisk disk;
  private final BooleanSupplier informed;
  private final Runnable onNews;
  private volatile @Nullable RangeMap newest;
  private volatile boolean lossAccepted;
  private @Nullable RangeMap saved;

  KnownShardMap(MemoryDisk disk, BooleanSupplier informed, Runnable onNews) throws IOException {
    this.disk = disk;
    this.informed = informed;
    this.onNews = onNews;
    saved = disk.readShardMap();
    newest = saved;
  }

  /** Writes the map if there is news. One thread calls this. */
  void save() throws IOException {
    RangeMap map = newest;
    if (map != null && !map.equals(saved)) {
      disk.writeShardMap(map);
      saved = map;
    }
  }

  /** Notes that an operator has given this server trust-disk since it started. */
  void acceptLoss() {
    lossAccepted = true;
  }

  @Override
  public @Nullable RangeMap newest() {
    return newest;
  }

  @Override
  public synchronized void saw(RangeMap map) {
    if (map.version() > (newest == null ? 0 : newest.version())) {
      newest = map;
      onNews.run();
    }
  }

  @Override
  public boolean isInformed() {
    return informed.getAsBoolean();
  }

  @Override
  public boolean mayDiscard() {
    return lossAccepted;
  }
}
