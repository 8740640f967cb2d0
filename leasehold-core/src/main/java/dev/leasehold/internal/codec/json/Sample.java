package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Digest;
import java.util.List;

/**
 * Says that a build writes some value as some JSON, and reads that JSON as that value. It has only
 * digests, so a table's entry gets none of an application's data.
 *
 * @param value what the value holds
 * @param identity its subtypes' names and the shared objects that it refers to. Those may be
 *     renamed or edited while the JSON keeps its meaning
 */
public record Sample(long value, long identity, long json) {
  /** So many bytes of each digest are kept. */
  public static final int DIGEST_BYTES = 6;

  private static final long MASK = (1L << (Byte.SIZE * DIGEST_BYTES)) - 1;

  public Sample {
    value &= MASK;
    identity &= MASK;
    json &= MASK;
  }

  public long wholeValue() {
    return Digest.mix(value, identity);
  }

  /** Returns one that stands for many. It has the same value only for just the same values. */
  static Sample sumOf(List<Sample> all) {
    return new Sample(
        all.stream().mapToLong(Sample::wholeValue).sum(),
        0,
        all.stream().mapToLong(each -> Digest.mix(each.wholeValue(), each.json)).sum());
  }
}
