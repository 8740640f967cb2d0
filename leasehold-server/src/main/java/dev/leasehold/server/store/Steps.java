package dev.leasehold.server.store;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.shard.CommitForm;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The log carries batches of steps, in {@link Pieces}. A step is either a request as it arrived (a
 * claim, commit, prepare, poll, finish, fence, load or setting of history) or one of these, which
 * only a shard's own leader makes.
 */
final class Steps {
  private static final int DECIDE_FLAGGED = 106;
  private static final int DECIDE_PATCHES = 107;
  private static final int DECIDE = 108;
  private static final int FORGET = 109;
  private static final int TICK = 110;
  private static final int PURGE = 111;
  private static final int STAGE = 204;

  static final Message.Reader READER =
      ShardRole.READER.or(Kinds.steps()).or(Messages.declaredIn(Steps.class)).or(Steps::read);

  private Steps() {}

  private static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case DECIDE -> getDecide(in, CommitForm.WHOLE);
      case DECIDE_PATCHES -> getDecide(in, CommitForm.PATCHES);
      case DECIDE_FLAGGED -> getDecide(in, CommitForm.FLAGGED);
      case STAGE -> new Stage(Attempt.read(in), getPart(in), getShards(in));
      case FORGET -> new Forget(Attempt.read(in));
      case TICK -> new Tick(in.readLong(), in.readLong());
      case PURGE -> new Purge(Encodings.getKey(in), Wire.getNumber(in));
      default -> null;
    };
  }

  private static Decide getDecide(Buffer in, CommitForm form) {
    return new Decide(Attempt.read(in), form.get(in), getShards(in));
  }

  static void putPart(Buffer out, Commit part) {
    CommitForm.put(out.writeByte(CommitForm.of(part).ordinal()), part);
  }

  static Commit getPart(Buffer in) {
    return Wire.getEnum(in, List.of(CommitForm.values())).get(in);
  }

  static void putShards(Buffer out, List<Integer> shards) {
    Wire.putList(out, shards, (to, shard) -> Wire.putNumber(to, shard));
  }

  static List<Integer> getShards(Buffer in) {
    return Wire.getList(in, item -> Math.toIntExact(Wire.getNumber(item)));
  }

  /**
   * Commits an attempt that all other shards have prepared, if the home's own part fits. Only
   * leaders before 0.8.0 log it.
   */
  record Decide(Attempt attempt, Commit part, List<Integer> others) implements Message {
    @Override
    public int tag() {
      return switch (CommitForm.of(part)) {
        case WHOLE -> DECIDE;
        case PATCHES -> DECIDE_PATCHES;
        case FLAGGED -> DECIDE_FLAGGED;
        case ATTACHED -> throw new IllegalStateException("Attachments are newer than this step");
      };
    }

    @Override
    public void write(Buffer out) {
      attempt.write(out);
      CommitForm.put(out, part);
      putShards(out, others);
    }
  }

  /** Prepares the home's own part, and records which shards have the others. */
  record Stage(Attempt attempt, Commit part, List<Integer> others) implements Message {
    @Override
    public int tag() {
      return STAGE;
    }

    @Override
    public void write(Buffer out) {
      attempt.write(out);
      putPart(out, part);
      putShards(out, others);
    }
  }

  /** Drops the decision on an attempt that all other shards have finished. */
  record Forget(Attempt attempt) implements Message {
    @Override
    public int tag() {
      return FORGET;
    }

    @Override
    public void write(Buffer out) {
      attempt.write(out);
    }
  }

  /** Raises the shard's time and its horizon to at least these. */
  record Tick(long timeMillis, long horizonMillis) implements Message {
    /** Changes nothing, but shows that its proposer led, and that all before it is applied. */
    static final Tick BARRIER = new Tick(0, 0);

    @Override
    public int tag() {
      return TICK;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(timeMillis).writeLong(horizonMillis);
    }
  }

  /**
   * Lowers the shard's time to at most this. It waits for level 0.10. The horizon is always {@code
   * Long.MAX_VALUE}, since 0.10.0 would lower its own to it.
   */
  @Tag(219)
  record SetBack(long timeMillis, long horizonMillis) implements Message {}

  /** Begins to note the dates of the requests that land. It waits for level 0.11. */
  @Tag(225)
  record WatchDates() implements Message {}

  /**
   * Lowers the horizon to this, or to the latest date that has been noted since {@link WatchDates}.
   * No row had a later one at that step, and no purged key.
   */
  @Tag(226)
  record LowerHorizon(long horizonMillis) implements Message {}

  /**
   * Ends a batch, and changes nothing. It holds the {@link KnownHeads} of the batch's keys, as they
   * were at some point after the entry with this index, and before the batch.
   */
  @Tag(660)
  record HeadsWere(long index, byte[] heads) implements Message {}

  /** Removes a key, if it is still idle and at this version. */
  record Purge(Key key, long version) implements Message {
    @Override
    public int tag() {
      return PURGE;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, version);
    }
  }
}
