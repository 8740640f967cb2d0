package dev.leasehold.postgres;

import dev.leasehold.store.ClusterMemory;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.IntConsumer;

/** A coordinator's memory, which a test can take away or act just ahead of. */
final class TestMemory implements ClusterMemory {
  /** Runs once, when the mark is next about to be replaced. */
  final AtomicReference<Runnable> beforeReplace = new AtomicReference<>(() -> {});

  volatile boolean isAway;
  private byte[] mark = {};

  Store.Provider of(PostgresStore store) {
    return (cluster, retention, engine) -> store.open(cluster, retention, engine, this);
  }

  @Override
  public synchronized byte[] mark() {
    if (isAway) {
      throw new UncheckedIOException(new IOException("The coordinator is away"));
    }
    return mark;
  }

  @Override
  public boolean replaceMark(byte[] expected, byte[] next) {
    beforeReplace.getAndSet(() -> {}).run();
    synchronized (this) {
      boolean replaces = Arrays.equals(mark(), expected);
      mark = replaces ? next : mark;
      return replaces;
    }
  }

  @Override
  public boolean hasOwnedKeys() {
    return false;
  }

  /** One process's link to this memory, which can be cut alone. */
  final class View implements ClusterMemory {
    final AtomicInteger failures = new AtomicInteger();
    private final AtomicInteger looks = new AtomicInteger();

    volatile boolean isAway;
    volatile IntConsumer afterLook = count -> {};

    Store.Provider of(PostgresStore store) {
      return (cluster, retention, engine) -> store.open(cluster, retention, engine, this);
    }

    @Override
    public byte[] mark() {
      byte[] seen = reach().mark();
      afterLook.accept(looks.incrementAndGet());
      return seen;
    }

    @Override
    public boolean replaceMark(byte[] expected, byte[] next) {
      return reach().replaceMark(expected, next);
    }

    @Override
    public boolean hasOwnedKeys() {
      return false;
    }

    private TestMemory reach() {
      if (isAway) {
        failures.incrementAndGet();
        throw new UncheckedIOException(new IOException("The coordinator is out of reach"));
      }
      return TestMemory.this;
    }
  }
}
