package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("long")
class EraseBesideIndexTest {
  public record Score(long points) {}

  @Test
  void anIndexDoesNotMakeAnErasureNeedAnotherShard(@TempDir Path folder) throws IOException {
    try (TestCluster cluster = new TestCluster(folder, 1, Protection.LOOPBACK)) {
      Path path = folder.resolve("cluster.properties");
      Address added = TestPorts.servers(1).get(0);
      ClusterFile.read(path).withShard(1, List.of(added)).overwrite(path);
      Server second = Server.start(ClusterFile.read(path), added, folder.resolve("second"));
      cluster.servers.put(added, second);
      assertThat(cluster.run("add-shard", added.toString()).status()).isZero();
      Table<Score> scores =
          cluster
              .member(builder -> builder.timeout(Duration.ofSeconds(20)))
              .table("score", Codecs.json(Score.class));
      scores.index("points").create();
      cluster.servers.remove(added).abort();
      // The first put to return is of a key on the shard that is left.
      CompletableFuture<String> written = new CompletableFuture<>();
      for (String key : IntStream.range(0, 40).mapToObj(i -> "k" + i).toList()) {
        var unused =
            scores
                .withTimeout(Duration.ofSeconds(5))
                .async()
                .put(key, new Score(1))
                .thenRun(() -> written.complete(key));
      }

      scores.erase(written.join());

      assertThat(scores.get(written.join())).isNull();
    }
  }
}
