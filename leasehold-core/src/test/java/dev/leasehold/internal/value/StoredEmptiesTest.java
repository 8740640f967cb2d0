package dev.leasehold.internal.value;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static dev.leasehold.internal.value.Writes.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Reinterpreted;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** This build leaves out empty fields. Another stores them, and has other defaults. */
class StoredEmptiesTest {
  record Player(long gold, @JsonInclude(NON_DEFAULT) long lives) {
    Player paid() {
      return new Player(gold + 1, lives);
    }
  }

  private static final Codec<Player> PLAYER = Codecs.json(Player.class);
  private static final String DEAD = "{'gold':1,'lives':0}";

  private static <V> Codec<V> ofTable(Codec<V> codec) {
    return ((JsonCodec<V>) codec).withGuests(object -> Map.of());
  }

  private static <V> String updated(Codec<V> codec, String stored, UnaryOperator<V> update) {
    return stored(Writes.update(codec, json(stored), update)).get(0);
  }

  @Test
  void aTableThatHoldsAStoredZeroKeepsStoringIt() {
    Codec<Player> table = ofTable(PLAYER);
    assertThat(updated(table, "{'gold':1}", Player::paid)).isEqualTo("{'gold':2}");

    assertThat(updated(table, DEAD, Player::paid)).isEqualTo("{'gold':2,'lives':0}");
    assertThat(updated(table, "{'gold':1,'lives':1}", p -> new Player(1, 0))).isEqualTo(DEAD);
  }

  record Knight(long gold, @JsonInclude(NON_DEFAULT) long lives) {}

  @Test
  void soDoesAPutThatReplacesOneAndItsRetryIsTheSameRequest() {
    Codec<Knight> table = ofTable(Codecs.json(Knight.class));
    Value put = Value.encode(table, new Knight(5, 0));
    assertThat(stored(Writes.put(table, json(DEAD), put))).containsExactly("{'gold':5,'lives':0}");
    assertThat(Value.encode(table, new Knight(5, 0)).canonical(table).bytes())
        .isEqualTo(put.bytes());
  }

  record Pet(long gold, @JsonInclude(NON_DEFAULT) long lives) {}

  record Kennel(Pet pet) {}

  @Test
  void anArgumentsZeroReachesTheValueAndTheResult() {
    Codec<Kennel> kennels = Codecs.json(Kennel.class);
    Command<Kennel, Pet, Kennel> adopt =
        new Command<>(
            "adopt",
            1,
            Codecs.json(Pet.class),
            kennels,
            (cell, pet) -> {
              cell.set(new Kennel(pet));
              return cell.get();
            });
    Effect done = Writes.call(adopt, json(DEAD), ofTable(kennels), Value.ABSENT);
    assertThat(stored(done))
        .containsExactly("{'pet':" + DEAD + "}")
        .containsExactly(text(done.result()).strip());
  }

  @Test
  void aZeroIsStoredIfAMissingOneWouldReadAsSomethingElse() {
    Cat cat = new Cat();
    cat.lives = 0;
    assertThat(text(Value.encode(Codecs.json(Cat.class), cat))).isEqualTo("{'lives':0}");
  }

  static final class Cat {
    @JsonInclude(NON_DEFAULT)
    public long lives = 9;
  }

  @Reinterpreted("lives")
  record Thrifty(long gold, @JsonInclude(NON_DEFAULT) long lives) {}

  @Test
  void aClassCanSayThatItMayGo() {
    assertThat(updated(ofTable(Codecs.json(Thrifty.class)), DEAD, p -> p)).isEqualTo("{'gold':1}");
  }

  record Hero(long gold, String title) {}

  @Test
  void aMapperThatLeavesOutNullKeepsAStoredOne() {
    Codec<Hero> codec =
        Codecs.json(new ObjectMapper().setDefaultPropertyInclusion(NON_NULL), Hero.class);
    assertThat(updated(ofTable(codec), "{'gold':1,'title':null}", hero -> new Hero(2, null)))
        .isEqualTo("{'gold':2,'title':null}");
  }

  @JsonInclude(NON_DEFAULT)
  static final class Initialised {
    public long lives = 3;
  }

  @Test
  void aBuildThatLeavesOutOtherFieldsDoesNotRunThisOnesPuts() {
    assertThat(Value.model(PLAYER)).isNotEqualTo(Value.model(Codecs.json(Annotated.class)));
    assertThat(Value.model(Codecs.json(Initialised.class))).isZero();
  }

  record Annotated(long gold, @JsonProperty long lives) {}
}
