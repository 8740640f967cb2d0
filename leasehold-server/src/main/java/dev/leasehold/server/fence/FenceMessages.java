package dev.leasehold.server.fence;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.reshape.Move;
import org.jspecify.annotations.Nullable;

/** How the lease group's leader reads and raises a shard's fence. These have tags 210-212. */
public final class FenceMessages {
  public static final Message.Reader READER = Messages.declaredIn(FenceMessages.class);

  private FenceMessages() {}

  /**
   * Asks a shard for {@link FenceIs}. A follower of the lease group asks its leader the same, and
   * is answered only while that knows the store's fence to be their own.
   */
  @Tag(210)
  public record AskFence() implements Message {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_8) ? this : null;
    }
  }

  /**
   * The coordinator that a shard serves. As a request and as a log step, it replaces a fence of a
   * strictly lower generation. It is answered with {@link FenceIs} either way.
   *
   * @param coordinator a random number, which tells apart two that have chosen one generation
   */
  @Tag(211)
  public record Fence(int generation, @Fixed long coordinator) implements Message {
    /** That of a shard which has never been fenced. */
    public static final Fence NONE = new Fence(0, 0);

    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_8) ? this : null;
    }
  }

  /**
   * How a shard stands.
   *
   * @param highest the highest generation of its fence and of the claims that it has taken since
   * @param blank whether no key has ever been claimed, loaded or moved there
   * @param sealed the move whose keys its target may be serving already, though the map lags
   */
  @Tag(212)
  public record FenceIs(
      Fence fence, int highest, boolean blank, RangeMap map, @Nullable Move sealed)
      implements Message {}
}
