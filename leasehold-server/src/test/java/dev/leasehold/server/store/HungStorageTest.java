package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A replica whose storage is stalled gives way; {@code SlowDiskTest} shows that. */
@Timeout(120)
@Tag("long")
class HungStorageTest {
  @Test
  void aTaskThatHangsOnAnyThreadStallsItWhileItsBuffersHaveRoom(@TempDir Path folder)
      throws Exception {
    CompletableFuture<Boolean> disk = new CompletableFuture<>();
    try (Storage idle = new RocksStorage(folder.resolve("idle"));
        Storage writer = new RocksStorage(folder.resolve("writer"));
        Storage searcher = new RocksStorage(folder.resolve("searcher"));
        Storage feeds = new RocksStorage(folder.resolve("feeds"))) {
      List<Storage> hung = List.of(writer, searcher, feeds);
      assertThat(idle.read(cursor -> true).join()).isTrue();
      List<CompletableFuture<Boolean>> reads =
          List.of(
              writer.read(cursor -> disk.join()),
              searcher.readFew(List.of(), cursor -> disk.join()),
              feeds.readSorted(Storage.Index.FEEDS, sorted -> disk.join()));
      try {
        for (int tenths = 0;
            tenths < 300 && !hung.stream().allMatch(Storage::isStalled);
            tenths++) {
          Thread.sleep(100);
        }
        assertThat(hung).allMatch(Storage::isStalled);
        assertThat(idle.isStalled()).isFalse();
      } finally {
        disk.complete(true);
      }

      reads.forEach(CompletableFuture::join);
      while (hung.stream().anyMatch(Storage::isStalled)) {
        Thread.sleep(10);
      }
    }
  }
}
