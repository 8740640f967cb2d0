package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.server.config.Protection;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class DeleteEntryTest {
  record Player(long gold) {}

  record Other(String gold) {}

  @Test
  void aDeletedEntryDoesNotComeBackFromItsCopies(@TempDir Path root) throws IOException {
    try (TestCluster cluster = new TestCluster(root, 1, Protection.LOOPBACK)) {
      try (Leasehold first = member(cluster)) {
        first.table("players", Codecs.json(Player.class));
        Table<byte[]> entries = first.table(SchemaEntry.TABLE, Codecs.bytes());
        EntryCopies.namesOf("players").forEach(copy -> entries.put(copy, entries.get("players")));
      }
      assertThat(cluster.run("delete", "leasehold.schemas/players").status()).isZero();
      assertThat(member(cluster).table("players", Codecs.json(Other.class)).get("ada")).isNull();
    }
  }

  private static Leasehold member(TestCluster cluster) {
    return cluster.member(builder -> builder.timeout(Duration.ofSeconds(30)));
  }
}
