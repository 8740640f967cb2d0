package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.Store;
import dev.leasehold.store.TimerQuery;
import java.util.List;

/** What a member asks a shard or a gateway about timers. */
public final class TimerMessages {
  static final Message.Reader READER = Messages.declaredIn(TimerMessages.class);

  private TimerMessages() {}

  /** Asks for {@link Store#readTimers}, about the keys that this map gives the shard. */
  @Tag(232)
  public record ReadDueTimers(TimerQuery.Due query, RangeMap map) implements Message {}

  /** Asks a key's shard for {@link Store#readTimers}. */
  @Tag(233)
  public record ReadKeyTimers(TimerQuery.OfKey query) implements Message {}

  /** Answers either. */
  @Tag(234)
  public record TimersRead(TimerQuery.Page page) implements Message {
    public static final TimersRead NONE = new TimersRead(new TimerQuery.Page(List.of(), null));
  }

  /** Asks a gateway for {@link Store#expectTimers}. It is answered by a verdict. */
  @Tag(235)
  public record ExpectTimers() implements Message {}
}
