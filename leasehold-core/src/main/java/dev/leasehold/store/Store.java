package dev.leasehold.store;

import dev.leasehold.RequestId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The durable store, as one member uses it.
 *
 * <p>All calls come from the member's engine thread, and must not block. The store may batch them
 * until {@link #flush()}. It repeats each until it has an answer or the call is cancelled, and
 * gives the reply on that thread, never inside the call. No reply shows anything that is not yet
 * durable.
 *
 * <p>The store keeps archived receipts for its retention time, counted from their issue time. Its
 * <i>horizon</i> is the issue time up to which it may have dropped them, and never goes back past
 * one that it has dropped. It may purge an idle row that has no value and whose {@link
 * Row#newestRequestMillis} is not past the horizon, provided that no claim or commit at or below
 * that row's epoch succeeds afterwards.
 */
public interface Store extends AutoCloseable {
  /**
   * Raises the key's epoch and returns its row, atomically. An absent key gets a row with no value.
   * A claim at the stored epoch succeeds too, as a resend must.
   */
  Call claim(Key key, long epoch, Consumer<Claim> reply);

  /**
   * Whether it keeps the owner of each key's epoch, and gives that in a {@link Reading}. Members
   * can then write a dead owner's keys without asking the directory about each. If so:
   *
   * <ul>
   *   <li>An owner belongs to one epoch. When a {@link #claim} raises the epoch, the owner becomes
   *       unknown. When a {@linkplain Commit.Write#claims commit} raises it, the owner becomes
   *       unknown or {@link Reading#NOBODY}.
   *   <li>A key that has no row has an unknown owner.
   * </ul>
   */
  default boolean namesOwners() {
    return false;
  }

  /**
   * Does what {@link #claim} does, and records the epoch's owner in the same step. If the stored
   * epoch is this one and has another owner, or nobody, the claim is fenced.
   *
   * @param owner a member's id; or {@link Reading#NOBODY}, which says that the epoch has ended.
   *     That replaces any owner of the epoch, and its reply need hold no row. It is given only to a
   *     store that {@linkplain #namesOwners names owners}.
   */
  default Call claimFor(long owner, Key key, long epoch, Consumer<Claim> reply) {
    return claim(key, epoch, reply);
  }

  /**
   * Applies a commit if every key is at its epoch and version. The reply is true if it has landed,
   * now or as an earlier copy that is still the last commit of one of its keys. False says only
   * that this copy did not land: the member then claims all of its keys anew before it trusts any.
   */
  Call commit(Commit commit, Consumer<Boolean> reply);

  /**
   * Reads a key without claiming it. It sees every commit that anyone could see before this call.
   */
  Call read(Key key, Consumer<Reading> reply);

  /**
   * Looks for an archived receipt. If a caller's id has none, it finds the newest one past the
   * horizon that has the id's name, whatever its time. It sees every commit that anyone could see
   * before this call.
   */
  Call findReceipt(Key key, RequestId id, Consumer<Lookup> reply);

  /**
   * Reads a page of keys without claiming them. For each key it sees every commit that anyone could
   * see before this call, but it need not see all keys at one moment.
   *
   * @throws UnsupportedOperationException if this store cannot list its keys
   */
  default Call scan(Scan scan, Consumer<Scan.Page> reply) {
    throw new UnsupportedOperationException("This store cannot list its keys");
  }

  /**
   * Whether a write may leave out its value's {@link Margins}. Replies always hold whole values.
   */
  default boolean takesPatches() {
    return false;
  }

  /**
   * Whether it honours {@link Attachment.NewNames}. If not, a write under a caller's id waits for
   * {@link #findReceipt} first.
   */
  default boolean checksNames() {
    return false;
  }

  /** Whether it honours {@link Commit.Write#erases}. If not, {@code Table.erase} is refused. */
  default boolean canErase() {
    return false;
  }

  /**
   * Whether it can keep tables' histories. If not, none of the four calls below is made. If so:
   *
   * <ul>
   *   <li>While a table's {@link HistorySetting} is on, it rejects a commit in which a write of
   *       that table lacks {@link Attachment.Records}. While any table's is on, it also rejects a
   *       write that erases and lacks them, since that member would leave the key's arguments in
   *       other histories. An earlier copy that has landed still counts.
   *   <li>It files a commit's records in the step in which that lands. Those of a table whose
   *       setting is off are dropped, and the commit lands.
   *   <li>A write that {@linkplain Commit.Write#erases erases} first removes all of its key's
   *       records, of any era, and then files its own.
   *   <li>It keeps a record for the setting's time, counted by its own clock from when it filed it,
   *       and then drops it by itself. A key's records leave oldest first. They outlive a purged
   *       row, whose key goes on at no lower version.
   * </ul>
   */
  default boolean keepsHistory() {
    return false;
  }

  /**
   * Gives every part of the store a table's setting. The reply is the newest that any part has.
   * After it, no commit lands by an older setting than the one given, unless it was sent before. If
   * the store had that era already, not even such a commit does.
   */
  default Call setHistory(HistorySetting setting, Consumer<HistorySetting> reply) {
    throw new UnsupportedOperationException("This store cannot keep history");
  }

  /**
   * Reads the newest setting of each table that has ever had one. If a part of the store lacks one
   * of them, since a {@link #setHistory} was cut short, it is given that before the reply.
   */
  default Call historySettings(Consumer<List<HistorySetting>> reply) {
    throw new UnsupportedOperationException("This store cannot keep history");
  }

  /**
   * Reads a page of a key's records. It sees every commit that anyone could see before this call.
   */
  default Call readHistory(HistoryQuery query, Consumer<HistoryQuery.Page> reply) {
    throw new UnsupportedOperationException("This store cannot keep history");
  }

  /**
   * Makes every record that {@linkplain HistoryRecord#hasArgumentOf has an argument of} an erased
   * key {@link HistoryRecord#withArgumentErased}, in all tables and eras, and then replies. It
   * covers every commit that anyone could see before this call. The erased key's own table need not
   * keep history.
   */
  default Call eraseArguments(Key erased, long upToLife, Runnable reply) {
    throw new UnsupportedOperationException("This store cannot keep history");
  }

  /**
   * Whether it can keep {@linkplain Feeds feeds}. If so, it also keeps history, and:
   *
   * <ul>
   *   <li>A feed has a {@link HistorySetting} under its name, which at first is {@link
   *       Feeds#firstSetting}. Its entries have eras, and leave with age, as records do.
   *   <li>While a table's {@linkplain Feeds#changesOf changes} are on, it rejects a commit in which
   *       a write of that table lacks {@link Attachment.Published} for them. An earlier copy that
   *       has landed still counts.
   *   <li>It files a commit's entries in the step in which that lands. Those of a feed that is off
   *       are dropped, and the commit lands.
   *   <li>A write that {@linkplain Commit.Write#erases erases} first removes all of its key's
   *       entries from every feed, and then files its own.
   * </ul>
   */
  default boolean keepsFeeds() {
    return false;
  }

  /**
   * Reads a page of a feed. A commit that is still being finished may come only in a later page,
   * though it has been acknowledged. None is left so once a query with a limit of 0 is answered.
   */
  default Call readFeed(FeedQuery query, Consumer<FeedQuery.Page> reply) {
    throw new UnsupportedOperationException("This store cannot keep feeds");
  }

  /**
   * Whether it can keep {@linkplain Timer timers}. If so:
   *
   * <ul>
   *   <li>It rejects a commit that lacks a {@linkplain Attachment.Timers#required required} timer.
   *       An earlier copy that has landed still counts.
   *   <li>It removes and puts a commit's timers in the step in which that lands, and no later copy
   *       of the commit puts them again. Last, each write that {@linkplain Commit.Write#erases
   *       erases} removes all of its key's timers, whatever it attaches.
   *   <li>A timer outlives its key's value, and a purged row.
   * </ul>
   */
  default boolean keepsTimers() {
    return false;
  }

  /**
   * Replies once every part of the store can take commits with timers or events. A member asks
   * before its first such commit.
   */
  default Call expectTimers(Runnable reply) {
    throw new UnsupportedOperationException("This store cannot keep timers");
  }

  /** Reads a page of timers, and changes nothing. */
  default Call readTimers(TimerQuery query, Consumer<TimerQuery.Page> reply) {
    throw new UnsupportedOperationException("This store cannot keep timers");
  }

  /**
   * Whether it can keep indexes. If so, it also keeps history, and:
   *
   * <ul>
   *   <li>An index is a {@link HistorySetting} that is off, under a name that gives its table and
   *       fields. It exists while that setting's era is odd.
   *   <li>The store makes the entries from the values, and changes them in the step in which a
   *       commit lands. Commits bring nothing for them.
   * </ul>
   */
  default boolean keepsIndexes() {
    return false;
  }

  /**
   * Reads a page of an index. For each key it sees every commit that anyone could see before this
   * call, but it need not see all keys at one moment.
   */
  default Call readIndex(IndexQuery query, Consumer<IndexQuery.Page> reply) {
    throw new UnsupportedOperationException("This store cannot keep indexes");
  }

  /**
   * Returns how long ago the store last answered, if it asks its database at least once a second,
   * and otherwise 0. Any thread may call it.
   */
  default long silentNanos() {
    return 0;
  }

  /**
   * While a reply runs, returns how long its request waited behind others, and otherwise 0. Time
   * that it would have taken alone does not count. Members start fewer calls while this stays long.
   */
  default long queuedNanos() {
    return 0;
  }

  /** Sends what has been batched. The engine calls it at the end of each turn. */
  void flush();

  @Override
  void close();

  /**
   * The answer to a claim.
   *
   * @param row null if the claim was fenced
   * @param epoch the epoch claimed or, if it was fenced, the one that a new claim must exceed
   */
  record Claim(@Nullable Row row, long epoch, long horizonMillis) {}

  /**
   * The answer to a read.
   *
   * @param waitNanos how much longer an owner may show an older value: the last commit's {@link
   *     Commit#showOldMillis}, less the time that has surely passed since it landed
   * @param horizonMillis the horizon as it was at the read or later; negative if the store does not
   *     honour {@link Commit.Write#claims}
   * @param owner the member that {@linkplain #claimFor claimed} the row's epoch, {@link #NOBODY} or
   *     {@link #UNKNOWN}
   * @param epoch the row's epoch, unless its owner is unknown
   */
  record Reading(Row row, long waitNanos, long horizonMillis, long owner, long epoch) {
    /** The owner of an epoch that was claimed with no name, or of a key that has no row. */
    public static final long UNKNOWN = 0;

    /** The owner of an epoch under which nobody will show the key again. */
    public static final long NOBODY = -1;

    /** A reading whose owner is unknown. */
    public Reading(Row row, long waitNanos, long horizonMillis) {
      this(row, waitNanos, horizonMillis, UNKNOWN, 0);
    }

    /** A reading that is not {@link #claimable}. */
    public Reading(Row row, long waitNanos) {
      this(row, waitNanos, -1);
    }

    /**
     * Whether a write of the next version may carry its own claim. The row is known to be current
     * only once that commit has landed.
     */
    public boolean claimable() {
      return horizonMillis >= 0;
    }
  }

  /** The answer to a look-up, with the horizon as it was then or later. */
  record Lookup(@Nullable Receipt receipt, long horizonMillis) {}

  /** Opens a store other than the bundled one. */
  @FunctionalInterface
  interface Provider {
    /**
     * Connects. It is called on the thread that starts the member, and may block.
     *
     * @param clusterId the store must refuse a cluster other than the one whose data it holds
     * @param receiptRetention how long to keep archived receipts, from the cluster file
     * @param engine runs replies on the member's engine thread
     * @throws java.io.UncheckedIOException if the store is out of reach for now. The member then
     *     calls again, until its start timeout.
     */
    Store open(String clusterId, Duration receiptRetention, Executor engine);

    /**
     * Connects, and refuses a database that is not the one which the cluster remembers. Members
     * call this form, so a provider that wraps another must pass it on.
     */
    default Store open(
        String clusterId, Duration receiptRetention, Executor engine, ClusterMemory memory) {
      return open(clusterId, receiptRetention, engine);
    }

    /**
     * Returns the generation of this cluster's last coordinator that the store has served, or 0 if
     * it knows of none. It needs no coordinator, and changes nothing. A gateway asks this, so that
     * {@code begin} can refuse a cluster that has run.
     *
     * @throws java.io.UncheckedIOException if the store is out of reach for now
     */
    default int servedGeneration(String clusterId) {
      return 0;
    }
  }
}
