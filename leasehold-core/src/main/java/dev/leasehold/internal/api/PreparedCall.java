package dev.leasehold.internal.api;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.PendingCall;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A call that has been checked and encoded, ready to be made in its blocking or its asynchronous
 * form.
 *
 * @param name with the table and the procedure, what a {@link dev.leasehold.CallListener} is told
 * @param pending makes what the engine keeps of it
 * @param bytes what it carries, counted against the in-flight limit
 * @param stamp null unless it is a write
 * @param keys those of a read or a write, for which the gate may have no room; else none
 */
record PreparedCall<A, T>(
    String table,
    String name,
    String procedure,
    BiFunction<Router, Completion<A>, PendingCall> pending,
    Function<A, T> decode,
    int bytes,
    @Nullable Stamp stamp,
    List<Key> keys)
    implements Function<A, T> {
  @SuppressWarnings("UnnecessaryLambda") // A marker, known by its identity.
  private static final BiFunction<Router, ?, PendingCall> NEVER_MADE =
      (router, done) -> {
        throw new IllegalStateException("A refused write has reached the engine");
      };

  /** Returns a write that is {@linkplain Gate#refusesAtOnce refused} before it has been encoded. */
  @SuppressWarnings("unchecked") // It uses neither of its arguments.
  static <A, T> PreparedCall<A, T> refused(String name, String procedure, List<Key> keys) {
    var pending = (BiFunction<Router, Completion<A>, PendingCall>) NEVER_MADE;
    Function<A, T> decode =
        answer -> {
          throw new IllegalStateException("A refused write has an answer");
        };
    return new PreparedCall<>(keys.get(0).table(), name, procedure, pending, decode, 0, null, keys);
  }

  @SuppressWarnings("ReferenceEquality")
  boolean isRefused() {
    return (Object) pending == NEVER_MADE;
  }

  /** A call that neither writes a key nor reads one's value. */
  PreparedCall(
      String table,
      String name,
      BiFunction<Router, Completion<A>, PendingCall> pending,
      Function<A, T> decode) {
    this(table, name, "", pending, decode, 0, null, List.of());
  }

  /** Decodes the engine's answer. A write has committed by now, whatever its codec throws. */
  @Override
  public T apply(A answer) {
    try {
      return decode.apply(answer);
    } catch (RuntimeException | Error e) {
      if (stamp == null) {
        throw e;
      }
      throw new AlreadyAppliedException(
          "The write took effect, but this process cannot decode its result", e);
    }
  }
}
