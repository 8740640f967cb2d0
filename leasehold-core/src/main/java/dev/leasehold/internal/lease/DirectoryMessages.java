package dev.leasehold.internal.lease;

import dev.leasehold.Limits;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/** What members and operators say to a directory partition, and what it says to them. */
public final class DirectoryMessages {
  private static final int ACQUIRE = 64;
  private static final int LOCATE = 65;
  private static final int PLACED = 66;
  private static final int RELEASE = 67;
  private static final int DONE = 68;
  private static final int STOP_WAITING = 69;
  private static final int RECALL = 70;
  private static final int COUNT_KEYS = 71;
  private static final int KEY_COUNTS = 72;
  private static final int CROWDED = 73;
  private static final int GUESS = 74;
  private static final int LOOK = 75;
  private static final int VACANT = 76;

  private DirectoryMessages() {}

  static @Nullable Message read(int tag, Buffer in) {
    return switch (tag) {
      case ACQUIRE -> Acquire.get(in);
      case LOCATE -> new Locate(getKey(in));
      case PLACED ->
          new Placed(
              in.readBoolean()
                  ? new Placement(Member.get(in), Wire.getNumber(in), in.readBoolean())
                  : null);
      case RELEASE -> Release.get(in);
      case DONE -> new Done();
      case STOP_WAITING -> new StopWaiting(getKey(in), Wire.getNumber(in), Wire.getNumber(in));
      case RECALL -> new Recall(getKey(in), Wire.getNumber(in), Wire.getNumber(in));
      case CROWDED -> new Crowded(Wire.getNumber(in), Wire.getNumber(in));
      case GUESS -> new Guess(getKey(in));
      case LOOK -> new Look(Acquire.get(in));
      case VACANT -> new Vacant(Wire.getNumber(in));
      case COUNT_KEYS -> new CountKeys();
      case KEY_COUNTS ->
          new KeyCounts(
              Wire.getNumber(in),
              Wire.getNumber(in),
              Wire.getNumber(in),
              Wire.getNumber(in),
              Wire.getNumber(in));
      default -> null;
    };
  }

  /** An oversized key must be turned away here: in the log, it would stop every replica. */
  private static Key getKey(Buffer in) {
    int start = in.readerIndex();
    Key key = Encodings.getKey(in);
    if (in.readerIndex() - start > Limits.MAX_KEY_BYTES + Limits.MAX_NAME_BYTES + 4) {
      throw new MalformedException("a key of " + (in.readerIndex() - start) + " bytes");
    }
    return key;
  }

  /** See {@link Directory#acquire}. It is answered with {@link Placed}. */
  public record Acquire(Key key, Member member, Terms terms) implements Message {
    static Acquire get(Buffer in) {
      return new Acquire(
          getKey(in),
          Member.get(in),
          new Terms(Wire.getNumber(in), Wire.getNumber(in), Wire.getNumber(in)));
    }

    @Override
    public int tag() {
      return ACQUIRE;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Member.put(out, member);
      Wire.putNumber(out, terms.replacing());
      Wire.putNumber(out, terms.above());
      Wire.putNumber(out, terms.silentMember());
    }
  }

  /** See {@link Directory#look}. It is answered with {@link Vacant}, or as its acquire. */
  public record Look(Acquire acquire) implements Message {
    @Override
    public int tag() {
      return LOOK;
    }

    @Override
    public void write(Buffer out) {
      acquire.write(out);
    }

    @Override
    public Message at(Level level) {
      return level.has(Level.V0_5) ? this : acquire;
    }
  }

  /** The key was free when this was the partition's last epoch. */
  public record Vacant(long epoch) implements Message {
    @Override
    public int tag() {
      return VACANT;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, epoch);
    }
  }

  /** See {@link Locator#locate}. It is answered with {@link Placed}. */
  public record Locate(Key key) implements Message {
    @Override
    public int tag() {
      return LOCATE;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
    }
  }

  /** See {@link Locator#guess}. Any replica answers it, with {@link Placed}. */
  public record Guess(Key key) implements Message {
    @Override
    public int tag() {
      return GUESS;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
    }
  }

  /** Who has the key. Only a look-up can be told that nobody does. */
  public record Placed(@Nullable Placement placement) implements Message {
    @Override
    public int tag() {
      return PLACED;
    }

    @Override
    public void write(Buffer out) {
      out.writeBoolean(placement != null);
      if (placement != null) {
        Member.put(out, placement.owner());
        Wire.putNumber(out, placement.epoch());
        out.writeBoolean(placement.granted());
      }
    }
  }

  /** See {@link Directory#release}. It is answered with {@link Done}. */
  public record Release(Key key, long epoch) implements Message {
    static Release get(Buffer in) {
      return new Release(getKey(in), Wire.getNumber(in));
    }

    @Override
    public int tag() {
      return RELEASE;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, epoch);
    }
  }

  /** The request needs no resend. */
  public record Done() implements Message {
    @Override
    public int tag() {
      return DONE;
    }

    @Override
    public void write(Buffer out) {}
  }

  /**
   * Withdraws an {@link Acquire} that waits for a silent owner, so that the key is neither recalled
   * nor granted for it. It is answered with {@link Done}.
   */
  public record StopWaiting(Key key, long member, long silentMember) implements Message {
    @Override
    public int tag() {
      return STOP_WAITING;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, member);
      Wire.putNumber(out, silentMember);
    }
  }

  /** Asks an owner to release a key. It is repeated until the owner does. No envelope. */
  public record Recall(Key key, long member, long epoch) implements Message {
    @Override
    public int tag() {
      return RECALL;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      Wire.putNumber(out, member);
      Wire.putNumber(out, epoch);
    }
  }

  /** See {@link Directory.Listener#crowded}. No envelope. */
  public record Crowded(long member, long keys) implements Message {
    @Override
    public int tag() {
      return CROWDED;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, member);
      Wire.putNumber(out, keys);
    }
  }

  /** Asks a partition's leader for its {@link KeyCounts}. */
  public record CountKeys() implements Message {
    @Override
    public int tag() {
      return COUNT_KEYS;
    }

    @Override
    public void write(Buffer out) {}
  }

  /**
   * A partition's keys that have a live owner, and its requests that wait for a silent one. The
   * other counts are of this replica's work as leader since it started.
   */
  public record KeyCounts(long keys, long waiters, long grants, long lookups, long recalls)
      implements Message {
    @Override
    public int tag() {
      return KEY_COUNTS;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, keys);
      Wire.putNumber(out, waiters);
      Wire.putNumber(out, grants);
      Wire.putNumber(out, lookups);
      Wire.putNumber(out, recalls);
    }
  }
}
