package dev.leasehold.lab.load;

import dev.leasehold.lab.history.Recorder;
import java.io.Serializable;

/**
 * A write that a member makes.
 *
 * @param toKey the key that a transfer pays; otherwise {@link Recorder#NO_KEY}
 */
public record Write(Kind kind, int key, int toKey, long amount) implements Serializable {
  /** Which call of the {@link Backend} makes it. */
  public enum Kind {
    COMMAND,
    LAMBDA,
    TRANSFER
  }

  /** Returns a write that cannot be refused, to show that a key takes writes. */
  public static Write touch(int key) {
    return new Write(Kind.COMMAND, key, Recorder.NO_KEY, 0);
  }
}
