package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.LongMap;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A partition's replicated state: who owns each key, at which epoch. It changes only by log
 * entries. The keys of a member that has expired count as free, so sweeping them away changes no
 * answer, and each replica does it in its own time.
 */
final class DirectoryTable {
  private static final String FILE = "directory";
  private static final String FORMAT = "Leasehold directory snapshot";
  private static final int KEYS_PER_SWEEP = 4096;

  /** Free keys are left alone until they are this fraction of the table. */
  private static final int KEYS_PER_FREE_KEY = 5;

  private final LongMap<Holder> holders = new LongMap<>();

  /** Hears of each key that is granted or freed, while a move copies from here. */
  @Nullable BiConsumer<Key, @Nullable Placement> watcher;

  private Holdings holdings;
  private KeyTable keys;
  private Roster roster = new Roster(0, 1, List.of());
  private long lastEpoch;
  private long ownedKeys;
  private long ownedBytes;
  private boolean sweeping;

  /** A live member that has been granted a key here. */
  private static final class Holder {
    final Member member;
    long keys;
    long bytes;

    Holder(Member member) {
      this.member = member;
    }
  }

  DirectoryTable(DirectoryMemory memory, Holdings holdings, long seed) {
    this.holdings = holdings;
    keys = new KeyTable(memory, seed, holders::containsKey);
  }

  /** Returns who owns the key, or null if it is free. */
  @Nullable Placement find(Key key) {
    Holder holder = holders.get(keys.seek(key));
    return holder == null ? null : new Placement(holder.member, keys.epoch(), false);
  }

  /** Whether a key that is placed so may be granted to this request. */
  static boolean grantable(@Nullable Placement placement, Acquire acquire) {
    return placement == null
        || placement.owner().id() == acquire.member().id()
        || placement.epoch() == acquire.terms().replacing();
  }

  /** Applies an entry, and returns the epoch that each of its changes was granted, or zero. */
  long[] apply(DirectoryEntry entry, Audit audit) {
    lastEpoch = Math.max(lastEpoch, entry.lowestEpoch() - 1);
    long[] epochs = new long[entry.changes().size()];
    for (int i = 0; i < epochs.length; i++) {
      Message change = entry.changes().get(i);
      if (change instanceof Acquire acquire) {
        epochs[i] = grant(acquire, entry.wallMillis(), audit);
      } else if (change instanceof Release release) {
        release(release, entry.wallMillis(), audit);
      } else if (change instanceof Roster newer && newer.version() > roster.version()) {
        expire(newer);
      }
    }
    audit.flush();
    return epochs;
  }

  private long grant(Acquire acquire, long wallMillis, Audit audit) {
    Member member = acquire.member();
    Placement old = find(acquire.key());
    if (expired(member.id()) || !grantable(old, acquire) || !holdings.serves(acquire.key())) {
      return 0;
    }
    lastEpoch = Math.max(lastEpoch, acquire.terms().above()) + 1;
    Invariant.check(old == null || old.epoch() < lastEpoch, "a grant raises its key's epoch");
    place(acquire.key(), old, member, lastEpoch);
    audit.record(
        new Audit.Granted(
            wallMillis, acquire.key(), member.id(), lastEpoch, old == null ? 0 : old.epoch()));
    return lastEpoch;
  }

  private void release(Release release, long wallMillis, Audit audit) {
    Placement old = find(release.key());
    if (old != null && old.epoch() == release.epoch() && holdings.serves(release.key())) {
      place(release.key(), old, null, 0);
      audit.record(new Audit.Released(wallMillis, release.key(), old.owner().id(), old.epoch()));
    }
  }

  private void expire(Roster newer) {
    roster = newer;
    for (Holder holder : List.copyOf(holders.values())) {
      if (newer.expired(holder.member.id())) {
        holders.remove(holder.member.id());
        ownedKeys -= holder.keys;
        ownedBytes -= holder.bytes;
      }
    }
  }

  /** Sets a key as another partition had it. */
  void set(Key key, @Nullable Placement placement) {
    Placement old = find(key);
    if (placement != null && !expired(placement.owner().id())) {
      place(key, old, placement.owner(), placement.epoch());
    } else if (old != null) {
      place(key, old, null, 0);
    }
  }

  /** Takes up what another partition knew when it handed keys over. */
  void raise(long epoch, Roster other) {
    lastEpoch = Math.max(lastEpoch, epoch);
    if (other.version() > roster.version()) {
      expire(other);
    }
  }

