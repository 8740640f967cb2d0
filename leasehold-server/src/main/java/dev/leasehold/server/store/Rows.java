package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.protocol.RetentionClock;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A shard's keys: their epochs and rows. It knows nothing of locks, or of what is attached. */
final class Rows {
  private static final byte[] NO_LEDGER = {};

  /** It is no part of the replicated state. Only a leader goes by it. */
  final RetentionClock retentionClock;

  private final Storage storage;
  private final Summary summary;
  private final Heads heads;

  private final Clock clock;
  private final Audit audit;

  /** When keys last came from another shard. Their last commits had landed by then. */
  private long adoptedNanos;

  Rows(Storage storage, Summary summary, Heads heads, Clock clock, Audit audit) {

    this.retentionClock = new RetentionClock(clock.wallMillis(), clock.nanos());
    this.storage = storage;
    this.summary = summary;
    this.heads = heads;

    this.clock = clock;
    this.audit = audit;
  }

  @Nullable Head head(Key key) {
    return heads.get(Records.claimKey(key));
  }

  /** Returns the version that members see, and that the key's next commit must follow. */
  long versionOf(Key key, Head head) {
    return Math.max(head.version(), summary.leastVersions.at(key));
  }

  /** Hears that a move has written or deleted a record. */
  void replaced(byte[] recordKey) {
    if (recordKey[0] == Records.KEYS[0]) {
      heads.forget(Records.firstOf(recordKey));
    }
  }

  void adopted() {
    adoptedNanos = clock.nanos();
  }

  /** Whether a claim must fail. It may equal a stored epoch, but no purged one. */
  boolean fences(@Nullable Head head, ClaimKey claim) {
    return summary.fence.bars(claim.epoch())
        || (head == null ? claim.epoch() <= summary.epochFloor : !admits(head, claim));
  }

  /**
   * A directory that has lost grants issues their epochs again. Members may be standing in for the
   * first owner, and their commits would land unseen by the second.
   */
  private static boolean admits(Head head, ClaimKey claim) {
    return claim.epoch() > head.epoch()
        || (claim.epoch() == head.epoch()
            && (claim.owner() == head.owner()
                || claim.isRelease()
                || claim.owner() == Store.Reading.UNKNOWN
                || head.owner() == Store.Reading.UNKNOWN));
  }

  void claim(long index, ClaimKey claim, @Nullable Head head) {
    Invariant.check(!fences(head, claim), "a claim lowers no epoch, and passes no fence");
    Key key = claim.key();
    long epoch = claim.epoch();
    long owner =
        head != null && head.epoch() == epoch && claim.owner() == Store.Reading.UNKNOWN
            ? head.owner()
            : claim.owner();
    Head raised =
        head == null
            ? new Head(Records.claimKey(key), epoch, owner, summary.versionFloor, Head.NEVER, false)
            : new Head(
                head.claimKey(), epoch, owner, head.version(), head.landedNanos(), head.patched());
    heads.put(raised);
    summary.fence.claimed(epoch);
    storage.put(
        raised.claimKey(),
        new ClaimRecord(epoch, raised.version(), summary.timeMillis, owner).toBytes());
    audit.claimed(index, key, epoch, versionOf(key, raised));
  }

  /** Returns the answer to a claim that has been applied. A higher one may have fenced it since. */
  Store.Claim claimed(ClaimKey claim, long horizonMillis) {
    Key key = claim.key();
    long epoch = claim.epoch();
    if (summary.fence.bars(epoch)) {
      // Told the key's epoch, the claimer would have its own directory grant one above the fence.
      return new Store.Claim(null, epoch, horizonMillis);
    }
    Head head = head(key);
    return new Store.Claim(
        head != null && head.epoch() == epoch && admits(head, claim)
            ? rowOf(key, head, stored(head))
            : null,
        head == null ? summary.epochFloor : head.epoch(),
        horizonMillis);
  }

  /** Returns the heads of a commit's keys if all are at its epochs and versions, or else null. */
  Head @Nullable [] fit(Commit commit) {
    Head[] fitting = new Head[commit.writes().size()];
    for (int i = 0; i < fitting.length; i++) {
      Commit.Write write = commit.writes().get(i);
      Head head = head(write.key());
      if (head == null
          || head.epoch() != write.epoch()
          || versionOf(write.key(), head) != write.row().version() - 1) {
        return null;
      }
      fitting[i] = head;
    }
    return fitting;
  }

  /**
   * Returns the heads of a commit that fitted when it was prepared, maybe before versions jumped.
   */
  Head[] headsOf(Commit locked) {
    Head[] found = new Head[locked.writes().size()];
    for (int i = 0; i < found.length; i++) {
      found[i] = Objects.requireNonNull(head(locked.writes().get(i).key()), "A locked key is gone");
    }
    return found;
  }

