package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ImportGuardTest {
  @Test
  void aNamedImportOf091StaysUnfinishedThroughANamelessOne(@TempDir Path root) throws Exception {
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      Table<byte[]> marks =
          cluster
              .member(builder -> builder.timeout(Duration.ofSeconds(30)))
              .table(ImportLane.TABLE, Codecs.bytes());
      Path file = root.resolve("gold.jsonl");
      marks.put("gold/" + ImportFile.digestOf(file.toString()), "monday\nabc".getBytes(UTF_8));

      ImportGuard nameless = new ImportGuard(marks, "gold", file, "", "\nabc");
      nameless.begin();
      nameless.end();

      assertThat(nameless.isSet()).isFalse();
      assertThat(new ImportGuard(marks, "gold", file, "monday", "monday\nabc").isSet()).isTrue();
    }
  }
}
