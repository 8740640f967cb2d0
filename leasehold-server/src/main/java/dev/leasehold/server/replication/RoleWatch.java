package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.Timing;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices, on the Raft thread, that the role's thread is stuck. It counts checks and not time, so a
 * pause of the whole process is not taken for that. Nor is a long replay of the log, behind which a
 * check waits.
 */
final class RoleWatch {
  private static final Logger LOG = LoggerFactory.getLogger(RoleWatch.class);
  private static final long CHECK_NANOS = 500 * Timing.MILLISECOND_NANOS;
  private static final int STUCK_AFTER_CHECKS = 8;

  private final String name;
  private final Executor roleThread;
  private final AtomicInteger unansweredChecks = new AtomicInteger();
  private final LongSupplier entriesApplied;
  private long seenEntries;
  private long checkNanos;

  RoleWatch(String name, Executor roleThread, LongSupplier entriesApplied) {
    this.entriesApplied = entriesApplied;
    this.name = name;
    this.roleThread = roleThread;
  }

  /** Raft's heartbeats and elections bring enough turns, so this asks for none. */
  void turn(long nowNanos) {
    if (nowNanos < checkNanos) {
      return;
    }
    checkNanos = nowNanos + CHECK_NANOS;
    long entries = entriesApplied.getAsLong();
    if (entries != seenEntries) {
      seenEntries = entries;
      unansweredChecks.set(0);
    }
    int unanswered = unansweredChecks.incrementAndGet();
    if (unanswered == 1) {
      roleThread.execute(() -> unansweredChecks.set(0));
    } else if (unanswered == STUCK_AFTER_CHECKS) {
      LOG.warn("The thread of {} is stuck, so it leaves the leading to the others", name);
    }
  }

  boolean isStuck() {
    return unansweredChecks.get() >= STUCK_AFTER_CHECKS;
  }
}
