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

  public static class OtherDefault {
    public long gold = 3;
  }

  record Open(Object gold) {}

  record Textual(String gold) {}

  private static Definition of(Class<?> type, int version) {
    Codec<?> json = Codecs.json(type);
    return FieldSurvey.typed(UNTYPED, version == 0 ? json : Codecs.versioned(json, version));
  }

  private static HistorySetting on(Definition index) {
    return Definition.toggled(HistorySetting.none(index.name()));
  }

  private static Plan plan(Definition wanted, Definition... stored) {
    return Plan.of(wanted, Stream.of(stored).map(FilingTest::on).toList());
  }

  @Test
  void theStoredNameIsFixed() {
    Definition index =
        FieldSurvey.typed(
            Definition.of("a/b", "-damage", "metal"), Codecs.versioned(Codecs.json(Item.class), 2));

    assertThat(index.name())
        .isEqualTo(
            "leasehold.index/-damage,metal*AgMBAAAEaHVydAABAAAAAAIiAAQAAQVBVVJVTQRHT0xEAAI/a/b");
    assertThat(Definition.named(index.name())).isEqualTo(index);
  }

  @Test
  void anUntypedDefinitionAnswersUntilItIsReplaced() {
    Definition typed = of(Plain.class, 0);
    Plan replacing = new Plan(typed, List.of(UNTYPED), List.of(on(UNTYPED)));

    assertThat(plan(typed, UNTYPED)).isEqualTo(replacing);
    assertThat(plan(UNTYPED, UNTYPED, typed)).isEqualTo(replacing);
    assertThat(plan(typed)).isNull();
  }

  @Test
  void aBuildUsesOnlyADefinitionThatSaysWhatItWouldOfTheFieldsThatItHas() {
    Definition stored = of(Plain.class, 0);

    assertThat(plan(of(Plain.class, 1), stored)).isEqualTo(Plan.asking(stored));
    assertThat(plan(of(Bow.class, 0), stored)).isEqualTo(Plan.asking(stored));
    for (Class<?> other : List.of(Aliased.class, OtherDefault.class, Textual.class, Open.class)) {
      assertThat(plan(of(other, 0), stored).target()).isEqualTo(of(other, 0));
      assertThat(plan(stored, of(other, 0)).target()).isEqualTo(stored);
    }
  }

  @Test
  void oneWithAnotherTypeNeverAnswersMeanwhile() {
    Definition stored = of(Plain.class, 0);

    assertThat(plan(of(Aliased.class, 0), stored).meanwhile()).containsExactly(stored);
    assertThat(plan(of(Textual.class, 1), stored).meanwhile()).isEmpty();
    assertThat(plan(of(Open.class, 1), stored).meanwhile()).isEmpty();
  }
}
