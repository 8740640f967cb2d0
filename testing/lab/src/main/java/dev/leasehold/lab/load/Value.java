package dev.leasehold.lab.load;

import dev.leasehold.Codec;
import dev.leasehold.RefusedException;
import dev.leasehold.lab.history.State;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * What the lab keeps under every key.
 *
 * @param padding ASCII letters that bring the value to its size, and never change
 */
public record Value(State state, String padding) {
  /** The bytes of a state: balance, writes and digest, as big-endian longs. */
  public static final int STATE_BYTES = 3 * Long.BYTES;

  /** The binary form of a state. */
  public static final Codec<State> STATE =
      new FixedCodec<>(state -> STATE_BYTES, Value::putState, Value::getState);

  /** The binary form of a value: its state, and then its padding. */
  public static final Codec<Value> BINARY =
      new FixedCodec<>(
          value -> STATE_BYTES + value.padding.length(),
          (value, out) -> {
            putState(value.state, out);
            out.put(value.padding.getBytes(StandardCharsets.ISO_8859_1));
          },
          in ->
              new Value(
                  getState(in),
                  new String(
                      in.array(), STATE_BYTES, in.remaining(), StandardCharsets.ISO_8859_1)));

  /**
   * Returns the value after a write that adds {@code amount}, which may be negative.
   *
   * @throws RefusedException with the state as its message, if there is too little gold
   */
  public Value plus(long writeId, long amount) {
    if (!state.allows(amount)) {
      throw new RefusedException(state.toString());
    }
    return new Value(state.after(writeId, amount), padding);
  }

  static void putState(State state, ByteBuffer out) {
    out.putLong(state.balance()).putLong(state.writes()).putLong(state.digest());
  }

  static State getState(ByteBuffer in) {
    return new State(in.getLong(), in.getLong(), in.getLong());
  }
}
