package dev.leasehold.lab.measure;

import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.HdrHistogram.Histogram;

/** How long some operations took. One that failed counts as slower than any answer. */
public final class Latencies {
  /** The percentile that is reported when it falls among the failures. */
  public static final double FAILED_MILLIS = 99_999;

  private static final int DIGITS = 2;

  private final Histogram answerMicros = new Histogram(DIGITS);
  private long failed;
  private long longestMicros;

  /** The form in which latencies travel between processes. */
  public record Packed(byte[] answerMicros, long failed, long longestMicros)
      implements Serializable {}

  public void record(long nanos, boolean answered) {
    long micros = Math.max(0, nanos / 1000);
    longestMicros = Math.max(longestMicros, micros);
    if (answered) {
      answerMicros.recordValue(micros);
    } else {
      failed++;
    }
  }

  Packed pack() {
    ByteBuffer buffer = ByteBuffer.allocate(answerMicros.getNeededByteBufferCapacity());
    int length = answerMicros.encodeIntoByteBuffer(buffer);
    return new Packed(Arrays.copyOf(buffer.array(), length), failed, longestMicros);
  }

  public void add(Packed other) {
    answerMicros.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(other.answerMicros), 0));
    failed += other.failed;
    longestMicros = Math.max(longestMicros, other.longestMicros);
  }

  public void add(Latencies other) {
    answerMicros.add(other.answerMicros);
    failed += other.failed;
    longestMicros = Math.max(longestMicros, other.longestMicros);
  }

  public long answered() {
    return answerMicros.getTotalCount();
  }

  public long failed() {
    return failed;
  }

  /** Returns the longest wait for an answer or a failure. */
  public double longestMillis() {
    return longestMicros / 1000.0;
  }

  public double percentileMillis(double percentile) {
    if (answered() == 0) {
      return failed == 0 ? 0 : FAILED_MILLIS;
    }
    double amongAnswers = percentile * (answered() + failed) / answered();
    return amongAnswers > 100
        ? FAILED_MILLIS
        : answerMicros.getValueAtPercentile(amongAnswers) / 1000.0;
  }
}
