package dev.leasehold.micrometer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Stats;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.lang.reflect.RecordComponent;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class LeaseholdMetricsTest {
  @Test
  void everyFigureOfStatsIsAMeterOfTheSameName() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold member = cluster.member();
      MeterRegistry registry = new SimpleMeterRegistry();
      new LeaseholdMetrics(member).bindTo(registry);
      Table<Long> gold = member.table("gold", Codecs.int64());
      long opening = member.stats().writes(); // A new table's entry is written too.
      gold.put("ada", 1L);
      gold.put("ada", 2L);
      gold.put("bo", 3L);

      assertThat(registry.get("leasehold.ready").gauge().value()).isEqualTo(1);
      assertThat(registry.get("leasehold.writes").functionCounter().count())
          .isEqualTo((double) opening + 3);

      member.close(); // so that the figures stand still
      assertThat(registry.get("leasehold.ready").gauge().value()).isZero();
      for (RecordComponent figure : Stats.class.getRecordComponents()) {
        String name =
            "leasehold." + figure.getName().replaceAll("[A-Z]", ".$0").toLowerCase(Locale.ROOT);
        double shown = registry.get(name).meter().measure().iterator().next().getValue();
        assertThat((long) shown).as(name).isEqualTo(figure.getAccessor().invoke(member.stats()));
      }
    }
  }
}
