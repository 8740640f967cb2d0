package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The anchor of a store that is opened outside any cluster. It knows only that store's calls. */
final class LocalAnchor implements AnchorKeeper {
  private final Duration retention;
  private Anchor anchor = Anchor.NONE;
  private CompletableFuture<Boolean> waitAfterMove = CompletableFuture.completedFuture(true);

  LocalAnchor(Duration retention) {
    this.retention = retention;
  }

  @Override
  public synchronized View view() {
    return new View(anchor, Admission.ANY_COORDINATOR, new Stamp(0, 0), retention.toMillis());
  }

  @Override
  public synchronized Anchor move(View expected, Anchor next) {
    if (anchor.equals(expected.anchor())) {
      anchor = next;
      waitAfterMove =
          new CompletableFuture<Boolean>()
              .completeOnTimeout(true, Anchor.WAIT_AFTER_MOVE_NANOS, TimeUnit.NANOSECONDS);
    }
    return anchor;
  }

  @Override
  public synchronized CompletableFuture<Boolean> record(Anchor.Report report, Stamp before) {
    return waitAfterMove.thenApply(over -> record(report));
  }

  private synchronized boolean record(Anchor.Report report) {
    anchor = anchor.with(report);
    return anchor.accepts(report);
  }
}
