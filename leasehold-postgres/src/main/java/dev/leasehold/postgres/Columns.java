package dev.leasehold.postgres;

import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A batch travels as one array for each column, which the driver sends in binary. */
final class Columns {
  private Columns() {}

  static <T> long[] numbers(List<T> rows, ToLongFunction<T> column) {
    long[] numbers = new long[rows.size()];
    Arrays.setAll(numbers, i -> column.applyAsLong(rows.get(i)));
    return numbers;
  }

  static <T> byte[][] bytes(List<T> rows, Function<T, byte @Nullable []> column) {
    byte[][] bytes = new byte[rows.size()][];
    Arrays.setAll(bytes, i -> column.apply(rows.get(i)));
    return bytes;
  }
}
