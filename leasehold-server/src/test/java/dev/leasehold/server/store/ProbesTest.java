package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A few look-ups are made on the role's thread, which must neither read the disk nor guess. */
class ProbesTest {
  private static final long BUFFER_BYTES = 256 << 10;

  /** The fewer stay among the rows, and the others get files of their own. */
  @ParameterizedTest
  @ValueSource(ints = {20, 5000})
  void aReceiptIsFoundWhetherOrNotItsFileIsInMemory(int receipts, @TempDir Path folder)
      throws IOException {
    try (Storage rocks = new RocksStorage(folder.resolve("work"), BUFFER_BYTES, BUFFER_BYTES)) {
      rocks.put(Records.SUMMARY, new byte[1]);
      for (int i = 0; i < receipts; i++) {
        rocks.put(receipt(2 * i), new byte[100]);
      }
      Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
      rocks.snapshot().writeTo(snapshot);
      rocks.restore(snapshot);

      for (int i = 0; i < 4 * receipts; i++) {
        int number = i % (2 * receipts);
        assertThat(rocks.whichMayExist(List.of(receipt(number))).join().get(0))
            .isEqualTo(number % 2 == 0);
      }
      assertThat(IntStream.range(0, receipts).mapToObj(i -> List.of(receipt(2 * i + 1))))
          .allMatch(keys -> rocks.whichMayExist(keys).isDone());
    }
  }

  private static byte[] receipt(int number) {
    return ReceiptLayout.receiptKey(
        1, new Key("t", "k" + number), RequestId.of("order", Instant.ofEpochMilli(1)));
  }
}
