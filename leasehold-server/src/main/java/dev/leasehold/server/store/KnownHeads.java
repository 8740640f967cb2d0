package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.server.store.Steps.HeadsWere;
import dev.leasehold.server.store.Steps.Stage;
import dev.leasehold.store.Commit;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The heads that a batch of the log carries, in its {@link HeadsWere}. The leader has read them, so
 * no follower and no replay waits for its disk. They are decoded only if one is needed.
 *
 * <p>There is one for each key of the batch's claims, commits, prepares and stages, in that batch's
 * order. It is a byte of flags, and then whichever of the epoch, the version and the owner are not
 * what the step would suggest. So most take that one byte.
 */
final class KnownHeads {
  private static final int UNKNOWN = 0;
  private static final int ABSENT = 1;
  private static final int ONLY_CLAIMED = 2;
  private static final int WRITTEN = 3;
  private static final int KIND = 3;
  private static final int OTHER_EPOCH = 4;
  private static final int OTHER_VERSION = 8;
  private static final int OTHER_OWNER = 16;

  private final HeadsWere told;
  private final List<Message> steps;

  /** By claim key. The value is null for a key that had no record. */
  private @Nullable Map<ByteBuffer, @Nullable Head> decoded;

  /** A key of a step, and the head that it most likely has. */
  record Use(byte[] claimKey, long epoch, long version, long owner) {}

  KnownHeads(HeadsWere told, List<Message> steps) {
    this.told = told;
    this.steps = steps;
  }

  /** Adds the keys whose heads a step needs. The log's format rests on this list and its order. */
  static void addUses(Message step, List<Use> uses) {
    if (step instanceof CommitWrites writes) {
      addUses(writes.commit(), uses);
    } else if (step instanceof ClaimKey claim) {
      uses.add(new Use(Records.claimKey(claim.key()), claim.epoch(), 0, claim.owner()));
    } else if (step instanceof Prepare prepare) {
      addUses(prepare.part(), uses);
    } else if (step instanceof Stage stage) {
      addUses(stage.part(), uses);
    }
  }

  private static void addUses(Commit commit, List<Use> uses) {
    for (Commit.Write write : commit.writes()) {
      byte[] claimKey = Records.claimKey(write.key());
      uses.add(new Use(claimKey, write.epoch(), write.row().version() - 1, commit.member()));
    }
  }

  /** Returns the step that tells of these keys' heads, as far as they are in memory. */
  static HeadsWere tell(Heads heads, List<Use> uses) {
    Buffer out = new Buffer(2 * uses.size());
    for (int from = 0; from < uses.size(); from += Lookahead.MOST_KEYS) {
      List<Use> some = uses.subList(from, Math.min(uses.size(), from + Lookahead.MOST_KEYS));
      heads.touch(some.stream().map(Use::claimKey).toList());
      some.forEach(use -> put(out, use, heads));
    }
    return new HeadsWere(heads.wholeIndex(), out.toArray());
  }

  private static void put(Buffer out, Use use, Heads heads) {
    Head head = heads.peek(use.claimKey);
    if (head == null) {
      out.writeByte(heads.knows(use.claimKey) ? ABSENT : UNKNOWN);
      return;
    }
    out.writeByte(
        (head.landedNanos() == Head.NEVER ? ONLY_CLAIMED : WRITTEN)
            | (head.epoch() == use.epoch ? 0 : OTHER_EPOCH)
            | (head.version() == use.version ? 0 : OTHER_VERSION)
            | (head.owner() == use.owner ? 0 : OTHER_OWNER));
    if (head.epoch() != use.epoch) {
      Wire.putNumber(out, head.epoch());
    }
    if (head.version() != use.version) {
      Wire.putNumber(out, head.version());
    }
    if (head.owner() != use.owner) {
      Encodings.putOwner(out, head.owner());
    }
  }

  /** Whether it tells what a key's head is, given that the key has not changed since an index. */
  boolean tells(byte[] claimKey, long unchangedSince) {
    return told.index() >= unchangedSince && decoded().containsKey(ByteBuffer.wrap(claimKey));
  }

  /** Returns a head that it {@link #tells}, given a time by which the last commit had landed. */
  @Nullable Head get(byte[] claimKey, long landedNanos) {
    Head head = decoded().get(ByteBuffer.wrap(claimKey));
    // A key that is wrongly said to have a patch only costs its next read a look-up.
    return head == null || head.landedNanos() == Head.NEVER
        ? head
        : new Head(claimKey, head.epoch(), head.owner(), head.version(), landedNanos, true);
  }

  private Map<ByteBuffer, @Nullable Head> decoded() {
    if (decoded == null) {
      List<Use> uses = new ArrayList<>();
      steps.forEach(step -> addUses(step, uses));
      Map<ByteBuffer, @Nullable Head> all = new HashMap<>(2 * uses.size());
      Buffer in = new Buffer(told.heads());
      for (Use use : uses) {
        int flags = in.readUnsignedByte();
        if (flags != UNKNOWN) {
          all.put(ByteBuffer.wrap(use.claimKey), flags == ABSENT ? null : read(in, use, flags));
        }
      }
      if (in.isReadable()) {
        throw new MalformedException("a log entry has more heads than keys");
      }
      decoded = all;
    }
    return decoded;
  }

  private static Head read(Buffer in, Use use, int flags) {
    long epoch = (flags & OTHER_EPOCH) == 0 ? use.epoch : Wire.getNumber(in);
    long version = (flags & OTHER_VERSION) == 0 ? use.version : Wire.getNumber(in);
    long owner = (flags & OTHER_OWNER) == 0 ? use.owner : Encodings.getOwner(in);
    long landedNanos = (flags & KIND) == ONLY_CLAIMED ? Head.NEVER : 0;
    return new Head(use.claimKey, epoch, owner, version, landedNanos, false);
  }
}
