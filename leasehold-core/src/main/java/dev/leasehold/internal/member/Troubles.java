package dev.leasehold.internal.member;

import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.member.Counters.Counter;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.FailureText;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;

/** Tells the operator what goes wrong in the engine, in few enough lines to be read. */
public final class Troubles {
  private static final Logger LOG = Logs.of(Troubles.class);
  private static final int MOST_TOPICS = 100;

  private final Context context;
  private final Timer storeQuiet = Timer.of(unused -> storeIsNotLate());
  private final Map<String, Long> loggedNanos = new HashMap<>();
  private long lateSinceNanos;

  Troubles(Context context) {
    this.context = context;
    context.counters.set(Counter.STORE_STALL_MILLIS, 0);
  }

  /**
   * Hears, again and again, that the store owes an answer that is overdue. Other answers prove
   * nothing, since they may come from another shard, so the stall lasts until these reports stop.
   */
  public void storeIsLate(Key key, long sentNanos, long nowNanos) {
    // A rehearsal's store is late on purpose.
    if (!key.table().equals(TableNames.WARM_UP)) {
      noteStall(key, sentNanos, nowNanos);
    }
  }

  /** Hears the same of all that this member has asked of a shard. */
  void shardIsLost(int shard, long sinceNanos, long nowNanos) {
    noteStall(
        context.shards.areBundled() ? "shard " + shard : "the database", sinceNanos, nowNanos);
  }

  private void noteStall(Object subject, long sentNanos, long nowNanos) {
    lateSinceNanos = isStoreLate() ? lateSinceNanos : sentNanos;
    long millis = (nowNanos - lateSinceNanos) / Timing.MILLISECOND_NANOS;
    context.counters.set(Counter.STORE_STALL_MILLIS, millis);
    context.timers.set(storeQuiet, nowNanos + Tuning.STUCK_STORE_NANOS);
    if (mayLog("", nowNanos)) {
      LOG.warn("The store has left calls unanswered for {} ms, such as one on {}", millis, subject);
    }
  }

  public boolean isStoreLate() {
    return storeQuiet.isSet();
  }

  private void storeIsNotLate() {
    context.counters.set(Counter.STORE_STALL_MILLIS, 0);
    LOG.info("No answer from the store is overdue any more");
  }

  /**
   * Hears that a procedure threw here. It takes text, since an exception's methods are user code.
   */
  public void threw(String procedure, Key key, String trace) {
    if (mayLog(procedure, context.now())) {
      LOG.warn(
          "'{}' failed on {}, and changed nothing: {}",
          procedure,
          key,
          FailureText.headline(trace),
          FailureText.asCause(trace));
    }
  }

  private boolean mayLog(String topic, long nowNanos) {
    loggedNanos.values().removeIf(nanos -> nowNanos - nanos >= Tuning.LOG_GAP_NANOS);
    return loggedNanos.size() < MOST_TOPICS && loggedNanos.putIfAbsent(topic, nowNanos) == null;
  }
}
