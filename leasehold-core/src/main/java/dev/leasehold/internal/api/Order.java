package dev.leasehold.internal.api;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.internal.caller.Completion;
import dev.leasehold.internal.caller.Op;
import dev.leasehold.internal.peer.Stamp;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A call that has been checked and encoded, ready to be made in its blocking or its asynchronous
 * form.
 *
 * @param bytes what it carries, counted against the in-flight limit
 * @param stamp null unless it is a write
 */
record Order<A, T>(
    Function<Completion<A>, Op> op, Function<A, T> decode, int bytes, @Nullable Stamp stamp) {
  /** Decodes the engine's answer. A write has committed by now, whatever its codec throws. */
  T result(A answer) {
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
