package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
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
        List.of("badges", "scores", "path"),
        "");
  }

  @Test
  void onlyAnOrderThatTheClassKeepsIsPartOfASetting() {
    assertThat(in("{'badges':['a','b'],'scores':{'a':1,'b':2}}"))
        .hasSize(2)
        .isEqualTo(in("{'badges':[ 'b', 'a' ],'scores':{'b':2,'a':1}}"));
    assertThat(in("{'scores':{'a':1,'b':2}}")).isNotEqualTo(in("{'scores':{'a':2,'b':1}}"));
    assertThat(in("{'path':['a','b']}")).isNotEqualTo(in("{'path':['b','a']}"));
  }

  record OldItem(String kind) {}

  record Old(long level, OldItem item, Map<String, Long> stats, List<Old> pets) {}

  record Item(String kind, long level) {}

  record New(long level, Item item, Map<String, Long> stats, List<New> pets) {}

  private static List<String> missedLevels(Class<?> caller, Class<?> runner, String json) {
    List<String> missed = List.of("level");
    String namesakes = JsonSettings.namesakes((JsonCodec<?>) Codecs.json(caller), missed);
    return JsonSettings.in((JsonCodec<?>) Codecs.json(runner), Builds.json(json), missed, namesakes)
        .stream()
        .map(set -> set.content().replaceAll(".*:|\\[]", ""))
        .toList();
  }

  @Test
  void whatTheCallerHasUnderAMissedNameIsNotMissedAtAnyDepth() {
    assertThat(
            missedLevels(
                Old.class,
                New.class,
                "{'level':1,'item':{'level':2},'stats':{'level':3},'pets':[{'pets':[{'level':4,'item':{'level':5}}]}]}"))
        .containsExactly("2", "5");
  }

  record TwoClasses(OldItem left, Item right) {}

  record OneClass(Item left, Item right) {}

  @Test
  void unlessTheCallerLacksItInAnotherPlaceOfThatClass() {
    assertThat(
            missedLevels(
                TwoClasses.class, OneClass.class, "{'left':{'level':1},'right':{'level':2}}"))
        .containsExactly("1", "2");
  }

  record Computing(String kind) {
    @JsonProperty
    long level() {
      return 1;
    }
  }

  @Test
  void orOnlyComputesIt() {
    assertThat(missedLevels(Computing.class, Item.class, "{'level':7}")).containsExactly("7");
  }
}
