package dev.leasehold.lab.micro;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;

/** A message that the far node sends back: whole if it is small, and without its body if not. */
record Echo(long sentNanos, byte[] body, boolean mayBeOvertaken) implements Message {
  private static final int TAG = 254;

  static final Message.Reader READER =
      (tag, in) -> tag == TAG ? new Echo(in.readLong(), Wire.getBytes(in), true) : null;

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    Wire.putBytes(out.writeLong(sentNanos), body);
  }
}
