package dev.leasehold.lab.micro;

import java.util.List;
import java.util.stream.IntStream;

/** The JSON record that the micro-benchmarks store. */
public record Inventory(long gold, List<String> items) {
  private static final int ITEM_BYTES = 32;

  /** Returns one that encodes to about this many bytes. */
  static Inventory ofSize(int bytes) {
    return new Inventory(
        0,
        IntStream.range(1, bytes / ITEM_BYTES).mapToObj(i -> "item-%024d".formatted(i)).toList());
  }
}
