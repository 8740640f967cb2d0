package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Frees keys that this member has stopped serving. The directory must know. The store is told too,
 * so that the row stops naming this member, but only a batch at a time and only if it answers: a
 * row that is not told costs its next writer a detour through this member, and nothing else.
 */
final class Releases {
  private static final int BATCH = 256;
  private static final int MOST_WAITING = 100_000;

  private record Release(Key key, long epoch) {}

  private final Context context;
  private final Queue<Release> waiting = new ArrayDeque<>();
  private final List<Call> batch = new ArrayList<>();
  private final Timer timer = Timer.of(this::sendNext);
  private int unanswered;

  Releases(Context context) {
    this.context = context;
  }

  /** Frees a key that no member shows under this epoch any more. */
  void release(Key key, long epoch, boolean claimed) {
    context.incarnation().directory().release(key, epoch);
    if (claimed && context.store().namesOwners() && waiting.size() < MOST_WAITING) {
      waiting.add(new Release(key, epoch));
      if (unanswered == 0) {
        context.timers.setBy(timer, context.now());
      }
    }
  }

  private void sendNext(long nowNanos) {
    batch.forEach(Call::cancel);
    batch.clear();
    while (batch.size() < BATCH && !waiting.isEmpty()) {
      Release next = waiting.remove();
      if (!context.reach.isLate(context.shards.of(next.key), nowNanos)) {
        batch.add(
            context.store().claimFor(Store.Reading.NOBODY, next.key, next.epoch, this::answered));
      }
    }
    unanswered = batch.size();
    if (unanswered > 0) {
      context.timers.set(timer, nowNanos + Tuning.RESEND_NANOS);
    }
  }

  private void answered(Store.Claim unused) {
    if (--unanswered == 0 && !context.isAbandoned()) {
      batch.clear();
      context.timers.set(timer, context.now());
    }
  }
}
