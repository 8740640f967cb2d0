package dev.leasehold.server.replication;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** The groups that a server knows to have had a leader. It is both a request and its answer. */
public record StartedGroups(List<String> names) implements Message {
  private static final int TAG = 118;

  public static final Message.Reader READER =
      (tag, in) -> tag == TAG ? new StartedGroups(Wire.getList(in, Wire::getString)) : null;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    Wire.putList(out, names, Wire::putString);
  }
}
