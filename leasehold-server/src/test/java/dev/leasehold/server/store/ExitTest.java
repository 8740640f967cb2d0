package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Key;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A process that ends while its database merges files. */
class ExitTest {
  @Test
  @Timeout(120)
  void itIsNotKeptByThatMerge(@TempDir Path folder) throws Exception {
    assertEnds(folder, "merging", 7);
  }

  /** The file that it writes is a pipe which nobody reads. */
  @Test
  @Timeout(120)
  @EnabledOnOs(OS.LINUX)
  void norByAWriteThatHangs(@TempDir Path folder) throws Exception {
    assertEnds(folder, "hanging", 128 + 9);
  }

  private static void assertEnds(Path folder, String amid, int status) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                ExitTest.class.getName(),
                folder.toString(),
                amid)
            .redirectErrorStream(true)
            .redirectOutput(folder.resolve("output").toFile())
            .start();
    try {
      assertThat(process.waitFor())
          .as(Files.readString(folder.resolve("output")))
          .isEqualTo(status);
    } finally {
      process.destroyForcibly();
    }
  }

  public static void main(String[] args) throws Exception {
    Path folder = Path.of(args[0]);
    NativeLibrary.load(folder);
    Path live = Files.createDirectory(folder.resolve("live"));
    Database database =
        new Database(
            live,
            true,
            64 << 20,
            64 << 20,
            new SlowDeleter(folder.resolve("links")),
            failure -> {});
    if (args[1].equals("hanging")) {
      beginHangingFlush(database, live);
    } else {
      beginMerge(database, live);
    }
    OpenDatabases.prepareForExit();
    Runtime.getRuntime().halt(7);
  }

  private static void beginHangingFlush(Database database, Path live) throws Exception {
    new ProcessBuilder("sh", "-c", "mkfifo $(seq -f %06g.sst 30)")
        .directory(live.toFile())
        .start()
        .waitFor();
    database.write(List.of(new Storage.Entry(new byte[] {1}, new byte[1])).iterator(), List.of());
    new Thread(database::flush).start();
    while (!Files.readString(live.resolve("LOG")).contains("flush_started")) {
      Thread.sleep(10);
    }
  }

  private static void beginMerge(Database database, Path live) throws Exception {
    Random random = new Random(1);
    while (!Files.readString(live.resolve("LOG")).contains("compaction_started")) {
      List<Storage.Entry> records = new ArrayList<>();
      for (int i = 0; i < 40; i++) {
        byte[] value = new byte[100_000];
        random.nextBytes(value);
        records.add(
            new Storage.Entry(Records.claimKey(new Key("t", "k" + random.nextInt())), value));
      }
      database.write(records.iterator(), List.of());
      database.flush();
      Thread.sleep(10);
    }
  }
}
