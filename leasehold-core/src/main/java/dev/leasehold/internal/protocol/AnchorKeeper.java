package dev.leasehold.internal.protocol;

import dev.leasehold.internal.wire.Fixed;
import java.util.concurrent.CompletableFuture;

/**
 * Whoever keeps a cluster's {@link Anchor}. Any thread but an actor's may call it. A method that
 * blocks throws {@link java.io.UncheckedIOException} after two seconds without an answer.
 */
public interface AnchorKeeper {
  /**
   * Tells one coordinator from another of the same cluster.
   *
   * @param history differs between any two beginnings from empty folders
   */
  record Coordinator(int generation, long history) {}

  /** A moment on the clock of one term's leader. It means nothing to anybody else. */
  @Fixed
  record Stamp(long term, long nanos) {}

  /** The anchor, and who gave it when, with the time for which receipts are to be kept. */
  record View(Anchor anchor, Coordinator coordinator, Stamp stamp, long retentionMillis) {}

  /** Returns an anchor that has every call which was recorded before now. */
  View view();

  /**
   * Moves the anchor, if it is still as expected in every call, and returns what it is afterwards.
   * A move to restored data leaves it as it is until every member's lease has ended.
   */
  Anchor move(View expected, Anchor next);

  /**
   * Records a call, and completes with whether its answer may be passed on. It goes on asking until
   * it is cancelled.
   *
   * @param before a stamp that the process had before it made the call
   */
  CompletableFuture<Boolean> record(Anchor.Report report, Stamp before);
}
