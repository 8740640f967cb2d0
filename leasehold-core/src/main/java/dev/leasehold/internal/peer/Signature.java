package dev.leasehold.internal.peer;

import dev.leasehold.Command;
import dev.leasehold.Procedure;
import dev.leasehold.Transfer;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** Names a procedure between processes. A command and a transfer of one name are not the same. */
public record Signature(String name, int version, Kind kind) {
  /** Stands for code that travels only within its own process. */
  public static final Signature NONE = new Signature("", 0, Kind.UNSTATED);

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** The interface that it implements, unless it is the library's own code. */
  public enum Kind {
    UNSTATED,
    COMMAND,
    TRANSFER,
    TRANSACTION;

    static Kind of(Procedure<?, ?> procedure) {
      return procedure instanceof Command
          ? COMMAND
          : procedure instanceof Transfer ? TRANSFER : TRANSACTION;
    }
  }

  public static Signature of(Procedure<?, ?> procedure) {
    return new Signature(procedure.name(), procedure.version(), Kind.of(procedure));
  }

  /** Whether a procedure of this name is the one that is asked for. */
  public boolean fits(Procedure<?, ?> procedure) {
    return procedure.version() == version && kind == Kind.of(procedure);
  }

  /** The kind goes above the version's 32 bits. */
  static void put(Buffer out, Signature signature) {
    Wire.putString(out, signature.name);
    Wire.putNumber(
        out, (long) signature.kind.ordinal() << 32 | Integer.toUnsignedLong(signature.version));
  }

  static Signature get(Buffer in) {
    String name = Wire.getString(in);
    long number = Wire.getNumber(in);
    long kind = number >>> 32;
    return new Signature(
        name, (int) number, kind < KINDS.size() ? KINDS.get((int) kind) : Kind.UNSTATED);
  }
}
