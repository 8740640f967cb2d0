package dev.leasehold.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SimulationTest {
  /** These include the seeds that show each bug found so far: 620, 1281 and 1375. */
  private static final int SEEDS = 2000;

  @Test
  void everyPromiseHoldsInTheFirstSeeds() {
    assertThat(failures(LongStream.rangeClosed(1, SEEDS))).isEmpty();
  }

  @Test
  void aSeedReplaysExactlyWhetherItIsTracedOrNot() {
    for (long seed = 1; seed <= 20; seed++) {
      List<String> first = new ArrayList<>();
      List<String> second = new ArrayList<>();
      long digest = Simulation.run(seed, null).digest();
      assertThat(Simulation.run(seed, first::add).digest()).isEqualTo(digest);
      Simulation.run(seed, second::add);
      assertThat(second).isEqualTo(first);
      assertThat(Simulation.run(-seed, null).digest()).isNotEqualTo(digest);
    }
  }

  private static List<String> failures(LongStream seeds) {
    return seeds
        .parallel()
        .mapToObj(seed -> Simulation.run(seed, null))
        .filter(result -> result.failure() != null)
        .map(Simulation.Result::report)
        .toList();
  }
}
