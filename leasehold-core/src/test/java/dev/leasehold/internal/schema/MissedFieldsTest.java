package dev.leasehold.internal.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** What an entry says of the fields that an old build's reads have missed. */
class MissedFieldsTest {
  record Pet(int kind) {}

  record Hero(Pet pet) {}

  record NewPet(int kind, Integer level) {}

  record NewHero(NewPet pet, int level, boolean famous) {}

  private final TableSchema old = schema(Hero.class);
  private final SchemaEntry entry = schema(NewHero.class).addedTo(old.addedTo(SchemaEntry.NONE));

  private static TableSchema schema(Class<?> type) {
    return new TableSchema("missed", (JsonCodec<?>) Codecs.json(type));
  }

  @AfterEach
  void forgetTheTable() {
    OutdatedTypes.retired("missed", field -> true);
    OutdatedTypes.unset("missed", Set.of());
  }

  private void read(String json) {
    Value.of(json.replace('\'', '"').getBytes(UTF_8))
        .decode(old.codec, Source.ofKey("missed", "ada"));
  }

  private List<String> missed() {
    return OutdatedTypes.unseenIn(old.codec);
  }

  @Test
  void aReadThatCameBeforeTheEntryHasMissedNoUnsetField() {
    read("{'pet':{'kind':1,'level':null},'level':0,'famous':false}");
    assertThat(missed()).containsOnly("famous", "level");
    assertThat(old.mayBeBehind()).isTrue();
    old.learn(entry);
    assertThat(missed()).isEmpty();
  }

  @Test
  void aNamesakeInAnotherClassExcusesNothing() {
    old.learn(entry);
    read("{'pet':{'kind':1,'level':0}}");
    assertThat(missed()).as("though a hero's level of 0 is unset").containsOnly("level");

    SchemaEntry later = entry.with(Rollout.NONE).retiring("$.level");
    old.learn(later);
    assertThat(missed()).containsOnly("level");
    old.learn(later.retiring("$.pet.level"));
    assertThat(missed()).isEmpty();
  }
}
