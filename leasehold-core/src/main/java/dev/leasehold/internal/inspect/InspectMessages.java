package dev.leasehold.internal.inspect;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's command asks a member, and the answers. A member also answers a shard's {@code
 * ReadKey} and {@code FindReceipt} from its own store, which the command may have no way to reach.
 */
public final class InspectMessages {
  /** The most keys that one member names in {@link HotKeys} for each {@link KeyRate.Order}. */
  public static final int MAX_HOT_KEYS = 200;

  public static final Message.Reader READER = Messages.declaredIn(InspectMessages.class);

  private InspectMessages() {}

  /** Asks for a {@link Description}. */
  @Tag(144)
  public record Describe() implements Message {}

  /**
   * A member's size and activity. The last three count from its process's start.
   *
   * @param member its id; 0 while it has none
   * @param busyKeys keys with a call, a commit or a loan under way
   */
  @Tag(145)
  @Fixed
  public record Description(
      long member,
      long keys,
      long bytes,
      long maxBytes,
      long busyKeys,
      long moves,
      long evictions,
      long expiries)
      implements Message {}

  /** Asks for an {@link Explanation}. */
  @Tag(146)
  public record Explain(Key key) implements Message {}

  /**
   * What a member is doing with a key, if anything, and the times that it remembers giving it up.
   */
  @Tag(147)
  public record Explanation(@Nullable Holding holding, List<Departure> departures)
      implements Message {}

  /** Asks a member to count its keys' calls for a while, and then to answer {@link HotKeys}. */
  @Tag(148)
  public record Watch() implements Message {}

  /** A member's busiest keys, by any of the orders. */
  @Tag(149)
  public record HotKeys(List<KeyRate> rates) implements Message {}

  /**
   * Has a member free a key, unless it has it at a later epoch. It is answered as {@link Explain}.
   */
  @Tag(150)
  @Fixed
  public record Evict(Key key, long member, long epoch) implements Message {}

  /** Asks for a member's {@link SlowCalls} of the last so many milliseconds. */
  @Tag(990)
  public record AskSlowCalls(long millis, int limit) implements Message {}

  /**
   * The slow calls that a member's own callers have made.
   *
   * @param microsByPhase the sums of all of them, by the phases' ordinals
   */
  @Tag(991)
  public record SlowCalls(long calls, List<Long> microsByPhase, List<SlowNote> slowest)
      implements Message {}
}
