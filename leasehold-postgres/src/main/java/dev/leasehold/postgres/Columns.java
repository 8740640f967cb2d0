package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A batch travels as one array for each column, which the driver sends in binary. Its answer comes
 * as one string of bytes.
 */
final class Columns {
  private Columns() {}

  /** Returns each call's lane and number in turn, as the function {@code lacks} takes them. */
  static long[] pairs(List<Anchor.Call> calls) {
    return calls.stream()
        .flatMapToLong(call -> LongStream.of(call.lane(), call.number()))
        .toArray();
  }

  static <T> long[] numbers(List<T> rows, ToLongFunction<T> column) {
    long[] numbers = new long[rows.size()];
    Arrays.setAll(numbers, i -> column.applyAsLong(rows.get(i)));
    return numbers;
  }

  static <T> boolean[] flags(List<T> rows, Predicate<T> column) {
    boolean[] flags = new boolean[rows.size()];
    for (int i = 0; i < flags.length; i++) {
      flags[i] = column.test(rows.get(i));
    }
    return flags;
  }

  static <T> byte[][] bytes(List<T> rows, Function<T, byte @Nullable []> column) {
    byte[][] bytes = new byte[rows.size()][];
    Arrays.setAll(bytes, i -> column.apply(rows.get(i)));
    return bytes;
  }

  /** Text travels as UTF-8, since the type text cannot hold NUL. */
  static <T> byte[][] texts(List<T> rows, Function<T, String> column) {
    return bytes(rows, row -> column.apply(row).getBytes(StandardCharsets.UTF_8));
  }

  static Row getRow(Buffer in) {
    return new Row(in.readLong(), in.readLong(), getBytes(in), getSized(in));
  }

  /** Reads whether a row is old, and so {@code oldNanos} old, and then {@code row_bytes}. */
  static Store.Reading getReading(Buffer in, long horizonMillis, long oldNanos) {
    long ageNanos = in.readBoolean() ? oldNanos : 0;
    long waitNanos = Math.max(0, TimeUnit.MILLISECONDS.toNanos(in.readInt()) - ageNanos);
    return new Store.Reading(getRow(in), waitNanos, horizonMillis);
  }

  /** Reads the owner and the epoch that follow a row. */
  static Store.Reading withOwner(Store.Reading reading, Buffer in) {
    return new Store.Reading(
        reading.row(), reading.waitNanos(), reading.horizonMillis(), in.readLong(), in.readLong());
  }

  static String getText(Buffer in) {
    return new String(getBytes(in), StandardCharsets.UTF_8);
  }

  static byte[] getBytes(Buffer in) {
    return in.readBytes(in.readInt());
  }

  static byte @Nullable [] getSized(Buffer in) {
    int length = in.readInt();
    return length < 0 ? null : in.readSlice(length).toArray();
  }
}
