package dev.leasehold.internal.lease;

import dev.leasehold.Limits;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/** What members and operators say to a directory partition, and what it says to them. */
public final class DirectoryMessages {
  static final Message.Reader READER = Messages.declaredIn(DirectoryMessages.class);

  private DirectoryMessages() {}

  /** An oversized key must be turned away here: in the log, it would stop every replica. */
  private static void check(Key key) {
    int most = Limits.MAX_KEY_BYTES + Limits.MAX_NAME_BYTES;
    // No character takes more than three bytes, so an ordinary key need not be encoded.
    if (key.table().length() + key.name().length() > most / 3
        && Text.utf8Bytes(key.table()) + Text.utf8Bytes(key.name()) > most) {
      throw new MalformedException("a key of more than " + most + " bytes");
    }
  }

  /** See {@link Directory#acquire}. It is answered with {@link Placed}. */
  @Tag(64)
  public record Acquire(Key key, Member member, Terms terms) implements Message {
    public Acquire {
      check(key);
    }
  }

  /** See {@link Directory#look}. It is answered with {@link Vacant}, or as its acquire. */
  @Tag(75)
  public record Look(Acquire acquire) implements Message {}

  /** The key was free when this was the partition's last epoch. */
  @Tag(76)
  public record Vacant(long epoch) implements Message {}

  /** See {@link Locator#locate}. It is answered with {@link Placed}. */
  @Tag(65)
  public record Locate(Key key) implements Message {
    public Locate {
      check(key);
    }
  }

  /** See {@link Locator#guess}. Any replica answers it, with {@link Placed}. */
  @Tag(74)
  public record Guess(Key key) implements Message {
    public Guess {
      check(key);
    }
  }

  /** Who has the key. Only a look-up can be told that nobody does. */
  @Tag(66)
  public record Placed(@Nullable Placement placement) implements Message {}

  /** See {@link Directory#release}. It is answered with {@link Done}. */
  @Tag(67)
  public record Release(Key key, long epoch) implements Message {
    public Release {
      check(key);
    }
  }

  /** The request needs no resend. */
  @Tag(68)
  public record Done() implements Message {}

  /**
   * Withdraws an {@link Acquire} that waits for a silent owner, so that the key is neither recalled
   * nor granted for it. It is answered with {@link Done}.
   */
  @Tag(69)
  public record StopWaiting(Key key, long member, long silentMember) implements Message {
    public StopWaiting {
      check(key);
    }
  }

  /** Asks an owner to release a key. It is repeated until the owner does. No envelope. */
  @Tag(70)
  public record Recall(Key key, long member, long epoch) implements Message {}

  /** See {@link Directory.Listener#crowded}. No envelope. */
  @Tag(73)
  public record Crowded(long member, long keys) implements Message {}

  /** Asks a partition's leader for its {@link KeyCounts}. */
  @Tag(71)
  public record CountKeys() implements Message {}

  /**
   * A partition's keys that have a live owner, and its requests that wait for a silent one. The
   * other counts are of this replica's work as leader since it started.
   */
  @Tag(72)
  public record KeyCounts(long keys, long waiters, long grants, long lookups, long recalls)
      implements Message {}
}