  /** Gives the key that was last looked up to a member, or frees it. */
  private void place(Key key, @Nullable Placement old, @Nullable Member owner, long epoch) {
    if (old != null) {
      count(holder(old.owner()), -1, -keys.bytes());
    }
    if (owner != null) {
      count(holder(owner), 1, keys.bytes());
    }
    keys.put(owner == null ? 0 : owner.id(), epoch);
    if (watcher != null) {
      watcher.accept(key, owner == null ? null : new Placement(owner, epoch, false));
    }
  }

  private Holder holder(Member member) {
    Holder holder = holders.get(member.id());
    if (holder == null) {
      holder = new Holder(member);
      holders.put(member.id(), holder);
    }
    return holder;
  }

  private void count(Holder holder, int moreKeys, int moreBytes) {
    holder.keys += moreKeys;
    holder.bytes += moreBytes;
    ownedKeys += moreKeys;
    ownedBytes += moreBytes;
    Invariant.check(holder.keys >= 0, "a member gives up only keys that it has");
  }

  boolean expired(long member) {
    return !holders.containsKey(member) && roster.expired(member);
  }

  Holdings holdings() {
    return holdings;
  }

  long lastEpoch() {
    return lastEpoch;
  }

  Roster roster() {
    return roster;
  }

  long rosterVersion() {
    return roster.version();
  }

  long ownedKeys() {
    return ownedKeys;
  }

  long keysOf(long member) {
    Holder holder = holders.get(member);
    return holder == null ? 0 : holder.keys;
  }

  int owners() {
    return holders.size();
  }

  List<Member> members() {
    return holders.values().stream().map(holder -> holder.member).toList();
  }

  /** Returns the memory that the owned keys need. */
  long ownedBytes() {
    return ownedBytes;
  }

  /** Whether a member's keys take as much memory as the average member's, or more. */
  boolean holdsMuch(long member) {
    Holder holder = holders.get(member);
    return holder != null && holder.bytes * holders.size() >= ownedBytes;
  }

  /** Visits the owned keys in one of the {@link KeyTable#SEGMENTS}. */
  void forEachIn(int segment, BiConsumer<Key, Placement> visitor) {
    keys.forEachIn(
        segment,
        (key, owner, epoch) -> {
          Holder holder = holders.get(owner);
          if (holder != null) {
            visitor.accept(
                Encodings.getKey(Buffer.copyOf(key)), new Placement(holder.member, epoch, false));
          }
        });
  }

  /** Gives the memory back. The table is not used again. */
  void discard() {
    keys.clear();
  }

  /** Does a little sweeping if it is worth it, and returns whether there is more to do. */
  boolean sweep() {
    // Once begun it goes on to half the threshold, or each further release would start it again.
    long freeKeys = keys.size() - ownedKeys;
    sweeping = freeKeys * KEYS_PER_FREE_KEY * (sweeping ? 2 : 1) > keys.size();
    if (sweeping) {
      keys.sweep(KEYS_PER_SWEEP);
    }
    return sweeping;
  }

  Role.Snapshot snapshot() {
    Buffer head = new Buffer(256);
    Wire.putNumber(head, lastEpoch);
    roster.write(head);
    Wire.putNumber(head, holders.size());
    for (Holder holder : holders.values()) {
      Member.put(head, holder.member);
      Wire.putNumber(head, holder.keys);
    }
    head.writeBytes(holdings.toBytes());
    KeyTable.Frozen frozen = keys.freeze();
    return directory -> {
      try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
        file.write(head);
        frozen.writeTo(file);
        file.sync();
      }
    };
  }

  static DirectoryTable restore(Path directory, DirectoryMemory memory, Holdings founding)
      throws IOException {
    try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
      Buffer head = file.require();
      DirectoryTable table = new DirectoryTable(memory, founding, 0);
      table.lastEpoch = Wire.getNumber(head);
      table.roster = Roster.get(head);
      for (int left = Wire.getCount(head); left > 0; left--) {
        table.holder(Member.get(head));
        // Its number of keys, which is counted again along with their bytes.
        Wire.getNumber(head);
      }
      table.holdings = founding.restored(head.toArray());
      table.keys = KeyTable.read(file, memory, table.holders::containsKey);
      table.recount();
      return table;
    }
  }

  private void recount() {
    for (int segment = 0; segment < KeyTable.SEGMENTS; segment++) {
      keys.forEachIn(
          segment,
          (key, owner, epoch) -> {
            Holder holder = holders.get(owner);
            if (holder != null) {
              count(holder, 1, Segment.OVERHEAD_BYTES + key.remaining());
            }
          });
    }
  }
}
