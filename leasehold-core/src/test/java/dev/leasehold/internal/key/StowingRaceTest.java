package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Readers race an engine that wakes, rewrites, stows, removes and moves a few keys as fast as it
 * can, so that a cell is reused within microseconds. Each value is made from its key and version,
 * which shows a read that is torn, stale or another key's.
 */
class StowingRaceTest {
  private static final int STEPS = 1_500_000;
  private static final int READERS = 3;

  /** Some share a hash code, so that their slots are neighbours with one tag. */
  private static final List<String> NAMES =
      List.of("AaAa", "AaBB", "BBAa", "BBBB", "a", "b", "c", "d", "e", "f", "g", "剣");

  /** With this cap no key stays awake for having been called last. */
  private final TestTable table = new TestTable(31 << 10, 2048);

  /** For each key, the oldest version that a read which starts now may return. */
  private final AtomicIntegerArray oldest = new AtomicIntegerArray(NAMES.size());

  private volatile boolean done;

  @Test
  void aReadIsNeverTornOrStale() {
    List<CompletableFuture<Long>> readers =
        IntStream.range(0, READERS)
            .mapToObj(
                seed ->
                    CompletableFuture.supplyAsync(() -> read(seed), run -> new Thread(run).start()))
            .toList();
    try {
      runEngine();
    } finally {
      done = true;
    }
    assertThat(readers.stream().mapToLong(CompletableFuture::join).sum()).isGreaterThan(1000);
  }

  private void runEngine() {
    SplittableRandom random = new SplittableRandom(1);
    for (int version = 1; version <= STEPS; version++) {
      int key = random.nextInt(NAMES.size());
      String name = NAMES.get(key);
      if (random.nextInt(8) == 0 && table.entries.containsKey(name)) {
        table.remove(name);
      } else {
        table.write(name, value(key, version));
      }
      oldest.set(key, version);
      Entry entry = table.entries.awake(name);
      if (entry != null) {
        // Left alone, these keys would soon stay awake for being read often.
        entry.listing = Stower.Listing.NONE;
        table.entries.rested(name, entry);
      }
      table.endTurn();
    }
  }

  /** Returns how many of its reads found a value. */
  private long read(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] seen = new int[NAMES.size()];
    long found = 0;
    while (!done) {
      int key = random.nextInt(NAMES.size());
      int least = Math.max(seen[key], oldest.get(key));
      Object read = table.read(NAMES.get(key));
      if (read != Entry.HIDDEN) {
        byte[] value = (byte[]) Objects.requireNonNull(read);
        seen[key] = ByteBuffer.wrap(value).getInt();
        if (seen[key] < least || !Arrays.equals(value, value(key, seen[key]))) {
          throw new AssertionError(
              "Key " + key + " was at version " + least + ", but read " + Arrays.toString(value));
        }
        found++;
      }
    }
    return found;
  }

  /** Its size holds for a while, so that holes are filled, and then changes, so that cells move. */
  private static byte[] value(int key, int version) {
    byte[] value = new byte[8 + (version >> 6 & 7) * 50];
    Arrays.fill(value, (byte) (version * 31 + key));
    return ByteBuffer.wrap(value).putInt(version).putInt(key).array();
  }
}
