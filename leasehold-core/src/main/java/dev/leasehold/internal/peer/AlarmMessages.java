package dev.leasehold.internal.peer;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;

/** What owners and watchers say about alarms. Each is named by the call that set it. */
public final class AlarmMessages {
  public static final Message.Reader READER = Messages.declaredIn(AlarmMessages.class);

  private AlarmMessages() {}

  /** These alarms stand no more, so their keys may have changed. */
  @Tag(32)
  public record Ring(@Fixed List<Long> alarms) implements Message {}

  /**
   * The watcher counts on these alarms. It is answered by a {@link Ring}, if only an empty one. It
   * also says that the values which came with them have arrived.
   */
  @Tag(33)
  public record Check(@Fixed List<Long> alarms) implements Message {}
}
