package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/**
 * An operator's message to one replica, which answers with its {@link ReplicaStatus}.
 *
 * @param replicas the group's new replicas, for {@link Kind#SET_REPLICAS}
 */
record ReplicaOrder(Kind kind, List<Address> replicas) implements Message {
  private static final int TAG = 116;

  static final Message.Reader READER =
      (tag, in) ->
          tag == TAG
              ? new ReplicaOrder(
                  Wire.getEnum(in, List.of(Kind.values())), Wire.getList(in, Address::get))
              : null;

  enum Kind {
    STATUS,
    TRUST_DISK,
    /** Only the leader answers, and only once the change is committed. */
    SET_REPLICAS
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    Wire.putList(out.writeByte(kind.ordinal()), replicas, Address::put);
  }
}
