package dev.leasehold.internal.peer;

import dev.leasehold.Command;
import dev.leasehold.Procedure;
import dev.leasehold.Transfer;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** Names a procedure between processes. A command and a transfer of one name are not the same. */
public record Signature(String name, int version, Kind kind, Terms terms) {
  /** Stands for code that travels only within its own process. */
  public static final Signature NONE = new Signature("", 0, Kind.UNSTATED);

  private static final List<Kind> KINDS = List.of(Kind.values());

  /** Set above the kind if terms follow. */
  private static final long HAS_TERMS = 1L << 40;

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

  public Signature(String name, int version, Kind kind) {
    this(name, version, kind, Terms.NONE);
  }

  public static Signature of(Procedure<?, ?> procedure, Terms terms) {
    return new Signature(procedure.name(), procedure.version(), Kind.of(procedure), terms);
  }

  /** Returns this signature, which has no terms, with a call's. */
  public Signature on(Terms given) {
    return given.isNone() ? this : new Signature(name, version, kind, given);
  }

  /** Whether it names the same procedure, and neither has any terms. */
  public boolean isPlainlySameAs(Signature other) {
    return name.equals(other.name)
        && version == other.version
        && kind == other.kind
        && terms.isNone()
        && other.terms.isNone();
  }

  /** Whether a procedure of this name is the one that is asked for. */
  public boolean fits(Procedure<?, ?> procedure) {
    return procedure.version() == version && kind == Kind.of(procedure);
  }

  /** The kind goes above the version's 32 bits. */
  static void put(Buffer out, Signature signature) {
    Wire.putString(out, signature.name);
    long number = (long) signature.kind.ordinal() << 32 | Integer.toUnsignedLong(signature.version);
    Terms terms = signature.terms;
    Wire.putNumber(out, terms.isNone() ? number : number | HAS_TERMS);
    if (!terms.isNone()) {
      Terms.put(out, terms);
    }
  }

  static Signature get(Buffer in) {
    String name = Wire.getString(in);
    long number = Wire.getNumber(in);
    long kind = (number & ~HAS_TERMS) >>> 32;
    return new Signature(
        name,
        (int) number,
        kind < KINDS.size() ? KINDS.get((int) kind) : Kind.UNSTATED,
        (number & HAS_TERMS) == 0 ? Terms.NONE : Terms.get(in));
  }
}
