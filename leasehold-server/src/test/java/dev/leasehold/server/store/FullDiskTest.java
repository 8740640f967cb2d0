package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.FakeEnv;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** The file that a compaction writes is a link to /dev/full, which never has room. */
@EnabledOnOs(OS.LINUX)
class FullDiskTest {
  private static final Address SELF = new Address("shard", 1);

  private final BlockingQueue<Runnable> turns = new LinkedBlockingQueue<>();
  private final FakeEnv env =
      new FakeEnv(SELF) {
        @Override
        public void execute(Runnable task) {
          turns.add(task);
        }
      };

  @TempDir Path folder;

  @Test
  void aCompactionThatFindsNoRoomFailsTheReplica() throws Exception {
    Storage rocks = new RocksStorage(folder, 1 << 20, 1 << 20);
    ShardRole role =
        new ShardRole(
            env, null, List.of(List.of(SELF)), 0, TestShards.RETENTION, rocks, Audit.NONE);
    try {
      for (int file = 0; file < 6; file++) {
        flush(rocks);
      }
      int sixth = newestFile();
      flush(rocks);
      int eighth = 2 * newestFile() - sixth;
      for (int later = eighth + 1; later < eighth + 10; later++) {
        Files.createSymbolicLink(
            folder.resolve("database/%06d.sst".formatted(later)), Path.of("/dev/full"));
      }
      rocks.put(new byte[] {1}, new byte[] {1});
      Storage.View unused = rocks.view();

      Runnable turn = turns.poll(60, TimeUnit.SECONDS);

      assertThat(turn).as("the role hears of it, though it writes nothing more").isNotNull();
      assertThatThrownBy(turn::run).hasMessageContaining("No space left on device");
      assertThatThrownBy(() -> flush(rocks)).hasMessageContaining("No space left on device");
    } finally {
      role.close();
    }
  }

  private static void flush(Storage rocks) {
    rocks.put(new byte[] {1}, new byte[] {1});
    try (Storage.View view = rocks.view()) {
      view.get(List.of()).join();
    }
  }

  private int newestFile() throws IOException {
    return Folders.list(folder.resolve("database")).stream()
        .filter(Database::isImmutable)
        .mapToInt(file -> Integer.parseInt(file.getFileName().toString().replace(".sst", "")))
        .max()
        .orElseThrow();
  }
}
