package dev.leasehold.internal.due;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.store.Timer;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The runs that other members have asked of this one. A runner starts a timer nowhere else while it
 * waits, so it is let go once this member has lost the key's shard. The run goes on even so, since
 * no other member may have its command.
 */
final class DelegatedRuns {
  private final Context context;
  private final Set<DueLane.Id> underWay = new HashSet<>();

  DelegatedRuns(Context context) {
    this.context = context;
  }

  /** {@code starter} runs the timer, and then the action that it is given. */
  void start(Timer timer, Consumer<Runnable> starter, Runnable answer) {
    DueLane.Id id = DueLane.idOf(timer);
    int shard = context.shards.of(timer.key());
    if (!underWay.add(id) && context.reach.isLost(shard, context.now())) {
      answer.run();
      return;
    }
    Wait wait = new Wait(shard, answer);
    starter.accept(
        () -> {
          underWay.remove(id);
          wait.end();
        });
  }

  private final class Wait extends dev.leasehold.internal.member.Timer {
    private final int shard;
    private final long startNanos = context.now();
    private @Nullable Runnable answer;

    Wait(int shard, Runnable answer) {
      this.shard = shard;
      this.answer = answer;
      context.timers.set(this, startNanos + context.reach.patienceNanos(shard, startNanos));
    }

    @Override
    protected void due(long nowNanos) {
      context.reach.awaits(shard, startNanos);
      if (context.reach.isLost(shard, nowNanos)) {
        end();
      } else {
        context.timers.set(this, TimerWheel.looselyAfter(nowNanos));
      }
    }

    void end() {
      context.timers.cancel(this);
      if (answer != null) {
        answer.run();
        answer = null;
      }
    }
  }
}
