package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.codec.json.Sample;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeptSamplesTest {
  private final KeptSamples kept = new KeptSamples(List.of());

  @Test
  void everNewSamplesNeitherGrowTheEntryNorShutOutAnAcceptedBuild() {
    List<Sample> older = List.of(new Sample(-1, 0, -2));
    List<Sample> accepted = List.of(new Sample(-1, 0, -3));
    assertThat(add(older)).isEmpty();
    assertThat(add(hundredFrom(0))).isEmpty();
    assertThat(add(accepted)).isEqualTo(accepted);
    for (int i = 1; i < 50; i++) {
      assertThat(add(hundredFrom(100 * i))).isEmpty();
      assertThat(add(older)).isEmpty();
      assertThat(add(accepted)).isEmpty();
    }
    assertThat(kept.toAliases().get(0)).hasSizeLessThan(25_000);
  }

  private static List<Sample> hundredFrom(int first) {
    return LongStream.range(first, first + 100).mapToObj(n -> new Sample(n, 0, n)).toList();
  }

  private List<Sample> add(List<Sample> build) {
    return kept.add(new KeptSamples(KeptSamples.aliasesOf(build)), 512);
  }
}
