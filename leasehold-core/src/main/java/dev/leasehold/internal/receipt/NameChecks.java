package dev.leasehold.internal.receipt;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Leaves the look-up of a caller's name to its {@linkplain Store#commitIfNew commit}, which saves a
 * round trip. If the name turns out to be used, the commit is rejected and its keys are fenced.
 * They then look names up first for a while, so the request gets its answer, and a caller that
 * keeps reusing names cannot keep a key from committing.
 */
public final class NameChecks {
  private static final long DOUBT_NANOS = 10 * Timing.SECOND_NANOS;

  private final Context context;

  /** When each doubt ends, the earliest first. */
  private final Map<Key, Long> doubted = new LinkedHashMap<>();

  private boolean anyUnchecked;

  public NameChecks(Context context) {
    this.context = context;
  }

  public boolean mayLeaveToCommit(Key key) {
    if (!doubted.isEmpty()) {
      for (Iterator<Long> ends = doubted.values().iterator();
          ends.hasNext() && ends.next() <= context.now(); ) {
        ends.remove();
      }
    }
    return (doubted.isEmpty() || !doubted.containsKey(key)) && context.store().checksNames();
  }

  /** Hears that a ledger is part of the next {@link #commit}. */
  public void sealed(Ledger ledger) {
    anyUnchecked |= ledger.takeUnchecked();
  }

  public Call commit(Commit commit, Consumer<Boolean> reply) {
    if (!anyUnchecked) {
      return context.store().commit(commit, reply);
    }
    anyUnchecked = false;
    return context
        .store()
        .commitIfNew(
            commit,
            landed -> {
              if (!landed) {
                commit.writes().forEach(write -> doubt(write.key()));
              }
              reply.accept(landed);
            });
  }

  private void doubt(Key key) {
    doubted.remove(key);
    doubted.put(key, context.now() + DOUBT_NANOS);
  }
}
