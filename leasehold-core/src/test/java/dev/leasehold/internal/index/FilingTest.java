package dev.leasehold.internal.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.store.HistorySetting;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a definition says of its fields, and which definitions builds agree on. */
class FilingTest {
  private static final Definition UNTYPED = Definition.of("t", "gold");

  enum Metal {
    @JsonAlias("AURUM")
    GOLD
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Axe.class, name = "axe"),
    @JsonSubTypes.Type(value = Bow.class, name = "bow")
  })
  interface Item {}

  record Axe(@JsonAlias("hurt") int damage, Metal metal) implements Item {}

  record Bow(int damage) implements Item {}

  record Plain(long gold) {}

  record Aliased(@JsonAlias("coins") long gold) {}

  record OtherAlias(@JsonAlias("money") long gold) {}

  record Textual(String gold) {}

  private static Definition of(Class<?> type, int version) {
    Codec<?> json = Codecs.json(type);
    return FieldSurvey.typed(UNTYPED, version == 0 ? json : Codecs.versioned(json, version));
  }

  private static HistorySetting on(Definition index) {
    return Definition.toggled(HistorySetting.none(index.name()));
  }

  private static Plan plan(Definition wanted, boolean olderMayRun, Definition... stored) {
    return Plan.of(wanted, Stream.of(stored).map(FilingTest::on).toList(), olderMayRun);
  }

  @Test
  void theStoredNameIsFixed() {
    Definition index =
        FieldSurvey.typed(
            Definition.of("a/b", "-damage", "metal"), Codecs.versioned(Codecs.json(Item.class), 2));

    assertThat(index.name())
        .isEqualTo(
            "leasehold.index/-damage,metal*AgIBAAAEaHVydAACAAAAAQAEdHlwZQNheGUCIgADYm93AwABBUFVUlVNBEdPTEQAAg/a/b");
    assertThat(Definition.named(index.name())).isEqualTo(index);
  }

  @Test
  void anUntypedDefinitionAnswersUntilItIsReplaced() {
    Definition typed = of(Plain.class, 0);

    assertThat(plan(typed, false, UNTYPED))
        .isEqualTo(new Plan(typed, List.of(UNTYPED), List.of(on(UNTYPED))));
    assertThat(plan(UNTYPED, false, UNTYPED, typed))
        .isEqualTo(new Plan(typed, List.of(UNTYPED), List.of()));
    assertThat(plan(typed, false)).isNull();
  }

  @Test
  void buildsThatCanShareADefinitionChooseTheSame() {
    Definition one = of(Aliased.class, 0);
    Definition other = of(OtherAlias.class, 0);
    Definition both = plan(one, false, other).target();

    assertThat(both).isNotIn(one, other).isEqualTo(plan(other, false, one).target());
    for (Definition wanted : List.of(one, other, of(Plain.class, 0), of(Plain.class, 1))) {
      assertThat(plan(wanted, false, both)).isEqualTo(Plan.asking(both));
      assertThat(plan(wanted, false, one, other, both).target()).isEqualTo(both);
    }
  }

  @Test
  void aVersionWithAnotherTypeLeavesTheEarlierDefinitionWhileThatMayBeNeeded() {
    Definition earlier = of(Textual.class, 0);
    Definition later = of(Plain.class, 1);

    assertThat(plan(later, true, earlier)).isEqualTo(Plan.asking(later));
    assertThat(plan(earlier, false, earlier, later)).isEqualTo(Plan.asking(earlier));
    assertThat(plan(later, false, earlier, later).obsolete()).containsExactly(on(earlier));
  }
}
