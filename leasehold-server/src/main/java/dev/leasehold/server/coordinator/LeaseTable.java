package dev.leasehold.server.coordinator;

import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.coordinator.LeaseEntry.Admit;
import dev.leasehold.server.coordinator.LeaseEntry.Change;
import dev.leasehold.server.coordinator.LeaseEntry.End;
import dev.leasehold.server.coordinator.LeaseEntry.Silence;
import dev.leasehold.server.coordinator.LeaseEntry.StopRenewing;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The lease group's replicated state: who is a member. It changes only by log entries. */
final class LeaseTable {
  private static final String FILE = "leases";
  private static final String FORMAT = "Leasehold lease snapshot";
  private static final String MARK_FILE = "store-mark";
  private static final String MARK_FORMAT = "Leasehold store mark";

  private final NavigableMap<Long, Holder> holders = new TreeMap<>();
  private final Map<Long, Holder> byNonce = new HashMap<>();
  private long nextMember = 1;
  private long rosterVersion;
  private long expiries;
  private byte[] storeMark = {};
  private long storeMarkedMillis;
  private Level level = Level.OLDEST;

  /** The lowest id that was issued at that level. */
  private long levelSinceMember;

  /** A member that has a lease. */
  static final class Holder {
    final Member member;
    final long nonce;

    /** How much of the lease is known to have passed; a new leader counts on from here. */
    long silentNanos;

    boolean revoked;

    Holder(Member member, long nonce) {
      this.member = member;
      this.nonce = nonce;
    }
  }

  void apply(LeaseEntry entry, Audit audit) {
    for (Change change : entry.changes()) {
      if (change instanceof Admit admit && !byNonce.containsKey(admit.nonce())) {
        nextMember = Math.max(nextMember, admit.lowestId());
        // So that a roster of this generation outranks all earlier ones.
        rosterVersion = Math.max(rosterVersion, admit.lowestId());
        Member member = new Member(nextMember++, admit.address());
        add(new Holder(member, admit.nonce()));
        audit.record(new Audit.Joined(entry.wallMillis(), member));
      } else if (change instanceof Silence silence) {
        update(silence.member(), holder -> holder.silentNanos = silence.nanos());
      } else if (change instanceof StopRenewing stop) {
        update(stop.member(), holder -> holder.revoked = true);
      } else if (change instanceof End end && holders.containsKey(end.member())) {
        byNonce.remove(holders.remove(end.member()).nonce);
        rosterVersion++;
        expiries += end.left() ? 0 : 1;
        audit.record(new Audit.Expired(entry.wallMillis(), end.member(), end.left()));
      } else if (change instanceof LeaseEntry.ReplaceMark mark
          && Arrays.equals(mark.expected(), storeMark)) {
        storeMark = mark.next();
        storeMarkedMillis = entry.wallMillis();
      } else if (change instanceof LeaseEntry.RaiseLevel raise && !level.has(raise.level())) {
        level = raise.level();
        levelSinceMember = nextMember;
      }
    }
    audit.flush();
  }

  private void add(Holder holder) {
    Invariant.check(
        holder.member.id() < nextMember && !holders.containsKey(holder.member.id()),
        "a member's id is issued once");
    holders.put(holder.member.id(), holder);
    byNonce.put(holder.nonce, holder);
  }

  private void update(long member, Consumer<Holder> action) {
    Holder holder = holders.get(member);
    if (holder != null) {
      action.accept(holder);
    }
  }

  @Nullable Holder joinedWith(long nonce) {
    return byNonce.get(nonce);
  }

  @Nullable Holder find(long member) {
    return holders.get(member);
  }

  @Nullable Holder find(Identity identity) {
    Holder holder = byNonce.get(identity.nonce());
    return holder != null && holder.member.id() == identity.member() ? holder : null;
  }

  /** Returns the members in order of id. */
  Collection<Holder> holders() {
    return holders.values();
  }

  /** Returns those whose ids are this or higher. */
  Collection<Holder> holdersFrom(long member) {
    return holders.tailMap(member, true).values();
  }

  /** Whether nobody has ever been admitted. */
  boolean isNew() {
    return nextMember == 1;
  }

  /** Returns what every process of the cluster can read. */
  Level level() {
    return level;
  }

  /** Whether the level has risen since a member was admitted. */
  boolean predatesLevel(Holder holder) {
    return holder.member.id() < levelSinceMember;
  }

  long nextMember() {
    return nextMember;
  }

  long rosterVersion() {
    return rosterVersion;
  }

  long expiries() {
    return expiries;
  }

  /** Returns what an external store last asked to have remembered; empty if nothing. */
  byte[] storeMark() {
    return storeMark;
  }

  long storeMarkedMillis() {
    return storeMarkedMillis;
  }

  Roster roster() {
    return new Roster(rosterVersion, nextMember, List.copyOf(holders.keySet()));
  }

  Role.Snapshot snapshot() {
    Buffer out = new Buffer(256);
    Wire.putNumber(out, nextMember);
    Wire.putNumber(out, rosterVersion);
    Wire.putNumber(out, expiries);
    Wire.putNumber(out, holders.size());
    for (Holder holder : holders.values()) {
      Member.put(out, holder.member);
      Wire.putNumber(out.writeLong(holder.nonce), holder.silentNanos);
      out.writeBoolean(holder.revoked);
    }
    if (level != Level.OLDEST) {
      Wire.putNumber(out.writeByte(level.ordinal()), levelSinceMember);
    }

    Buffer mark = new Buffer(256);
    if (storeMark.length > 0) {
      Wire.putBytes(mark, storeMark);
      Wire.putNumber(mark, storeMarkedMillis);
    }
    return directory -> {
      if (mark.isReadable()) {
        try (Blocks file = Blocks.append(directory.resolve(MARK_FILE), MARK_FORMAT)) {
          file.write(mark);
          file.sync();
        }
      }
      try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
        file.write(out);
        file.sync();
      }
    };
  }

  static LeaseTable restore(Path directory) throws IOException {
    try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
      Buffer in = file.require();
      LeaseTable table = new LeaseTable();
      table.nextMember = Wire.getNumber(in);
      table.rosterVersion = Wire.getNumber(in);
      table.expiries = Wire.getNumber(in);
      for (int left = Wire.getCount(in); left > 0; left--) {
        Holder holder = new Holder(Member.get(in), in.readLong());
        holder.silentNanos = Wire.getNumber(in);
        holder.revoked = in.readBoolean();
        table.add(holder);
      }
      // An earlier release may have left a single byte here, which means nothing now.
      if (in.readableBytes() > 1) {
        table.level = Level.common(in.readUnsignedByte());
        table.levelSinceMember = Wire.getNumber(in);
      }
      table.restoreMark(directory.resolve(MARK_FILE));
      return table;
    }
  }

  private void restoreMark(Path path) throws IOException {
    if (Files.exists(path)) {
      try (Blocks file = Blocks.read(path, MARK_FORMAT)) {
        Buffer in = file.require();
        storeMark = Wire.getBytes(in);
        storeMarkedMillis = Wire.getNumber(in);
      }
    }
  }
}
