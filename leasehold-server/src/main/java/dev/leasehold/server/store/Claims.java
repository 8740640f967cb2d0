package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The claims that wait for room in a leader's log. A mass takeover goes in a share at a time, so
 * that the other keys' commits pass it.
 */
final class Claims {
  private static final int MOST_IN_LOG = 2048;
  private static final int MOST_WAITING = 50_000;

  /**
   * A claim is turned away after this, and sent again if it is still wanted. Were the queue longer
   * than callers wait, the shard would do nothing but answer claims that have been given up.
   */
  private static final long LONGEST_WAIT_NANOS = 2 * Timing.SECOND_NANOS;

  private record Waiting(Caller caller, ClaimKey claim, long sinceNanos) {}

  /** By caller, since one that is passed by its own commits takes its claim for lost. */
  private final Map<Caller, Waiting> waiting = new LinkedHashMap<>();

  private int inLog;

  /** Returns whether there was room. */
  boolean add(Caller caller, ClaimKey claim, long nowNanos) {
    if (waiting.size() >= MOST_WAITING) {
      return false;
    }
    waiting.putIfAbsent(caller, new Waiting(caller, claim, nowNanos));
    return true;
  }

  /** Passes on the claims for which there is room. {@link #applied} must follow each proposal. */
  void release(long nowNanos, BiConsumer<Caller, ClaimKey> propose, Consumer<Caller> turnAway) {
    for (Iterator<Waiting> all = waiting.values().iterator();
        inLog < MOST_IN_LOG && all.hasNext(); ) {
      Waiting oldest = all.next();
      all.remove();
      if (nowNanos - oldest.sinceNanos < LONGEST_WAIT_NANOS) {
        inLog++;
        propose.accept(oldest.caller, oldest.claim);
      } else {
        turnAway.accept(oldest.caller);
      }
    }
  }

  void applied() {
    inLog--;
  }
}
