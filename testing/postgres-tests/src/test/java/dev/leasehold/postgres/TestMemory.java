package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper;
import dev.leasehold.store.ClusterMemory;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** A link to a coordinator, which a test can cut, lead elsewhere or act just ahead of. */
final class TestMemory implements ClusterMemory, AnchorKeeper {
  /** Runs once, when the anchor is next about to be moved. */
  final AtomicReference<Runnable> beforeMove = new AtomicReference<>(() -> {});

  /** Runs once, when the anchor is next about to be read. */
  final AtomicReference<Runnable> beforeView = new AtomicReference<>(() -> {});

  final AtomicInteger unanswered = new AtomicInteger();
  volatile boolean isAway;
  volatile boolean hasOwnedKeys;
  private volatile State state;

  private record State(Coordinator self, LocalAnchor anchor, AtomicReference<byte[]> mark) {}

  TestMemory() {
    this(1, 1);
  }

  TestMemory(int generation, long history) {
    state =
        new State(
            new Coordinator(generation, history),
            new LocalAnchor(TestServer.RETENTION),
            new AtomicReference<>(new byte[0]));
  }

  /** Returns another process's link to the same coordinator. */
  TestMemory link() {
    TestMemory link = new TestMemory();
    link.leadTo(this);
    return link;
  }

  void leadTo(TestMemory other) {
    state = other.state;
  }

  Store.Provider of(Store.Provider store) {
    return (cluster, retention, engine) -> store.open(cluster, retention, engine, this);
  }

  @Override
  public View view() {
    beforeView.getAndSet(() -> {}).run();
    State reached = reach();
    View view = reached.anchor.view();
    return new View(view.anchor(), reached.self, view.stamp(), view.retentionMillis());
  }

  @Override
  public Anchor move(View expected, Anchor next) {
    beforeMove.getAndSet(() -> {}).run();
    return reach().anchor.move(expected, next);
  }

  @Override
  public CompletableFuture<Boolean> record(Anchor.Report report, Stamp before) {
    return reach().anchor.record(report, before);
  }

  @Override
  public byte[] mark() {
    return reach().mark.get();
  }

  @Override
  public boolean replaceMark(byte[] expected, byte[] next) {
    return Arrays.equals(
        next, reach().mark.updateAndGet(mark -> Arrays.equals(mark, expected) ? next : mark));
  }

  @Override
  public boolean hasOwnedKeys() {
    return hasOwnedKeys;
  }

  private State reach() {
    if (isAway) {
      unanswered.incrementAndGet();
      throw new UncheckedIOException(new IOException("The coordinator is out of reach"));
    }
    return state;
  }
}
