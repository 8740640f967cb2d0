package dev.leasehold.internal.peer;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** What owners and watchers say about alarms. Each is named by the call that set it. */
public final class AlarmMessages {
  public static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case Ring.TAG -> new Ring(Wire.getList(in, Buffer::readLong));
            case Check.TAG -> new Check(Wire.getList(in, Buffer::readLong));
            default -> null;
          };

  private AlarmMessages() {}

  private interface AboutAlarms extends Message {
    List<Long> alarms();

    @Override
    default void write(Buffer out) {
      Wire.putList(out, alarms(), Buffer::writeLong);
    }
  }

  /** These alarms stand no more, so their keys may have changed. */
  public record Ring(List<Long> alarms) implements AboutAlarms {
    static final int TAG = 32;

    @Override
    public int tag() {
      return TAG;
    }
  }

  /** The watcher counts on these alarms. It is answered by a {@link Ring}, if only an empty one. */
  public record Check(List<Long> alarms) implements AboutAlarms {
    static final int TAG = 33;

    @Override
    public int tag() {
      return TAG;
    }
  }
}
