package dev.leasehold.internal.owner;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Call;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes that share one commit: all that ran on one owned key while its last commit was out, with
 * the keys that they borrowed. A batch never holds two owned keys, so batches never wait for each
 * other.
 */
final class Batch {
  private static final int MAX_JOBS = 2048;
  private static final int MAX_BYTES = 4 << 20;

  /** A job, and what it is told once the commit is durable. */
  record Waiter(Job job, Result result) {}

  final List<Waiter> waiters = new ArrayList<>(2);
  final List<Borrowed> loans = new ArrayList<>(0);

  /** What it holds besides the owned key's value. */
  long bytes;

  @Nullable Call call;
  long sentNanos;

  void await(Job job, Result result) {
    job.ran = true;
    waiters.add(new Waiter(job, result));
  }

  boolean full() {
    return waiters.size() >= MAX_JOBS || bytes >= MAX_BYTES;
  }

  /**
   * Gives up on the commit. If it was sent it may still land, so every key in it must be claimed
   * anew; the callers then try again, and the receipts tell whether they have run.
   */
  void abandon(Context context, Jobs jobs, @Nullable Member nextOwner) {
    boolean inDoubt = call != null;
    if (call != null) {
      call.cancel();
    }
    for (Borrowed borrowed : loans) {
      borrowed.end(context, inDoubt, null);
    }
    for (Waiter waiter : waiters) {
      jobs.answer(waiter.job, new Result.Redirect(nextOwner, false, inDoubt));
    }
  }
}
