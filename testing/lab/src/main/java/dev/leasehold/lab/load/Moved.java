package dev.leasehold.lab.load;

import dev.leasehold.Codec;
import dev.leasehold.lab.history.State;

/** What a transfer answers: both keys as it left them. */
public record Moved(State from, State to) {
  /** The two states, in order. */
  public static final Codec<Moved> BINARY =
      new FixedCodec<>(
          moved -> 2 * Value.STATE_BYTES,
          (moved, out) -> {
            Value.putState(moved.from, out);
            Value.putState(moved.to, out);
          },
          in -> new Moved(Value.getState(in), Value.getState(in)));
}
