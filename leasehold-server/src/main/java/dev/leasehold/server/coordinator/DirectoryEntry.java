package dev.leasehold.server.coordinator;

import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * One entry of a partition's log: all that its leader decided in a turn.
 *
 * @param lowestEpoch no grant from here on has a lower one
 * @param changes each an {@link Acquire}, a {@link Release} or a {@link Roster}
 */
record DirectoryEntry(long wallMillis, long lowestEpoch, List<Message> changes) {
  private static final int ACQUIRE = 1;
  private static final int ACQUIRE_BY_SAME_MEMBER = 2;
  private static final int RELEASE = 3;
  private static final int ROSTER = 4;

  byte[] toBytes() {
    Buffer out = new Buffer(40 * changes.size() + 64);
    Wire.putNumber(out.writeByte(Blocks.VERSION), wallMillis);
    Wire.putNumber(out, lowestEpoch);
    long lastMember = 0;
    for (Message change : changes) {
      if (change instanceof Acquire acquire) {
        if (acquire.member().id() == lastMember) {
          out.writeByte(ACQUIRE_BY_SAME_MEMBER);
        } else {
          Member.put(out.writeByte(ACQUIRE), acquire.member());
          lastMember = acquire.member().id();
        }
        Encodings.putKey(out, acquire.key());
        Wire.putNumber(out, acquire.terms().replacing());
        Wire.putNumber(out, acquire.terms().above());
      } else {
        change.write(out.writeByte(change instanceof Release ? RELEASE : ROSTER));
      }
    }
    return out.toArray();
  }

  static DirectoryEntry of(byte[] bytes) {
    Buffer in = new Buffer(bytes);
    Blocks.checkVersion("a directory entry", in.readUnsignedByte());
    DirectoryEntry entry =
        new DirectoryEntry(Wire.getNumber(in), Wire.getNumber(in), new ArrayList<>());
    Member member = null;
    while (in.isReadable()) {
      int kind = in.readByte();
      if (kind == ACQUIRE) {
        member = Member.get(in);
      }
      if (member != null && (kind == ACQUIRE || kind == ACQUIRE_BY_SAME_MEMBER)) {
        Key key = Encodings.getKey(in);
        entry.changes.add(
            new Acquire(key, member, new Terms(Wire.getNumber(in), Wire.getNumber(in), 0)));
      } else if (kind == RELEASE) {
        entry.changes.add(new Release(Encodings.getKey(in), Wire.getNumber(in)));
      } else if (kind == ROSTER) {
        entry.changes.add(Roster.get(in));
      } else {
        throw new MalformedException("a directory change of kind " + kind);
      }
    }
    return entry;
  }
}
