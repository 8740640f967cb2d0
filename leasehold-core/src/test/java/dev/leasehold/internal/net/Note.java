package dev.leasehold.internal.net;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;

/** A numbered message with a body of any size. */
record Note(long number, byte[] body) implements Message {
  static final int TAG = 200;
  static final Message.Reader READER =
      (tag, in) -> tag == TAG ? new Note(in.readLong(), Wire.getBytes(in)) : null;

  Note(long number) {
    this(number, new byte[0]);
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    Wire.putBytes(out.writeLong(number), body);
  }
}
