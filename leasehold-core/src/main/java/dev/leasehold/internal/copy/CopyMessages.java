package dev.leasehold.internal.copy;

import dev.leasehold.internal.copy.CopyMessage.Grant;
import dev.leasehold.internal.copy.CopyMessage.Held;
import dev.leasehold.internal.copy.CopyMessage.Invite;
import dev.leasehold.internal.copy.CopyMessage.Renew;
import dev.leasehold.internal.copy.CopyMessage.Renewed;
import dev.leasehold.internal.copy.CopyMessage.Revoke;
import dev.leasehold.internal.copy.CopyMessage.Revoked;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;

/** Reads each {@link CopyMessage}. */
public final class CopyMessages {
  public static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case Invite.TAG -> new Invite(Wire.getNumber(in), Encodings.getKey(in));
            case Renew.TAG ->
                new Renew(
                    in.readLong(),
                    Wire.getNumber(in),
                    Member.get(in),
                    Wire.getList(in, each -> new Held(Encodings.getKey(each), each.readLong())));
            case Renewed.TAG ->
                new Renewed(
                    in.readLong(),
                    Wire.getNumber(in),
                    in.readBoolean(),
                    Wire.getList(in, Grant::get));
            case Revoke.TAG -> new Revoke(Encodings.getKey(in), in.readLong());
            case Revoked.TAG -> new Revoked(Encodings.getKey(in), in.readLong());
            default -> null;
          };

  private CopyMessages() {}
}
