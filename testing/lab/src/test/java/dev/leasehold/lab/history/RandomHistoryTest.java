package dev.leasehold.lab.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.lab.history.RandomHistory.Bug;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RandomHistoryTest {
  @TempDir Path folder;

  @ParameterizedTest
  @EnumSource
  void onlyAStoreWithoutABugPasses(Bug bug) {
    for (int seed = 0; seed < 25; seed++) {
      Path records = folder.resolve("seed-" + seed);
      RandomHistory.record(records, seed, 4, 500, bug);
      Verdict verdict = Checker.check(records, 4, Duration.ZERO);
      assertThat(verdict.violations() == 0)
          .as("seed %d: %s", seed, verdict.report())
          .isEqualTo(bug == Bug.NONE);
    }
  }

  @Test
  void aLongHistoryWithManyLostAnswersPasses() {
    RandomHistory.record(folder, 1, 20, 300_000, Bug.NONE);
    assertThat(Checker.check(folder, 20, Duration.ZERO).examples()).isEmpty();
  }
}
