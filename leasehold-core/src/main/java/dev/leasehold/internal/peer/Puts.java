package dev.leasehold.internal.peer;

import dev.leasehold.Codec;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Sameness;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Receipt;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table's {@code put} and {@code compareAndSet}, as procedures that every member has. Their names
 * hold the codec's model, so only an owner that keeps the same fields as the caller runs them. Any
 * other owner lacks the procedure, and the caller then runs it.
 */
public final class Puts {
  /** How the name of a {@code put} starts. */
  static final String SET = "=set ";

  /** The results of a {@code compareAndSet}. */
  public static final Value YES = Value.of(new byte[] {1});

  public static final Value NO = Value.of(Receipt.mismatch());

  /** Null if the codec's model matters, and cannot be told. */
  public final @Nullable Signature put;

  public final @Nullable Signature compareAndSet;
  private final Codec<?> codec;

  public Puts(Codec<?> codec) {
    this.codec = codec;
    long model = Value.model(codec);
    put =
        model == 0 && !codec.keepsUnknownFields()
            ? new Signature(SET + "bytes", 0, Signature.Kind.UNSTATED)
            : signature(SET, model);
    compareAndSet = signature("=compareAndSet3 ", model);
  }

  private static @Nullable Signature signature(String name, long model) {
    return model == 0
        ? null
        : new Signature(name + Long.toHexString(model), 0, Signature.Kind.UNSTATED);
  }

  /** Whether a signature is one of this table's. */
  public boolean has(Signature signature) {
    return signature.kind() == Signature.Kind.UNSTATED
        && (is(put, signature) || is(compareAndSet, signature));
  }

  private static boolean is(@Nullable Signature own, Signature other) {
    return own != null && own.name().equals(other.name());
  }

  /** Returns the code for a signature that this table {@linkplain #has has}. */
  public Logic logic(Signature signature, Value argument) {
    return is(put, signature) ? putting(argument) : comparing(argument);
  }

  public static Logic putting(Value value) {
    return new Logic.Named(
        Logic.PUT,
        cells -> {
          cells.dropExpiry(0);
          cells.put(0, value);
          return Value.ABSENT;
        });
  }

  /** Returns the argument of a {@code compareAndSet}. See {@link Sameness#matches}. */
  public static Value pair(Value expected, boolean inOrder, Value value) {
    return Value.of(
        Wire.toBytes(
            out -> {
              Value.put(out, expected);
              out.writeBoolean(inOrder);
              Value.put(out, value);
            }));
  }

  public Logic comparing(Value pair) {
    return cells -> {
      Buffer in = new Buffer(Objects.requireNonNull(pair.bytes()));
      Value stored = cells.value(0).bare();
      Value expected = Value.get(in);
      if (expected.bytes() != null && !Arrays.equals(stored.bytes(), expected.bytes())) {
        cells.requireWhole(0);
      }
      if (!Sameness.matches(codec, stored, expected, in.readBoolean())) {
        return NO;
      }
      cells.put(0, Value.get(in));
      return YES;
    };
  }

  /** Reads the result of a {@code compareAndSet}. */
  public static boolean wasSet(Value result) {
    return Arrays.equals(result.bytes(), YES.bytes());
  }
}
