package dev.leasehold.lab.peers;

import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Value;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A write as a peer runs it, in one atomic step. Every peer answers with {@link #APPLIED} and each
 * key's new state, or with {@link #REFUSED} and the state that had too little gold.
 *
 * @param toKey the key that gains what {@code key} loses, or {@link Recorder#NO_KEY}
 * @param change what is added to {@code key}
 * @param withReceipt whether the answer is kept, for a repeat of the same id
 */
record Update(int key, int toKey, long id, long change, boolean withReceipt) {
  static final byte APPLIED = '+';
  static final byte REFUSED = '-';

  static Update of(int key, long id, long change, @Nullable RequestId request) {
    return new Update(key, Recorder.NO_KEY, id, change, request != null);
  }

  boolean isTransfer() {
    return toKey != Recorder.NO_KEY;
  }

  /** Returns the state of the answer's first or second key, or throws its refusal. */
  static State state(byte[] answer, int index) {
    int from = 1 + index * Value.STATE_BYTES;
    State state = Value.STATE.decode(Arrays.copyOfRange(answer, from, from + Value.STATE_BYTES));
    if (answer[0] == REFUSED) {
      throw new RefusedException(state.toString());
    }
    return state;
  }
}