  /** Writes a commit, given its keys' heads. */
  void write(long index, Commit commit, Head[] fitting) {
    long now = clock.nanos();
    summary.use = Summary.Use.WRITTEN;
    for (int i = 0; i < fitting.length; i++) {
      Commit.Write write = commit.writes().get(i);
      byte[] claimKey = fitting[i].claimKey();
      Row row = write.row();
      Invariant.check(write.epoch() == fitting[i].epoch(), "a commit lands at its key's epoch");
      Invariant.check(
          row.version() == fitting[i].version() + 1
              || row.version() == versionOf(write.key(), fitting[i]) + 1,
          "a version follows the last");
      heads.put(
          new Head(
              claimKey, write.epoch(), fitting[i].owner(), row.version(), now, write.isPatch()));
      storage.put(
          write.isPatch() ? Records.patchKey(claimKey) : Records.rowKey(claimKey),
          new RowRecord(
                  commit.member(), commit.sequence(), commit.showOldMillis(), row, write.margins())
              .toBytes());
      if (row.value() == null || write.erases()) {
        // An older patch would do no harm, but it holds some of what was deleted.
        storage.delete(Records.patchKey(claimKey));
      }
      summary.watchedRequestMillis =
          Math.max(summary.watchedRequestMillis, row.newestRequestMillis());
    }
    retentionClock.wrote(commit, now);
    audit.committed(index, commit);
  }

  /** Whether this commit is the last commit of any of its keys. */
  boolean landed(Commit commit) {
    for (Commit.Write write : commit.writes()) {
      Head head = head(write.key());
      RowRecord last =
          head != null && head.version() == write.row().version() ? stored(head) : null;
      if (last != null
          && last.member() == commit.member()
          && last.sequence() == commit.sequence()) {
        return true;
      }
    }
    return false;
  }

  Store.Reading read(Key key) {
    return read(key, summary.horizonMillis);
  }

  Store.Reading read(Key key, long horizonMillis) {
    Head head = head(key);
    RowRecord last = stored(head);
    long waitNanos = 0;
    if (head != null && last != null) {
      long ageNanos =
          Timing.surelyWithin(clock.nanos() - Math.max(head.landedNanos(), adoptedNanos));
      waitNanos = Math.max(0, last.showOldMillis() * Timing.MILLISECOND_NANOS - ageNanos);
    }
    Row row = rowOf(key, head, last);
    return head == null || head.owner() == Store.Reading.UNKNOWN
        ? new Store.Reading(row, waitNanos, horizonMillis)
        : new Store.Reading(row, waitNanos, horizonMillis, head.owner(), head.epoch());
  }

  /** Removes a key that is at this version, has no value, and was last used before the horizon. */
  void purge(Key key, long version) {
    Head head = head(key);
    if (head == null || versionOf(key, head) != version) {
      return;
    }
    ClaimRecord claim = ClaimRecord.of(Objects.requireNonNull(storage.get(head.claimKey())));
    Row row = rowOf(key, head, stored(head));
    if (claim.claimedMillis() <= summary.horizonMillis && isVacant(row)) {
      summary.purgedRequestMillis =
          Math.max(summary.purgedRequestMillis, row.newestRequestMillis());
      summary.epochFloor = Math.max(summary.epochFloor, head.epoch());
      summary.versionFloor = Math.max(summary.versionFloor, version);
      heads.remove(head.claimKey());
      storage.delete(head.claimKey());
      storage.delete(Records.rowKey(head.claimKey()));
      if (storage.get(Records.erasureKey(head.claimKey())) != null) {
        storage.delete(Records.erasureKey(head.claimKey()));
      }
    }
  }

  /** Whether a row holds neither a value nor a receipt that must still be kept. */
  boolean isVacant(Row row) {
    return row.value() == null && row.newestRequestMillis() <= summary.horizonMillis;
  }

  private @Nullable RowRecord stored(@Nullable Head head) {
    if (head == null || head.landedNanos() == Head.NEVER) {
      return null;
    }
    byte[] bytes = storage.get(Records.rowKey(head.claimKey()));
    RowRecord newest =
        RowRecord.newest(
            Objects.requireNonNull(bytes, "The storage has lost a row"),
            head.patched() ? storage.get(Records.patchKey(head.claimKey())) : null);
    Invariant.check(
        newest.row().version() == head.version(), "the storage has a key's last commit");
    return newest;
  }

  private Row rowOf(Key key, @Nullable Head head, @Nullable RowRecord last) {
    return last != null
        ? atLeast(summary.leastVersions.at(key), last.row())
        : new Row(head == null ? summary.versionFloor : versionOf(key, head), 0, NO_LEDGER, null);
  }

  /** Returns a row at its own version or this one, whichever is higher. */
  static Row atLeast(long version, Row row) {
    return row.version() >= version
        ? row
        : new Row(version, row.newestRequestMillis(), row.ledger(), row.value());
  }
}
