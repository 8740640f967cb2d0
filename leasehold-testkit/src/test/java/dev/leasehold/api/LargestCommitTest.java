package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A transaction at every limit nearly fills a message, with its history and its changes. */
class LargestCommitTest {
  private static final int KEYS = Limits.MAX_TRANSACTION_KEYS;
  private static final int VALUE_BYTES = Limits.MAX_TRANSACTION_BYTES / KEYS - 200;

  private final Semaphore runs = new Semaphore(0);
  private final Transaction<byte[], Void> fill =
      new Transaction<>(
          "fill",
          1,
          Codecs.bytes(),
          Codecs.none(),
          (cells, argument) -> {
            for (int i = 0; i < KEYS; i++) {
              cells.<byte[]>at(i).set(noise(KEYS + i, VALUE_BYTES));
            }
            runs.release();
            return null;
          });

  private static byte[] noise(int seed, int length) {
    byte[] bytes = new byte[length];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  @Test
  @Timeout(180)
  void itWaitsForTheWritesThatItWouldShareACommitWith() throws InterruptedException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member =
          cluster.member(builder -> builder.register(fill).timeout(Duration.ofSeconds(60)));
      Table<byte[]> table = member.table("t".repeat(Limits.MAX_NAME_BYTES), Codecs.bytes());
      table.history().keepFor(Duration.ofDays(1));
      table.changes().keepFor(Duration.ofDays(1));
      List<TableKey<?>> keys = new ArrayList<>();
      for (int i = 0; i < KEYS; i++) {
        keys.add(table.key(name(i)));
        table.put(name(i), noise(i, VALUE_BYTES));
        table.prefer(name(i));
      }

      List<CompletableFuture<?>> calls = new ArrayList<>();
      try (Fault unused = cluster.loseRepliesTo(member)) {
        for (int i = 1; i <= 8; i++) {
          calls.add(table.async().put(name(0), noise(-i, VALUE_BYTES)));
        }
        calls.add(member.transactAsync(fill, keys, noise(0, 65_000)));
        runs.acquire();
      }

      calls.forEach(CompletableFuture::join);
      assertThat(table.get(name(0))).isEqualTo(noise(KEYS, VALUE_BYTES));
      assertThat(table.history().list(name(0), null, 1).entries()).hasSize(1);
    }
  }

  private static String name(int number) {
    return String.valueOf(1000 + number) + "k".repeat(Limits.MAX_KEY_BYTES - 4);
  }
}
