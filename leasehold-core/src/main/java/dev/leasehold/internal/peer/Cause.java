package dev.leasehold.internal.peer;

import dev.leasehold.History.Kind;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** The call that made a write, as its keys' histories name it. */
public record Cause(Kind kind, Signature procedure, Value argument) {
  public static final Cause PUT = plain(Kind.PUT);
  public static final Cause DELETE = plain(Kind.DELETE);
  public static final Cause COMPARE_AND_SET = plain(Kind.COMPARE_AND_SET);
  public static final Cause UPDATE = plain(Kind.UPDATE);
  public static final Cause EXPIRE = plain(Kind.EXPIRE);
  public static final Cause ERASE = plain(Kind.ERASE);

  private static final List<Kind> KINDS = List.of(Kind.values());

  private static Cause plain(Kind kind) {
    return new Cause(kind, Signature.NONE, Value.ABSENT);
  }

  /** Returns that of a user's procedure, or of one of the {@link Puts}. */
  public static Cause calling(Signature procedure, Value argument) {
    if (procedure.kind() != Signature.Kind.UNSTATED) {
      return new Cause(Kind.PROCEDURE, procedure, argument);
    }
    return procedure.name().startsWith(Puts.SET) ? PUT : COMPARE_AND_SET;
  }

  static void put(Buffer out, Cause cause) {
    Signature.put(out.writeByte(cause.kind.ordinal()), cause.procedure);
    Value.put(out, cause.argument);
  }

  static Cause get(Buffer in) {
    return new Cause(Wire.getEnum(in, KINDS), Signature.get(in), Value.get(in));
  }
}
