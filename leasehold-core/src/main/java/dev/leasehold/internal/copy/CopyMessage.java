package dev.leasehold.internal.copy;

import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.List;

/** What owners and readers say about copies. */
public sealed interface CopyMessage extends Message {
  Message.Reader READER = Messages.declaredIn(CopyMessage.class);

  /** Tells a member that has just read a key that its owner would grant a copy. */
  @Tag(25)
  record Invite(long owner, Key key) implements CopyMessage {}

  /** A key, and the version of it that a reader has; -1 if it has none. */
  record Held(Key key, @Fixed long version) {}

  /**
   * Asks for leases on copies.
   *
   * @param gatherer the owner at which the reader would rather renew all of its copies
   */
  @Tag(26)
  record Renew(@Fixed long number, long owner, Member gatherer, List<Held> copies)
      implements CopyMessage {}

  /** The answer about one copy. Only a {@link Kind#CHANGED} one has a version and a value. */
  record Grant(Kind kind, long version, Value value) {
    static final Grant SAME = new Grant(Kind.SAME, 0, Value.ABSENT);
    static final Grant LATER = new Grant(Kind.LATER, 0, Value.ABSENT);
    static final Grant NEVER = new Grant(Kind.NEVER, 0, Value.ABSENT);

    private static final List<Kind> KINDS = List.of(Kind.values());

    /** The first two grant a lease. The ordinals are sent. */
    public enum Kind {
      SAME,
      CHANGED,
      /** The key is busy. */
      LATER,
      /** The key is elsewhere, or is written too often. */
      NEVER
    }

    static void put(Buffer out, Grant grant) {
      out.writeByte(grant.kind.ordinal());
      if (grant.kind == Kind.CHANGED) {
        Value.put(out.writeLong(grant.version), grant.value);
      }
    }

    static Grant get(Buffer in) {
      return switch (Wire.getEnum(in, KINDS)) {
        case SAME -> SAME;
        case CHANGED -> new Grant(Kind.CHANGED, in.readLong(), Value.get(in));
        case LATER -> LATER;
        case NEVER -> NEVER;
      };
    }
  }

  /**
   * Answers a {@link Renew}, copy by copy. Each lease counts from when that was sent.
   *
   * @param gathers whether the owner has room for more keys that have copies
   */
  @Tag(27)
  record Renewed(@Fixed long number, long leaseMillis, boolean gathers, List<Grant> grants)
      implements CopyMessage {}

  /** Ends the reader's lease on a copy, and any that is on its way to it. */
  @Tag(28)
  record Revoke(Key key, @Fixed long number) implements CopyMessage {}

  /** Answers a {@link Revoke}. */
  @Tag(29)
  record Revoked(Key key, @Fixed long number) implements CopyMessage {}
}
