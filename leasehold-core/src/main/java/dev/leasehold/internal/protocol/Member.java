package dev.leasehold.internal.protocol;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;

/** One incarnation of a service process. Its id is positive and never reused. */
public record Member(long id, Address address) {
  public static void put(Buffer out, Member member) {
    Wire.putNumber(out, member.id);
    Address.put(out, member.address);
  }

  public static Member get(Buffer in) {
    return new Member(Wire.getNumber(in), Address.get(in));
  }
}
