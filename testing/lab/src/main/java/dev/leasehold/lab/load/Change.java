package dev.leasehold.lab.load;

import dev.leasehold.Codec;

/**
 * The argument of a write.
 *
 * @param id positive, and unique among all the writes of a run
 */
public record Change(long id, long amount) {
  /** The two numbers, big-endian. */
  public static final Codec<Change> BINARY =
      new FixedCodec<>(
          change -> 2 * Long.BYTES,
          (change, out) -> out.putLong(change.id).putLong(change.amount),
          in -> new Change(in.getLong(), in.getLong()));
}
