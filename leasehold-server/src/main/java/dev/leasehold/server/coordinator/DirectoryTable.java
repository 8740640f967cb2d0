package dev.leasehold.server.coordinator;

import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.lease.LeaseMessages.Roster;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.replication.Role;
import dev.leasehold.store.Key;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.util.collection.LongObjectHashMap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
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

  private final LongObjectHashMap<Holder> holders = new LongObjectHashMap<>();
  private KeyTable keys;
  private Roster roster = new Roster(0, 1, List.of());
  private long lastEpoch;
  private long ownedKeys;
  private boolean sweeping;

  /** A live member that has been granted a key here. */
  private static final class Holder {
    final Member member;
    long keys;

    Holder(Member member) {
      this.member = member;
    }
  }

  DirectoryTable(long seed) {
    keys = new KeyTable(seed, holders::containsKey);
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
    if (expired(member.id()) || !grantable(old, acquire)) {
      return 0;
    }
    if (old != null) {
      count(old.owner(), -1);
    }
    count(member, 1);
    lastEpoch = Math.max(lastEpoch, acquire.terms().above()) + 1;
    keys.put(member.id(), lastEpoch);
    audit.record(
        new Audit.Granted(
            wallMillis, acquire.key(), member.id(), lastEpoch, old == null ? 0 : old.epoch()));
    return lastEpoch;
  }

  private void release(Release release, long wallMillis, Audit audit) {
    Placement old = find(release.key());
    if (old != null && old.epoch() == release.epoch()) {
      count(old.owner(), -1);
      keys.put(0, 0);
      audit.record(new Audit.Released(wallMillis, release.key(), old.owner().id(), old.epoch()));
    }
  }

  private void expire(Roster newer) {
    roster = newer;
    for (Holder holder : List.copyOf(holders.values())) {
      if (newer.expired(holder.member.id())) {
        holders.remove(holder.member.id());
        ownedKeys -= holder.keys;
      }
    }
  }

  private void count(Member member, long change) {
    Holder holder = holders.get(member.id());
    if (holder == null) {
      holder = new Holder(member);
      holders.put(member.id(), holder);
    }
    holder.keys += change;
    ownedKeys += change;
  }

  boolean expired(long member) {
    return !holders.containsKey(member) && roster.expired(member);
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

  long heapBytes() {
    return keys.heapBytes();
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
    ByteBuf head = Unpooled.buffer();
    Wire.putNumber(head, lastEpoch);
    roster.write(head);
    Wire.putNumber(head, holders.size());
    for (Holder holder : holders.values()) {
      Member.put(head, holder.member);
      Wire.putNumber(head, holder.keys);
    }
    KeyTable.Frozen frozen = keys.freeze();
    return directory -> {
      try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
        file.write(head);
        frozen.writeTo(file);
        file.sync();
      }
    };
  }

  static DirectoryTable restore(Path directory) throws IOException {
    try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
      ByteBuf head = file.require();
      DirectoryTable table = new DirectoryTable(0);
      table.lastEpoch = Wire.getNumber(head);
      table.roster = Roster.get(head);
      for (int left = Wire.getCount(head); left > 0; left--) {
        table.count(Member.get(head), Wire.getNumber(head));
      }
      table.keys = KeyTable.read(file, table.holders::containsKey);
      return table;
    }
  }
}
