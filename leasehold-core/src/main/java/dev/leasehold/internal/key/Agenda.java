package dev.leasehold.internal.key;

import dev.leasehold.RequestId;
import dev.leasehold.internal.key.Transition.Phase;
import dev.leasehold.internal.member.ByteBudget;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.member.Quota;
import dev.leasehold.internal.member.TimerWheel;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.receipt.RestedNames;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The keys that have something under way: which need a look in this turn, and which later. */
public final class Agenda {
  private static final int SHORT_LEDGER_BYTES = 512;

  public final RestedNames restedNames = new RestedNames();
  final Observer observer;
  private final Context context;
  private final OwnedKeys keys;
  private final Queue<KeyState> due = new ArrayDeque<>();
  private ObjLongConsumer<KeyState> onTimeout = (state, nowNanos) -> {};
  private Consumer<KeyState> onRest = state -> {};
  private int size;

  /** The keys with work under way. One that only has read copies has none, however long. */
  private final Quota working;

  public Agenda(Context context, OwnedKeys keys) {
    this.context = context;
    this.keys = keys;
    observer = context.settings.observer();
    working = new Quota(context.shards, 2L * context.settings.maxInFlight());
  }

  /** Sets what looks at a key when a time that {@link #lookBy} was given has come. */
  public void onTimeout(ObjLongConsumer<KeyState> action) {
    onTimeout = action;
  }

  /** Sets what hears of each key that becomes idle. */
  public void onRest(Consumer<KeyState> action) {
    onRest = action;
  }

  /** Returns an entry's state, which will get a look in this turn. */
  public KeyState open(Key key, OwnedTable table, Entry entry) {
    KeyState state = entry.state;
    if (state == null) {
      state = begin(key, table, entry, null);
    }
    wake(state);
    return state;
  }

  /**
   * Drops a served key's receipt. An idle key stays idle, since that needs no commit, unless it has
   * many: their ends come together, and each would decode them all.
   */
  public void settle(Key key, Entry entry, RequestId id) {
    if (entry.state != null) {
      entry.state.draft().ledger.settle(id);
    } else if (Objects.requireNonNull(entry.ledger).length > SHORT_LEDGER_BYTES) {
      open(key, keys.table(key.table()), entry).draft().ledger.settle(id);
    } else {
      Value value = entry.committed();
      Ledger ledger = Ledger.decode(Objects.requireNonNull(entry.ledger), value);
      ledger.settle(id);
      keys.setLedger(entry, ledger.encode(value));
    }
  }

  KeyState begin(Key key, OwnedTable table, Entry entry, @Nullable Taking taking) {
    KeyState state = new KeyState(this, key, table, entry, taking);
    entry.state = state;
    size++;
    countWork(state, 1);
    return state;
  }

  int shardOf(Key key) {
    return context.shards.of(key);
  }

  void countWork(KeyState state, int change) {
    working.add(state.shard, change);
  }

  /** Whether so many keys have work under way that this one must not be taken now. */
  public boolean isCrowded(Key key) {
    return working.isFull(shardOf(key));
  }

  /** Gives a key a look in this turn. */
  public void wake(KeyState state) {
    if (!state.scheduled) {
      state.scheduled = true;
      due.add(state);
    }
  }

  /** Does so if a job that has just let go of it was all that kept it from resting. */
  void wakeIfUnused(KeyState state) {
    if (state.queue.outside == 0 && state.isClean()) {
      wake(state);
    }
  }

  /** Gives a key a look once a budget has room. */
  public void wakeWithin(KeyState state, ByteBudget budget, Consumer<KeyState> look) {
    if (state.leaveLine != null || !state.isCurrent()) {
      return;
    }
    state.leaveLine =
        budget.await(
            context.lines,
            () -> {
              state.leaveLine = null;
              look.accept(state);
            });
  }

  /** Gives a key a look by this time, if it is still under way. */
  public void lookBy(KeyState state, long nanos) {
    if (state.isCurrent()) {
      context.timers.setBy(state, nanos);
    }
  }

  /** Gives a key that has already waited long another look, with all others that wait. */
  public void lookAgainAfter(KeyState state, long nanos) {
    lookBy(state, TimerWheel.looselyAfter(nanos));
  }

  void timeOut(KeyState state, long nowNanos) {
    onTimeout.accept(state, nowNanos);
  }

  public boolean hasDue() {
    return !due.isEmpty();
  }

  /** Returns the next served key that is due, if there is any. */
  public @Nullable KeyState next() {
    for (KeyState state = due.poll(); state != null; state = due.poll()) {
      state.scheduled = false;
      if (state.phase() == Phase.SERVING) {
        return state;
      }
    }
    return null;
  }

  /** Folds what is worth keeping of an idle key's state back into its entry. */
  public void rest(KeyState state) {
    state.rest();
    if (state.hasDraft()) {
      if (state.entry.traffic != null && state.entry.traffic.hasBusyCompany()) {
        restedNames.add(state.key, state.draft().ledger);
      }
      keys.setLedger(state.entry, state.draft().ledger.encode(state.entry.committed()));
    }
    end(state);
    state.table.entries.rested(state.key.name(), state.entry);
    onRest.accept(state);
  }

  void drop(KeyState state) {
    state.drop();
    end(state);
  }

  private void end(KeyState state) {
    state.entry.state = null;
    context.timers.cancel(state);
    size--;
    if (state.sharing() == null) {
      countWork(state, -1);
    }
    // A dead shard's line does not move, and would keep every key that had ever joined it.
    if (state.leaveLine != null) {
      state.leaveLine.run();
    }
  }

  /** Returns how many keys have something under way. */
  public int size() {
    return size;
  }
}
