package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Releases;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An open bug of the known issues. It says what should hold, and is expected to fail. */
@Timeout(300)
class ReturnedFieldTest {
  private static final Duration PATIENCE = Duration.ofSeconds(60);

  record Famous(long gold, long fame) {}

  /** The build that had removed the field. It also runs on a release's jars. */
  @Retired("fame")
  record Plain(long gold) {
    public static void main(String[] args) {
      Duration patience = Duration.ofSeconds(60);
      try (Leasehold member =
          Leasehold.builder()
              .coordinators(args[0])
              .startTimeout(patience)
              .timeout(patience)
              .start()) {
        Table<Plain> players = member.table("players", Codecs.json(Plain.class));
        if (args.length > 1) {
          players.update(args[1], player -> new Plain(player.gold() + 5));
        }
      }
    }
  }

  @Test
  void aBuildThatDropsItStartsOnRelease091() throws Exception {
    Path tests = Path.of(Plain.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    String jars = tests + File.pathSeparator + Releases.classPath("0.9.1");
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      try (Leasehold first = cluster.member(builder -> builder.timeout(PATIENCE))) {
        first.table("players", Codecs.json(Famous.class));
      }
      Plain.main(new String[] {cluster.coordinators()});
      Table<Famous> players =
          cluster
              .member(builder -> builder.timeout(PATIENCE))
              .table("players", Codecs.json(Famous.class));
      players.put("ada", new Famous(1, 500));
      assertThatThrownBy(() -> Plain.main(new String[] {cluster.coordinators(), "ada"}))
          .hasMessageContaining("fame");

      Commands.run(
          Commands.java(jars, List.of(), Plain.class, List.of(cluster.coordinators(), "ada")));

      assertThat(players.get("ada"))
          .as("This now holds, so take it off the known issues: a confirmed field stays")
          .isEqualTo(new Famous(6, 0));
    }
  }
}
