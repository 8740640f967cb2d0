package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.server.Damage;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckpointCheckTest {
  private static final int RECORDS = 50;

  @TempDir Path folder;
  private Path checkpoint;

  private static byte[] value(int key) {
    byte[] value = new byte[100];
    new Random(key).nextBytes(value);
    return value;
  }

  @BeforeEach
  void takeCheckpoint() throws IOException {
    checkpoint = Files.createDirectory(folder.resolve("snapshot"));
    try (Storage rocks = new RocksStorage(folder.resolve("live"), 256 << 10, 192 << 10)) {
      for (int key = 0; key < RECORDS; key++) {
        rocks.put(new byte[] {(byte) key}, value(key));
      }
      rocks.snapshot().writeTo(checkpoint);
    }
  }

  /** A table has a few bytes that nothing reads. */
  @Test
  void aFlippedBitInAnyByteOfATableIsFoundOrChangesNoRecord() throws IOException {
    Path table =
        Folders.list(checkpoint).stream().filter(Database::isImmutable).findAny().orElseThrow();
    int found = 0;
    for (int at = 0; at < Files.size(table); at++) {
      Damage.flip(table, 8 * at + at % 8);
      Throwable refusal = catchThrowable(() -> checkAll(checkpoint));
      if (refusal == null) {
        assertWhole();
      } else {
        assertThat(refusal).hasMessageContaining(table + " is damaged");
        found++;
      }
      Damage.flip(table, 8 * at + at % 8);
    }
    assertThat(found).isGreaterThan(100 * RECORDS);
    checkAll(checkpoint);
  }

  private void assertWhole() throws IOException {
    try (Storage copy = new RocksStorage(folder.resolve("copy"), 256 << 10, 192 << 10)) {
      copy.restore(checkpoint);
      for (int key = 0; key < RECORDS; key++) {
        assertThat(copy.get(new byte[] {(byte) key})).isEqualTo(value(key));
      }
    }
  }

  @Test
  void aFlippedBitInAnyOtherFileIsFound() throws IOException {
    for (Path file : Folders.list(checkpoint)) {
      if (!Database.isImmutable(file) && Files.size(file) > 0) {
        Damage.FLIPPED_BIT.to(file);
        assertThatThrownBy(() -> checkAll(checkpoint)).isInstanceOf(IOException.class);
        Damage.FLIPPED_BIT.to(file);
      }
    }
  }

  private static void checkAll(Path checkpoint) throws IOException {
    CheckpointSeal.check(checkpoint);
    for (Path file : Folders.list(checkpoint)) {
      if (Database.isImmutable(file)) {
        CheckpointCheck.table(file);
      }
    }
  }
}
