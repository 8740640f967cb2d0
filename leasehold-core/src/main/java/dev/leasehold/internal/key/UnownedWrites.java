package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Writes a key that nobody owns without taking it, in one synced round. The directory is asked
 * whether the key is vacant, and the store for its row, both at once and with no sync. The member
 * then {@linkplain Ownership stands in} at the epoch that the directory named, and its commit
 * claims that epoch.
 *
 * <p>That is safe however old the two answers are. Nobody shows the key under that epoch or an
 * earlier one any more. A later owner claims a higher epoch before it shows anything, so the commit
 * either lands before that claim or is rejected. Other writers like this one are told apart by the
 * row's version.
 *
 * <p>Such a key may be lent, and the borrower's commit then claims the epoch.
 */
public final class UnownedWrites {
  /** A key that is still busy after so many commits is taken at once. */
  private static final int MOST_COMMITS = 2;

  private static final int REMEMBERED_KEYS = 4096;

  /** The epochs at which keys were lately found vacant, the oldest first. */
  private final Map<Key, Long> vacantEpochs = new LinkedHashMap<>();

  private final Context context;
  private final Ownership ownership;

  UnownedWrites(Context context, Ownership ownership) {
    this.context = context;
    this.ownership = ownership;
  }

  /** Starts to load a key that has no entry, for a write. */
  public void start(Key key, OwnedTable table) {
    // A read has no share of the budget for loads.
    if (Budgets.isLarge(table.likelyBytes())) {
      ownership.take(key, null);
      return;
    }
    KeyState state = ownership.begin(key);
    Taking taking = Ownership.taking(state);
    taking.wantsGrant = false;
    ownership.asked(
        state,
        context
            .incarnation()
            .directory()
            .look(key, found -> ownership.placed(state, found), epoch -> vacant(state, epoch)));
    if (table.vacant.isLikely()) {
      read(state, taking);
    }
  }

  private void vacant(KeyState state, long epoch) {
    Taking taking = Ownership.taking(state);
    taking.acquire = null;
    taking.formerEpoch = epoch;
    remember(state.key, epoch);
    state.table.vacant.tried();
    state.table.vacant.succeeded();
    if (taking.read == null) {
      read(state, taking);
    }
    standInIfReady(state, taking);
  }

  private void remember(Key key, long epoch) {
    vacantEpochs.remove(key);
    vacantEpochs.put(key, epoch);
    if (vacantEpochs.size() > REMEMBERED_KEYS) {
      vacantEpochs.remove(vacantEpochs.keySet().iterator().next());
    }
  }

  /**
   * Returns, once, an epoch at which a key was lately vacant; or 0. The directory's answer is safe
   * at any age, so a key that has just been written can be written again while that is away.
   */
  long takeVacantEpoch(Key key) {
    return Objects.requireNonNullElse(vacantEpochs.remove(key), 0L);
  }

  void forgetAll() {
    vacantEpochs.clear();
  }

  private void read(KeyState state, Taking taking) {
    taking.read =
        context
            .store()
            .read(
                state.key,
                reading -> {
                  taking.reading = reading;
                  standInIfReady(state, taking);
                });
  }

  private void standInIfReady(KeyState state, Taking taking) {
    Store.Reading reading = taking.reading;
    if (reading == null || taking.formerEpoch == 0 || context.isAbandoned()) {
      return;
    }
    taking.reading = null;
    // A receipt in the row answers a retry, which must not be while an owner shows the row before.
    if (!reading.claimable() || reading.waitNanos() > 0 || state.queue.borrowers() > 1) {
      ownership.wantGrant(state);
      return;
    }
    taking.unclaimed = true;
    state.standIn(taking.formerEpoch);
    ownership.load(state, reading.row(), reading.horizonMillis());
  }

  /** Hears that a key is about to commit, and returns whether it must claim its epoch with that. */
  boolean commits(KeyState state) {
    Taking taking = state.taking();
    if (taking == null) {
      return false;
    }
    if (++taking.commits > MOST_COMMITS) {
      ownership.wantGrant(state);
    }
    boolean claims = taking.unclaimed;
    taking.unclaimed = false;
    return claims;
  }
}
