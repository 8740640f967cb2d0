package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class JsonSettingsTest {
  record Player(Set<String> badges, Map<String, Long> scores, List<String> path) {
    Player {
      badges = Set.copyOf(badges);
      scores = Map.copyOf(scores);
    }
  }

  private static List<Setting> in(String json) {
    return JsonSettings.in(
        (JsonCodec<?>) Codecs.json(Player.class),
        Builds.json(json),
        List.of("badges", "scores", "path"));
  }

  @Test
  void onlyAnOrderThatTheClassKeepsIsPartOfASetting() {
    assertThat(in("{'badges':['a','b'],'scores':{'a':1,'b':2}}"))
        .hasSize(2)
        .isEqualTo(in("{'badges':[ 'b', 'a' ],'scores':{'b':2,'a':1}}"));
    assertThat(in("{'scores':{'a':1,'b':2}}")).isNotEqualTo(in("{'scores':{'a':2,'b':1}}"));
    assertThat(in("{'path':['a','b']}")).isNotEqualTo(in("{'path':['b','a']}"));
  }
}
