package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.server.store.Records.ClaimRecord;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.server.store.Storage.Entry;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the heads of the keys in recent use, so that a commit reads nothing from storage. There are
 * two generations: when the young one is full, the old one is dropped whole.
 *
 * <p>Every change of a head passes through here. So a key that is in neither generation has not
 * changed for a while, and what the leader has logged of it since then is still true.
 */
final class Heads {
  /** Stands for a head that must be read from storage, whatever an older table or scan says. */
  private static final byte[] UNKNOWN = {0};

  /** What the log entry that is being applied says of its keys' heads. */
  @Nullable KnownHeads told;

  private final Storage storage;
  private final Env env;
  private final long generationBytes;
  private RecordTable young;
  private RecordTable old;

  /** Any commit of a key that is in neither generation had landed by this time. */
  private long forgottenNanos;

  private long generationNanos;

  /** The entry that is being applied, or was last. */
  private long index;

  /** No key that is in neither generation has changed after this entry. */
  private long forgottenIndex = Long.MAX_VALUE;

  private long generationIndex;
  private boolean warming;

  /**
   * Whether every key that has a record is in memory, so that storage need not be asked for others.
   */
  private boolean complete;

  private boolean hasUnknown;

  Heads(Storage storage, Env env, long generationBytes) {
    this.storage = storage;
    this.env = env;
    this.generationBytes = generationBytes;
    this.young = new RecordTable(env.random().nextLong(), 0);
    this.old = young.successor();
    this.forgottenNanos = env.clock().nanos();
    this.generationNanos = forgottenNanos;
  }

  /** Hears of each entry before it is applied. */
  void beginEntry(long next) {
    if (forgottenIndex == Long.MAX_VALUE) {
      forgottenIndex = next - 1;
    }
    index = next;
  }

  /** Returns an index up to which all entries have been applied whole. */
  long wholeIndex() {
    return Math.max(0, index - 1);
  }

  /** Returns the head of a key, or null if it has no record. */
  @Nullable Head get(byte[] claimKey) {
    byte[] cached = young.get(claimKey);
    if (cached != null && isKnown(cached)) {
      return decode(claimKey, cached);
    }
    cached = cached == null ? old.get(claimKey) : cached;
    if (cached == null && complete) {
      return null;
    }
    Head head;
    if (cached == null && told != null && told.tells(claimKey, forgottenIndex)) {
      head = told.get(claimKey, forgottenNanos);
    } else {
      head = cached != null && isKnown(cached) ? decode(claimKey, cached) : load(claimKey);
    }
    if (head != null) {
      put(head);
    }
    return head;
  }

  /** Whether {@link #get} needs no storage for a key. */
  boolean knows(byte[] claimKey) {
    byte[] cached = cached(claimKey);
    return cached == null ? complete : isKnown(cached);
  }

  /** Whether it {@link #knows} every key. */
  boolean knowsAll() {
    return complete && !hasUnknown;
  }

  /** Returns a key's head if that is in memory. */
  @Nullable Head peek(byte[] claimKey) {
    byte[] cached = cached(claimKey);
    return cached != null && isKnown(cached) ? decode(claimKey, cached) : null;
  }

  /** Makes it {@link #knows know} a key, also one that has no record. */
  void fill(byte[] claimKey) {
    if (get(claimKey) == null) {
      remove(claimKey);
    }
  }

  private byte @Nullable [] cached(byte[] claimKey) {
    byte[] cached = young.get(claimKey);
    return cached == null ? old.get(claimKey) : cached;
  }

  private static boolean isKnown(byte[] cached) {
    return cached.length != UNKNOWN.length;
  }

  /** Returns the keys of the records that a read of a key will get, without getting any. */
  List<byte[]> recordsOf(byte[] claimKey) {
    byte[] cached = cached(claimKey);
    if (cached == null ? !complete : cached.length == UNKNOWN.length) {
      return List.of(claimKey, Records.rowKey(claimKey), Records.patchKey(claimKey));
    }
    Head head = cached == null ? null : decode(claimKey, cached);
    if (head == null || head.landedNanos() == Head.NEVER) {
      return List.of();
    }
    byte[] row = Records.rowKey(claimKey);
    return head.patched() ? List.of(row, Records.patchKey(claimKey)) : List.of(row);
  }

