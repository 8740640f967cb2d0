package dev.leasehold.internal.owner;

import dev.leasehold.internal.key.Job;
import dev.leasehold.internal.key.Jobs;
import dev.leasehold.internal.key.Stage;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.store.Key;
import dev.leasehold.store.TimerQuery;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps a timer's run out of its key's commit until the other shards that it sends to have
 * answered. A commit that needs a shard which is down holds its key, and so would each retry. See
 * journal/bugs/send-to-down-shard.md.
 */
final class Receivers {
  private final Context context;
  private final Jobs jobs;
  private final Map<Integer, Shard> shards = new HashMap<>();

  Receivers(Context context, Jobs jobs) {
    this.context = context;
    this.jobs = jobs;
  }

  /** Returns whether a job may commit these intents now. If not, it is resumed or it fails. */
  boolean admit(Job job, List<Intent> intents) {
    Shard awaited = null;
    for (Intent intent : intents) {
      if (intent instanceof Intent.SetTimer set
          && context.shards.of(set.key()) != context.shards.of(job.key())) {
        Shard shard = shards.computeIfAbsent(context.shards.of(set.key()), Shard::new);
        shard.askIfDue(set.key());
        if (!shard.wasJustHeard() && (awaited == null || shard.isDown())) {
          awaited = shard;
        }
      }
    }
    if (awaited != null) {
      awaited.await(job);
    }
    return awaited == null;
  }

  /** Its timer is set while a question is out that is not yet overdue. */
  private final class Shard extends Timer {
    private final int number;
    private final List<Job> waiting = new ArrayList<>();
    private long heardNanos = Long.MIN_VALUE;
    private boolean isAsked;

    Shard(int number) {
      this.number = number;
    }

    /** An answer counts for as long as another shard may take to give its own. */
    boolean wasJustHeard() {
      return heardNanos > context.now() - Tuning.STUCK_STORE_NANOS;
    }

    boolean isDown() {
      return isAsked && !isSet();
    }

    void askIfDue(Key key) {
      if (!isAsked && heardNanos <= context.now() - Tuning.SLOW_SERVER_NANOS) {
        isAsked = true;
        context.timers.set(this, context.now() + Tuning.STUCK_STORE_NANOS);
        // Unlike a read of the key, this waits for no transaction's lock.
        TimerQuery none = new TimerQuery.Due(false, key.position(), key.position() + 1, 0, null, 1);
        context.store().readTimers(none, unused -> heard());
      }
    }

    void await(Job job) {
      if (isDown()) {
        fail(job);
      } else {
        waiting.add(job);
        jobs.waitOutside(job, Stage.AWAITS_RECEIVERS);
      }
    }

    private void heard() {
      if (!context.isAbandoned()) {
        isAsked = false;
        heardNanos = context.now();
        context.timers.cancel(this);
        takeWaiting().forEach(jobs::resume);
      }
    }

    @Override
    protected void due(long nowNanos) {
      takeWaiting().forEach(this::fail);
    }

    private List<Job> takeWaiting() {
      List<Job> unanswered = waiting.stream().filter(job -> !job.isAnswered()).toList();
      waiting.clear();
      return unanswered;
    }

    /** It needs no receipt, since the timer's token lets either a run or its postponement land. */
    private void fail(Job job) {
      Effect failure =
          Effect.failed("It sends to shard " + number + ", which is not answering", List.of());
      job.leavesReceipt(false);
      jobs.answer(job, new Result.Done(failure.outcome(), failure.result(), null));
    }
  }
}
