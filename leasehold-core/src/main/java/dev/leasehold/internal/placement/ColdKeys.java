package dev.leasehold.internal.placement;

import dev.leasehold.internal.cluster.Hints;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.key.Ownership;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;

/**
 * Decides which keys that were read or written at the store are worth taking. A key is taken,
 * behind the call, on its second use; or on its first if the table's keys tend to be used again. So
 * a key that is used once, or has no value, costs no grant and no claim.
 *
 * <p>While many orphans are being written, callers wait for those writes and not for grants. So no
 * key is taken then. They follow as they are used again, and their grants are spread as their calls
 * are.
 */
public final class ColdKeys {
  /** One key in this many always waits for its second use, to show how often that comes. */
  private static final int SAMPLED = 16;

  /** A small table is not worth learning, and all its keys are taken at once. */
  private static final int UNSAMPLED_READS = 1024;

  /** Taking is optional, so it yields while this many keys are being taken. */
  private static final int MOST_UNDER_WAY = 1024;

  /**
   * A larger fleet takes turns, with larger batches. So however many members start, a partition
   * gets no more than 4,000 packets of these requests a second.
   */
  private static final int MEMBERS_PER_ROUND = 40;

  private final Context context;
  private final OwnedKeys keys;

  private final Ownership ownership;
  private final Hints hints;
  private final Rounds rounds;
  private final List<Key> wanted = new ArrayList<>();
  private long firstReads;

  /** How much of the next key has been earned. */
  private double earned;

  public ColdKeys(Context context, OwnedKeys keys, Ownership ownership, Hints hints) {
    this.context = context;
    this.keys = keys;
    this.ownership = ownership;
    this.hints = hints;
    rounds = new Rounds(context, Tuning.TAKING_ROUND_MILLIS, this::takeWanted);
  }

  /** Hears whom a row names. If that is another living member, the directory need not be asked. */
  public void read(Key key, Store.Reading reading) {
    keys.table(key.table()).named.tried(reading.owner() != Store.Reading.UNKNOWN);
    Member owner = context.joined() ? context.roster().find(reading.owner()) : null;
    if (owner != null
        && !context.isSelf(owner.address())
        && hints.uses(key) < 0
        && keys.get(key) == null) {
      hints.put(key, owner);
    }
  }

  /** Hears that a key with no known owner was read or written at the store. */
  public void used(Key key, OwnedTable table, boolean present) {
    if (hints.uses(key) >= 0) {
      // Its row has just named an owner.
      return;
    } else if (ownership.unowned.isRecovering(context.now())) {
      hints.markRead(key, false);
      return;
    } else if (usedAgain(key, table)) {
      want(key);
      return;
    }
    boolean sampled = present && ++firstReads > UNSAMPLED_READS && isSample(key);
    if (present && !sampled && table.reused.isLikely() && canAffordGuess()) {
      want(key);
      return;
    }
    hints.markRead(key, sampled);
    if (sampled) {
      table.reused.tried();
    }
  }

  /** Hears of another call on a key with no known owner, and returns whether it was read before. */
  public boolean usedAgain(Key key, OwnedTable table) {
    Hints.Mark mark = hints.takeMark(key);
    if (mark == Hints.Mark.SAMPLED) {
      table.reused.succeeded();
    }
    return mark != Hints.Mark.NONE;
  }

  private static boolean isSample(Key key) {
    return Math.floorMod((key.hashCode() * 0x9E3779B9) >> 16, SAMPLED) == 0;
  }

  /**
   * Whether a key may be taken on its first use. No window counts the keys that are taken, so the
   * share falls as the queue grows. A key that is used again is always taken: it is among the
   * busiest, and only taking those shortens the queue for good.
   */
  private boolean canAffordGuess() {
    long atDirectoryNanos = context.joined() ? context.incarnation().directory().queuedNanos() : 0;
    long queuedNanos =
        Math.max(context.storeQueuedNanos(), atDirectoryNanos) + context.env.queuedNanos();
    earned += (double) Tuning.STARVED_NANOS / Math.max(Tuning.STARVED_NANOS, queuedNanos);
    if (earned < 1) {
      return false;
    }
    earned = 0;
    return true;
  }

  private void want(Key key) {
    if (wanted.size() < MOST_UNDER_WAY) {
      wanted.add(key);
      if (context.joined()) {
        rounds.joinOneIn(1 + context.roster().size() / MEMBERS_PER_ROUND, context.self().id());
      } else {
        rounds.joinNext();
      }
    }
  }

  private void takeWanted() {
    if (!context.hearsCoordinator(context.now())) {
      rounds.joinAfter(Tuning.SLOW_SERVER_NANOS);
      return;
    }
    for (Key key : wanted) {
      if (ownership.takes() < MOST_UNDER_WAY && keys.get(key) == null && hints.uses(key) < 0) {
        ownership.take(key, null);
      }
    }
    wanted.clear();
  }
}
