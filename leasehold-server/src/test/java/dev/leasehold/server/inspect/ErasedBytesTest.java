package dev.leasehold.server.inspect;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An open bug of the known issues. It says what should hold, and is expected to fail. */
@Timeout(180)
class ErasedBytesTest {
  @Test
  void theServersFilesAfterAnErasure(@TempDir Path root) throws IOException {
    String secret = "born 1815-12-10 in London";
    try (TestCluster cluster = new TestCluster(root, 1, file -> file)) {
      Table<String> accounts = cluster.member(same -> same).table("accounts", Codecs.string());
      accounts.put("ada", secret);
      accounts.erase("ada");
      assertThat(accounts.get("ada")).isNull();
    }

    boolean isKept = false;
    try (Stream<Path> files = Files.walk(root)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        isKept = isKept || Files.readString(file, ISO_8859_1).contains(secret);
      }
    }
    assertThat(isKept)
        .as("This now holds, so take it off the known issues: no file has the value")
        .isTrue();
  }
}