  /** Does the work of {@link RecordTable#touch}. */
  int touch(List<byte[]> claimKeys) {
    return young.touch(claimKeys);
  }

  void put(Head head) {
    ByteBuffer fields = ByteBuffer.allocate(4 * Long.BYTES + 1);
    fields
        .putLong(head.epoch())
        .putLong(head.owner())
        .putLong(head.version())
        .putLong(head.landedNanos())
        .put((byte) (head.patched() ? 1 : 0));
    keep(head.claimKey(), fields.array());
  }

  void remove(byte[] claimKey) {
    keep(claimKey, new byte[0]);
  }

  void forget(byte[] claimKey) {
    hasUnknown = true;
    keep(claimKey, UNKNOWN);
  }

  private void keep(byte[] claimKey, byte[] fields) {
    if (young.bytes() > generationBytes) {
      complete &= old.isEmpty();
      old = young;
      young = old.successor();
      warming = false;
      // What is dropped was last written before the generation that has just ended.
      forgottenNanos = generationNanos;
      generationNanos = env.clock().nanos();
      forgottenIndex = Math.max(forgottenIndex, generationIndex);
      generationIndex = index;
    }
    young.put(claimKey, fields);
  }

  private static @Nullable Head decode(byte[] claimKey, byte[] cached) {
    ByteBuffer fields = ByteBuffer.wrap(cached);
    return cached.length == 0
        ? null
        : new Head(
            claimKey,
            fields.getLong(),
            fields.getLong(),
            fields.getLong(),
            fields.getLong(),
            fields.get() != 0);
  }

  private @Nullable Head load(byte[] claimKey) {
    byte[] stored = storage.get(claimKey);
    if (stored == null) {
      return null;
    }
    byte[] row = storage.get(Records.rowKey(claimKey));
    return headOf(
        claimKey, stored, row, row == null ? null : storage.get(Records.patchKey(claimKey)));
  }

  private Head headOf(
      byte[] claimKey, byte[] claimRecord, byte @Nullable [] row, byte @Nullable [] patch) {
    ClaimRecord claim = ClaimRecord.of(claimRecord);
    if (row == null) {
      return new Head(claimKey, claim.epoch(), claim.owner(), claim.version(), Head.NEVER, false);
    }
    long whole = RowRecord.versionOf(row);
    long version = patch == null ? whole : Math.max(whole, RowRecord.versionOf(patch));
    return new Head(
        claimKey, claim.epoch(), claim.owner(), version, forgottenNanos, version > whole);
  }

  /**
   * Fills the young generation, and the storage's rows in memory, from a scan in the background,
   * which costs far less than a look-up for each key. The scan may be out of date, but until a
   * generation ends, every key that has changed is in memory already.
   */
  void startWarming() {
    warming = true;
    warmFrom(Records.KEYS);
  }

  /** Hears that the storage holds no key. */
  void startEmpty() {
    complete = true;
  }

  /** Hears that records are being loaded that do not pass through here. */
  void bypassed() {
    complete = false;
    warming = false;
    forgottenIndex = index;
    // They can only say that keys are absent, which may no longer be so.
    young = young.successor();
    old = old.successor();
  }

  void stopWarming() {
    warming = false;
  }

  private void warmFrom(byte[] cursor) {
    Tasks.then(storage.scan(cursor, Records.RECEIPTS), env, this::warm);
  }

  private void warm(List<Entry> page) {
    for (int i = 0; i < page.size() && warming; i++) {
      byte[] key = page.get(i).key();
      if (!Records.isClaim(key) || young.get(key) != null) {
        continue;
      }
      if (i + 2 < page.size()) {
        byte[] row = keptIf(page.get(i + 1), Records.rowKey(key));
        put(headOf(key, page.get(i).value(), row, keptIf(page.get(i + 2), Records.patchKey(key))));
      } else {
        // Its row or its patch may be on the next page.
        var unused = get(key);
      }
    }
    if (warming && page.isEmpty()) {
      complete = true;
    } else if (warming) {
      warmFrom(page.get(page.size() - 1).nextKey());
    }
  }

  private byte @Nullable [] keptIf(Entry entry, byte[] key) {
    if (!Arrays.equals(entry.key(), key)) {
      return null;
    }
    storage.keep(entry);
    return entry.value();
  }
}
