package dev.leasehold.internal.owner;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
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

  @Nullable Commit commit;

  /** The owned key's value after it. */
  Value value = Value.ABSENT;

  long sentNanos;

  /** The batch that was sent while this one was out. */
  @Nullable Batch next;

  /** It was rejected, perhaps only because it came before an earlier one had landed. */
  boolean outOfOrder;

  private @Nullable Call call;

  void await(Job job, Result result) {
    job.ran = true;
    waiters.add(new Waiter(job, result));
  }

  boolean full() {
    return waiters.size() >= MAX_JOBS || bytes >= MAX_BYTES;
  }

  /** Returns the owned key's part of the commit. */
  Commit.Write own() {
    return Objects.requireNonNull(commit).writes().get(0);
  }

  void send(Context context, Consumer<Boolean> reply) {
    sentNanos = context.now();
    call = context.store().commit(Objects.requireNonNull(commit), reply);
  }

  /** Ends the loans and answers the jobs, once the commit has landed. */
  void answer(Context context, Jobs jobs) {
    Objects.requireNonNull(call).cancel();
    for (Borrowed borrowed : loans) {
      Draft draft = borrowed.draft();
      borrowed.end(
          context, false, draft.ledger.row(borrowed.loan().row().version() + 1, draft.value));
    }
    for (Waiter waiter : waiters) {
      jobs.answer(waiter.job, waiter.result);
    }
  }

  /**
   * Gives up on the commit, and on those that follow it. If it was sent it may still land, so every
   * key in it must be claimed anew; the callers then try again, and the receipts tell whether they
   * have run.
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
    if (next != null) {
      next.abandon(context, jobs, nextOwner);
    }
  }
}
