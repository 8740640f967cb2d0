package dev.leasehold.internal.protocol;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where a call's time went, as an answer tells it. Each process that a call passes adds the part
 * that it saw, so no two clocks are compared. It never changes.
 */
public final class Spent {
  /** Less is not worth telling, so the asker takes it for the network's. */
  public static final long LEAST_NANOS = Timing.MILLISECOND_NANOS;

  static final List<Phase> PHASES = List.of(Phase.values());

  public static final Spent NONE = new Spent(new int[PHASES.size()], 0);

  /** The size of the key's value, if the teller has it. */
  public final int valueBytes;

  /** By the phases' ordinals. */
  final int[] micros;

  private final long nanos;

  Spent(int[] micros, int valueBytes) {
    this.micros = micros;
    this.valueBytes = valueBytes;
    long sum = 0;
    for (int each : micros) {
      sum += each;
    }
    nanos = 1000 * sum;
  }

  public static Spent of(Phase phase, long nanos, Phase other, long otherNanos) {
    int[] micros = new int[PHASES.size()];
    add(micros, phase.ordinal(), nanos);
    add(micros, other.ordinal(), otherNanos);
    return new Spent(micros, 0);
  }

  /** A phase stops growing after 35 minutes. */
  static void add(int[] micros, int phase, long nanos) {
    micros[phase] = bounded(micros[phase] + nanos / 1000);
  }

  public Spent plus(Phase phase, long moreNanos) {
    if (moreNanos == 0) {
      return this;
    }
    int[] more = micros.clone();
    add(more, phase.ordinal(), moreNanos);
    return new Spent(more, valueBytes);
  }

  /** Returns the same times, for a call on a value of another size. */
  public Spent forValueOf(int bytes) {
    return bytes == valueBytes || isNone() ? this : new Spent(micros, bytes);
  }

  public long nanos(Phase phase) {
    return 1000L * micros[phase.ordinal()];
  }

  public long nanos() {
    return nanos;
  }

  /**
   * Splits a lap as this says, and adds the parts to some laps.
   *
   * <p>It can tell more than the lap. A wait in a socket is only an estimate, so that is cut first.
   * Otherwise the lap's call has joined another late, and gets a share of each phase.
   */
  void share(long lapNanos, Phase rest, int[] laps) {
    long cutNanos = Math.min(Math.max(0, nanos - lapNanos), nanos(Phase.OWNER_BUSY));
    long toldNanos = nanos - cutNanos;
    if (toldNanos > 0) {
      double factor = Math.min(1, (double) Math.max(0, lapNanos) / toldNanos);
      for (int i = 0; i < micros.length; i++) {
        if (micros[i] > 0) {
          long part = 1000L * micros[i] - (i == Phase.OWNER_BUSY.ordinal() ? cutNanos : 0);
          add(laps, i, (long) (part * factor));
        }
      }
    }
    add(laps, rest.ordinal(), Math.max(0, lapNanos - toldNanos));
  }

  /** Returns the phases that took any time, the longest first. */
  public Map<Phase, Duration> longestFirst() {
    Map<Phase, Duration> phases = new LinkedHashMap<>();
    PHASES.stream()
        .filter(phase -> nanos(phase) > 0)
        .sorted(Comparator.comparingLong(phase -> -nanos(phase)))
        .forEach(phase -> phases.put(phase, Duration.ofNanos(nanos(phase))));
    return Collections.unmodifiableMap(phases);
  }

  /** Writes a bit for each phase that took any time, then those times, then the size. */
  public static void put(Buffer out, Spent spent) {
    long present = 0;
    for (int i = 0; i < spent.micros.length; i++) {
      present |= spent.micros[i] > 0 ? 1L << i : 0;
    }
    Wire.putNumber(out, present);
    for (; present != 0; present &= present - 1) {
      Wire.putNumber(out, spent.micros[Long.numberOfTrailingZeros(present)]);
    }
    Wire.putNumber(out, spent.valueBytes);
  }

  /** A phase of a later release counts as one of which nothing is known. */
  public static Spent get(Buffer in) {
    int[] micros = new int[PHASES.size()];
    for (long present = Wire.getNumber(in); present != 0; present &= present - 1) {
      int phase = Long.numberOfTrailingZeros(present);
      add(
          micros,
          phase < micros.length ? phase : Phase.NO_ANSWER.ordinal(),
          1000L * bounded(Wire.getNumber(in)));
    }
    return new Spent(micros, bounded(Wire.getNumber(in)));
  }

  private static int bounded(long number) {
    return (int) Math.max(0, Math.min(Integer.MAX_VALUE, number));
  }

  public boolean isNone() {
    return nanos == 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof Spent spent
            && valueBytes == spent.valueBytes
            && Arrays.equals(micros, spent.micros));
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(micros);
  }

  @Override
  public String toString() {
    return longestFirst().toString();
  }
}
