package dev.leasehold.internal.peer;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.Key;
import java.util.List;

/** How a member finds another whose build knows a field that its own lacks. */
public final class HandOverMessages {
  public static final Message.Reader READER = Messages.declaredIn(HandOverMessages.class);

  private HandOverMessages() {}

  /**
   * Asks whether the receiver could run a procedure on the values that some keys have now.
   *
   * @param key the one of them that has the field
   * @param fields the hash code of the sender's description of what it does not know
   * @param take whether the receiver should then take that key
   */
  @Tag(43)
  public record CanYouRun(
      @Fixed long search,
      Signature procedure,
      List<Key> keys,
      Key key,
      @Fixed int fields,
      boolean take)
      implements Message {}

  /** Answers {@link CanYouRun}. */
  @Tag(44)
  public record AbilityIs(@Fixed long search, Ability ability) implements Message {}

  /** What a member can do about the call. The ordinals are sent. */
  public enum Ability {
    /** It lacks the procedure or the same fields, and will for as long as it runs. */
    NEVER,
    NOT_NOW,
    ABLE,
    /** It is able, and owns the key now. */
    TAKEN
  }
}
