package dev.leasehold.internal.key;

import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.member.Budgets;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.protocol.Until;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes a key that nobody owns without taking it, in one synced round. The member reads the row,
 * finds an epoch that has ended, and {@linkplain Ownership stands in} at it. It has that epoch on
 * the word of either of these:
 *
 * <ul>
 *   <li>The row, if its owner has released the key, or is one that the roster says has ended. A
 *       silent owner's key waits here for the roster, with its row already read.
 *   <li>The directory, which says up to which epoch the key is vacant. The commit then claims it.
 * </ul>
 *
 * <p>That is safe however old the answers are. Nobody shows the key under that epoch or an earlier
 * one any more. A later owner claims a higher epoch before it shows anything, so the commit either
 * lands before that claim or is rejected. Other writers like this one are told apart by the row's
 * version.
 *
 * <p>One exception: coordinators that come back empty, with their clock set back, grant lower
 * epochs. The store makes an owner outbid only one that has been claimed. So an epoch that has not
 * is given up after {@link Timing#REBUILD_GAP_NANOS}, for which those coordinators grant none.
 *
 * <p>Such a key may be lent, and the borrower's commit then claims the epoch.
 */
public final class UnownedWrites {
  /** A key that is still busy after so many commits is taken at once. */
  private static final int MOST_COMMITS = 2;

  /** While more keys than this are being loaded, one that is late only waits in their queue. */
  private static final int FEW_KEYS = 32;

  private static final int WOKEN_IN_A_TURN = 256;

  public final RowReads rows;
  private final Context context;
  private final Ownership ownership;
  private final SilentOwners silentOwners;
  private final Hints hints;
  private final Timer nextWaking = Timer.of(unused -> wakeSome());
  private Queue<KeyState> waking = new ArrayDeque<>();
  private long silenceNanos = Long.MIN_VALUE;
  private long deathNanos = Long.MIN_VALUE;
  private long recoveringNanos = Long.MIN_VALUE;
  private long lateRowNanos = Long.MIN_VALUE;

  UnownedWrites(Context context, Ownership ownership, SilentOwners silentOwners, Hints hints) {
    this.context = context;
    this.ownership = ownership;
    this.silentOwners = silentOwners;
    this.hints = hints;
    rows = new RowReads(context);
  }

  /**
   * Starts to load a key that has no entry, for a write. The row is read if the key is likely to be
   * free, since the write will need it. The directory, whose answer costs less, is asked otherwise,
   * and also if the row is unlikely to name an owner, or to come soon.
   *
   * @param doubtsRow whether the row may name a member that has given the key up
   */
  public void start(Key key, OwnedTable table, boolean doubtsRow) {
    // A read has no share of the budget for loads.
    if (Budgets.isLarge(table.likelyBytes())) {
      ownership.take(key, null);
      return;
    }
    KeyState state = ownership.begin(key);
    Ownership.taking(state).wantsGrant = false;
    long nowNanos = context.now();
    boolean reads =
        table.vacant.isLikely() || expectsOrphans(nowNanos) || !context.hearsCoordinator(nowNanos);
    if (!reads || doubtsRow || !table.named.isLikely()) {
      look(state);
    } else if (expectsOrphans(nowNanos)) {
      ownership.awaits(state, Tuning.SLOW_SERVER_NANOS);
    } else if (lateRowNanos < nowNanos - Tuning.UNHEALTHY_NANOS) {
      ownership.awaits(state, Tuning.DIRECT_READ_NANOS);
    } else {
      look(state);
    }
    if (reads) {
      read(state);
    }
  }

  /** Whether another member has lately ended or fallen silent. */
  private boolean expectsOrphans(long nowNanos) {
    return silenceNanos > nowNanos - Tuning.ORPHANS_NANOS / 2 || hasLatelyDied(nowNanos);
  }

  /** Whether one's lease has ended. In a fleet that is short of CPU, some are always silent. */
  private boolean hasLatelyDied(long nowNanos) {
    long forNanos =
        context.orphans.isBackedUp(nowNanos)
            ? Tuning.BACKED_UP_ORPHANS_NANOS
            : Tuning.ORPHANS_NANOS;
    return deathNanos > nowNanos - forNanos;
  }

  /** Whether so many cold keys, which all wait at once, are probably a dead owner's. */
  public boolean areOrphans(int keys, long nowNanos) {
    return keys > FEW_KEYS && expectsOrphans(nowNanos);
  }

  /**
   * Hears of a row that no write here has used. It is kept for one if the key may be an orphan,
   * which is often known only after the write has been sent to the owner in vain.
   */
  public void saw(Key key, Store.Reading reading) {
    long nowNanos = context.now();
    if (!context.joined() || !(expectsOrphans(nowNanos) || silentOwners.mayBeComing())) {
      return;
    }
    Member owner = context.roster().find(reading.owner());
    if (owner != null
        ? !context.isSelf(owner.address())
        : reading.owner() != Store.Reading.NOBODY && context.roster().isOver(reading)) {
      rows.keep(key, reading);
    } else {
      rows.forget(key);
    }
    countIfOrphan(reading.owner());
  }

  /** Counts a key towards a burst, unless its owner lives or has long been gone. */
  private void countIfOrphan(long member) {
    Member owner = context.roster().find(member);
    if (owner != null
        ? silentOwners.isKnownSilent(owner) && !silentOwners.renews(owner)
        : context.roster().hasLatelyEnded(member, context.now())) {
      context.orphans.met(context.now());
    }
  }

  /** Whether orphans have just been written that had waited here, or that met a queue. */
  public boolean isRecovering(long nowNanos) {
    return recoveringNanos > nowNanos - Tuning.RECOVERING_NANOS;
  }

  /** Makes a key that is only written wait for a silent owner, here or at the directory. */
  void await(KeyState state, Member owner, int calls) {
    silenceNanos = context.now();
    countIfOrphan(owner.id());
    Ownership.taking(state).calls = calls;
    silentOwners.add(owner, state);
    if (silentOwners.belongsAtDirectory(owner, calls)
        || Budgets.isLarge(state.table.likelyBytes())) {
      ownership.wantGrant(state);
    } else {
      ownership.awaits(state, Tuning.SLOW_SERVER_NANOS);
    }
  }

  /**
   * Hears of a call for a key that has an entry. Returns its answer if it need not queue: a read
   * does not wait here for a silent owner, since the store can answer it.
   */
  public @Nullable Result called(Entry entry, Ask ask, boolean local) {
    KeyState state = entry.state;
    Taking taking = state == null ? null : state.taking();
    if (state == null || taking == null || !taking.waitsHere()) {
      return null;
    }
    Member owner = Objects.requireNonNull(taking.silentOwner);
    // Another member's call gets this far only if it was told that the key is this member's.
    if (!local || silentOwners.belongsAtDirectory(owner, ++taking.calls)) {
      ownership.wantGrant(state);
    } else if (ask.writes() || ask.borrows()) {
      read(state);
    } else if (ask == Ask.Plain.READ && !context.roster().hasEnded(owner.id())) {
      return Result.Plain.NO_LEASE;
    }
    return null;
  }

  /** Hears that leases have ended, or that silent owners still renew theirs. */
  void rosterChanged(boolean someEnded) {
    deathNanos = someEnded ? context.now() : deathNanos;
    waking = new ArrayDeque<>(silentOwners.doneWaitingHere());
    wakeSome();
  }

  /** Each turn takes a part, so that other calls pass, and the first commits leave early. */
  private void wakeSome() {
    for (int left = WOKEN_IN_A_TURN; left > 0 && !waking.isEmpty(); left--) {
      KeyState state = waking.remove();
      Taking taking = state.isCurrent() ? state.taking() : null;
      if (taking == null || !taking.waitsHere()) {
        continue;
      }
      if (!context.roster().hasEnded(Objects.requireNonNull(taking.silentOwner).id())) {
        ownership.wantGrant(state);
      } else if (state.queue.isIdle()) {
        ownership.sendTo(state, null);
      } else {
        recoveringNanos = context.now();
        goOn(state);
      }
    }
    if (!waking.isEmpty()) {
      context.timers.setBy(nextWaking, context.now());
    }
  }

  /** A slow store must not delay the writes that have an owner to go to. */
  void rowIsLate(KeyState state) {
    lateRowNanos = context.now();
    if (!areOrphans(ownership.takes(), lateRowNanos)) {
      look(state);
    }
  }

  private void look(KeyState state) {
    Taking taking = Ownership.taking(state);
    taking.looked = true;
    taking.vacantUntil =
        Until.after(
            context.now(),
            context.env.clock().wallMillis(),
            Timing.surelyWithin(Timing.REBUILD_GAP_NANOS));
    ownership.asked(
        state,
        context
            .incarnation()
            .directory()
            .look(
                state.key, found -> ownership.placed(state, found), epoch -> vacant(state, epoch)));
  }

  private void vacant(KeyState state, long epoch) {
    Taking taking = Ownership.taking(state);
    taking.acquire = null;
    taking.formerEpoch = epoch;
    taking.vacantEpoch = epoch;
    state.table.vacant.tried(true);
    read(state);
    goOn(state);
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

  private boolean isLost(long member) {
    Member owner = context.roster().find(member);
    return owner != null ? silentOwners.isKnownSilent(owner) : context.roster().hasEnded(member);
  }

  /** Reads the row, once. If a grant is wanted but does not come, that may show an ended epoch. */
  void read(KeyState state) {
    Taking taking = Ownership.taking(state);
    if (taking.read != null) {
      return;
    }
    rows.forgetUnlessOrphan(state.key, this::isLost);
    taking.read =
        rows.read(
            state.key,
            reading -> {
              if (!context.isAbandoned()) {
                taking.reading = reading;
                taking.trustedNanos = context.now() + Timing.surelyAfter(reading.waitNanos());
                state.table.named.tried(reading.owner() != Store.Reading.UNKNOWN);
                goOn(state);
              }
            });
  }

  /** Takes the next step that the row, the roster and the directory's answer allow. */
  private void goOn(KeyState state) {
    Taking taking = Ownership.taking(state);
    Store.Reading reading = taking.reading;
    if (reading == null) {
      return;
    }
    Member silent = taking.silentOwner;
    if (taking.wantsGrant) {
      taking.reading = null;
      if (taking.formerEpoch == 0 && context.roster().isOver(reading)) {
        taking.formerEpoch = reading.epoch();
        ownership.timeOut(state, context.now());
      } else {
        fallBackOn(state, reading);
      }
    } else if (taking.formerEpoch != 0) {
      if (!giveUpLapsedEpoch(state)) {
        standIn(state, reading, true);
      }
    } else if (context.roster().isOver(reading)) {
      taking.formerEpoch = reading.epoch();
      if (reading.owner() != Store.Reading.NOBODY
          && hasLatelyDied(context.now())
          && context.storeQueuedNanos() + context.env.queuedNanos() > Tuning.STARVED_NANOS) {
        recoveringNanos = context.now();
      }
      countIfOrphan(reading.owner());
      state.table.vacant.tried(true);
      standIn(state, reading, false);
    } else if (silent != null) {
      // The row may be behind the directory, so two members could send a call back and forth.
      if (silent.id() != reading.owner() || context.roster().hasEnded(silent.id())) {
        ownership.wantGrant(state);
      }
    } else if (!taking.looked) {
      follow(state, reading);
    } else {
      fallBackOn(state, reading);
    }
  }

  /** Notes the member that a row names, to which the calls go if the directory is away. */
  private void fallBackOn(KeyState state, Store.Reading reading) {
    Member owner = context.roster().find(reading.owner());
    if (owner != null && !context.isSelf(owner.address())) {
      hints.put(state.key, owner);
      if (!context.hearsCoordinator(context.now())) {
        ownership.timeOut(state, context.now());
      }
    }
  }

  /**
   * Goes to the member that a row names. If that has given the key up, the calls come back, and the
   * directory is asked.
   */
  private void follow(KeyState state, Store.Reading reading) {
    Member owner = context.roster().find(reading.owner());
    if (owner == null || context.isSelf(owner.address())) {
      look(state);
    } else if (silentOwners.isSilent(owner)) {
      // The row is kept. The calls come back as ones that wait for a lease, and hold up no others.
      await(state, owner, 0);
      ownership.redirectCalls(state, owner);
    } else {
      state.table.vacant.tried(false);
      saw(state.key, reading);
      ownership.sendTo(state, owner);
    }
  }

  private void standIn(KeyState state, Store.Reading reading, boolean unclaimed) {
    Taking taking = Ownership.taking(state);
    taking.reading = null;
    silentOwners.remove(state);
    // A receipt in the row answers a retry, which must not be while an owner shows the row before.
    if (!reading.claimable()
        || (reading.waitNanos() > 0 && context.now() < taking.trustedNanos)
        || state.queue.borrowers() > 1) {
      ownership.wantGrant(state);
      return;
    }
    taking.cancelQuestion();
    taking.unclaimed = unclaimed;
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
    rows.forget(state.key);
    return claims;
  }
}
