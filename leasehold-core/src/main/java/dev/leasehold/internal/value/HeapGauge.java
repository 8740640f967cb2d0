package dev.leasehold.internal.value;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.HeapSize;

/**
 * Estimates the heap that one table's values take, their shared decodings included, whether or not
 * a reader has decoded them yet. For each size of value it learns, from samples, how many bytes of
 * objects a byte of encoding becomes. It is for one thread.
 */
public final class HeapGauge {

  /** Each size's first values are all measured, and then one in {@link #SAMPLE_EVERY}. */
  private static final int FIRST_SAMPLES = 4;

  private static final int SAMPLE_EVERY = 32;

  /** A ratio follows a change in the values' shape within about this many samples. */
  private static final int WINDOW = 8;

  /** A larger value is decoded once at most, since that holds up the engine. */
  private static final int MAX_TWIN_BYTES = 64 << 10;

  private final Codec<?> codec;
  private final double[] ratios = new double[Integer.SIZE + 1];
  private final int[] samples = new int[Integer.SIZE + 1];
  private long calls;

  public HeapGauge(Codec<?> codec) {
    this.codec = codec;
  }

  /** Returns a value's bytes of heap. The answer for one value never changes. */
  public int bytes(Value value) {
    if (value.heapBytes == 0 && value.bytes() != null) {
      int size = Math.max(1, value.size());
      int band = Integer.numberOfLeadingZeros(size);
      double ratio = ratios[band];
      // Drawn by a hash, so that traffic with a period cannot hide a shape.
      if (samples[band] < FIRST_SAMPLES || Digest.mix(0, calls++) % SAMPLE_EVERY == 0) {
        ratio = (double) decodedBytes(value) / size;
        samples[band] = Math.min(WINDOW, samples[band] + 1);
        ratios[band] += (ratio - ratios[band]) / samples[band];
      }
      value.heapBytes = (int) (HeapSize.ofBytes(size) + ratio * size);
    }
    return value.heapBytes;
  }

  private long decodedBytes(Value value) {
    try {
      Object decoded = value.decodeWhole(codec);
      if (decoded == null || !value.isShared()) {
        return 0;
      }
      Object twin =
          value.size() <= MAX_TWIN_BYTES ? Value.of(value.bytes()).decodeWhole(codec) : null;
      return HeapSize.of(decoded, twin);
    } catch (Throwable undecodable) {
      // Its reader will hear of that. Nothing decoded is kept.
      return 0;
    }
  }
}
