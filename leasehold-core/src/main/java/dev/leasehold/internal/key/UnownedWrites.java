package dev.leasehold.internal.key;

import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.protocol.Until;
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
 * <p>One exception: coordinators that come back empty, with their clock set back, grant lower
 * epochs. The store makes an owner outbid only one that has been claimed. So an epoch that has not
 * is given up after the length of a lease, for which those coordinators grant none.
 *
 * <p>Such a key may be lent, and the borrower's commit then claims the epoch.
 */
public final class UnownedWrites {
  /** A key that is still busy after so many commits is taken at once. */
  private static final int MOST_COMMITS = 2;

  private static final int REMEMBERED_KEYS = 4096;

  /** The epochs at which keys were lately written while vacant, the oldest first. */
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
    taking.vacantUntil =
        Until.after(
            context.now(),
            context.env.clock().wallMillis(),
            Timing.surelyWithin(Timing.LEASE_NANOS));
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
    taking.vacantEpoch = epoch;
    state.table.vacant.tried();
    state.table.vacant.succeeded();
    if (taking.read == null) {
      read(state, taking);
    }
    standInIfReady(state, taking);
  }

  /** Hears that a commit of a key has landed, and so that its epoch is claimed. */
  public void landed(KeyState state) {
    Taking taking = state.taking();
    if (taking == null || taking.vacantEpoch != state.entry.epoch) {
      return;
    }
    vacantEpochs.remove(state.key);
    vacantEpochs.put(state.key, taking.vacantEpoch);
    if (vacantEpochs.size() > REMEMBERED_KEYS) {
      vacantEpochs.remove(vacantEpochs.keySet().iterator().next());
    }
  }

  /**
   * Returns, once, an epoch at which a key was lately written while vacant; or 0. It is safe at any
   * age, so the key can be written again while the directory is away.
   */
  long takeVacantEpoch(Key key) {
    return Objects.requireNonNullElse(vacantEpochs.remove(key), 0L);
  }

  /** Gives up a vacant epoch that is yet to be used, if it is too old. Returns whether it did. */
  boolean giveUpLapsedEpoch(KeyState state) {
    Taking taking = Ownership.taking(state);
    if (taking.vacantEpoch == 0
        || taking.vacantEpoch != taking.formerEpoch
        || taking.vacantUntil.isAhead(context.now(), context.env.clock().wallMillis())) {
      return false;
    }
    taking.formerEpoch = 0;
    taking.vacantEpoch = 0;
    ownership.wantGrant(state);
    return true;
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
    if (giveUpLapsedEpoch(state)) {
      return;
    }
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
