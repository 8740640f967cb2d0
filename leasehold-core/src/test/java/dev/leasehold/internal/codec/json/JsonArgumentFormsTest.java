package dev.leasehold.internal.codec.json;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class JsonArgumentFormsTest {
  record Bets(Map<Double, Long> byOdds) {}

  record Order(String item, List<Long> counts) {}

  private static boolean dependsOnJdk(Class<?> type) {
    JsonCodec<?> codec = (JsonCodec<?>) Codecs.json(type);
    return !JsonArgumentForms.on("17", codec).equals(JsonArgumentForms.on("25", codec));
  }

  @Test
  void theJdkIsPartOfTheFormOnlyWhereItMayPrintDifferently() {
    assertThat(dependsOnJdk(Bets.class)).isTrue();
    assertThat(dependsOnJdk(Order.class)).isFalse();
  }
}
