package dev.leasehold.internal.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.LongMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongMapTest {
  @Test
  void agreesWithAHashMapAsItGrowsAndShrinks() {
    Random random = new Random(1);
    LongMap<Integer> map = new LongMap<>();
    Map<Long, Integer> model = new HashMap<>();
    for (int step = 0; step < 400_000; step++) {
      long key = random.nextInt(5000) - 2500L;
      if (step / 50_000 % 2 == 0 && random.nextInt(4) > 0) {
        map.put(key, step);
        model.put(key, step);
      } else {
        map.remove(key);
        model.remove(key);
      }
      long asked = random.nextInt(5000) - 2500L;
      assertThat(map.get(asked)).isEqualTo(model.get(asked));
      assertThat(map.size()).isEqualTo(model.size());
    }
    assertThat(map.values()).containsExactlyInAnyOrderElementsOf(model.values());
  }
}
