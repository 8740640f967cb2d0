package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Feed;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ErasureAndReadAheadTest {
  @Test
  void aBatchThatBeginsAfterAnErasure() throws InterruptedException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Table<String> accounts = cluster.member().table("accounts", Codecs.string());
      accounts.changes().keepFor(Duration.ofDays(1));
      for (int i = 0; i < 1000; i++) {
        accounts.put("ada", "secret");
      }
      CompletableFuture<Boolean> began = new CompletableFuture<>();
      CompletableFuture<Boolean> erased = new CompletableFuture<>();
      CompletableFuture<Boolean> ended = new CompletableFuture<>();
      List<Feed.Change<String>> later = new CopyOnWriteArrayList<>();
      accounts
          .changes()
          .consume(
              "copy",
              items -> {
                if (began.complete(true)) {
                  erased.join();
                  return;
                }
                later.addAll(items);
                if (items.stream().anyMatch(item -> item.value() == null)) {
                  ended.complete(true);
                }
              });
      began.join();
      Thread.sleep(2000);
      accounts.erase("ada");
      erased.complete(true);
      ended.join();

      assertThat(later).noneMatch(item -> "secret".equals(item.value()));
    }
  }
}
