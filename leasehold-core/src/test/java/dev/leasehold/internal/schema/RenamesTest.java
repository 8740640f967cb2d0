package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.leasehold.Codec;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import org.junit.jupiter.api.Test;

/** A name means the same to builds that are several deploys apart. */
class RenamesTest {
  record Gold(long gold) {}

  record Coins(@JsonAlias("gold") long coins) {}

  record Money(@JsonAlias("coins") long money) {}

  record AnyMoney(@JsonAlias({"coins", "gold"}) long money) {}

  private static void cannotRead(Codec<?> codec, String stored, String... words) {
    assertThatThrownBy(() -> codec.decode(Builds.json(stored))).hasMessageContainingAll(words);
  }

  @Test
  void aDistantBuildDoesNotReadARenamedFieldAsItsDefault() {
    Builds builds = Builds.of(Gold.class, Coins.class, Money.class);

    cannotRead(builds.open(Money.class), "{'gold':5}", "@JsonAlias(\"gold\")", "money");
    cannotRead(builds.open(Gold.class), "{'money':5}", "@JsonAlias(\"money\")", "gold");
    assertThat(builds.read(Money.class, "{'gold':0}")).isEqualTo(new Money(0));
    assertThat(builds.read(AnyMoney.class, "{'gold':5}")).isEqualTo(new AnyMoney(5));
  }

  @Reinterpreted("words")
  record Words(@JsonAlias("gold") String words) {}

  @Test
  void norOneThatChangedItsKindWithItsName() {
    cannotRead(Builds.of(Gold.class, Words.class).open(Gold.class), "{'words':'five'}", "gold");
  }

  record MoneyAndGold(@JsonAlias("coins") long money, long gold) {}

  @Test
  void aNameFromTwoRenamesAgoIsNoNewField() {
    Builds.of(Gold.class, Coins.class).refuses(MoneyAndGold.class, "$.money", "$.gold");
    Builds.of(Gold.class, Coins.class, Money.class)
        .refuses(MoneyAndGold.class, "$.money", "$.gold");
  }

  record Both(long gold, long coins) {}

  @Retired("gold")
  record NoGold(long coins) {}

  @Test
  void aFieldIsNotRenamedToOneThatWasRetired() {
    Builds.of(Both.class, NoGold.class).refuses(Coins.class, "$.coins", "$.gold");
    Builds.of(Both.class, NoGold.class).refuses(AnyMoney.class, "$.coins", "$.gold");
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum Few {
    SWORD
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum WithAxe {
    SWORD,
    AXE
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum WithBow {
    SWORD,
    BOW
  }

  record Hand(@JsonAlias("weapon") Few hand) {}

  record Weapon(@JsonAlias("hand") Few weapon) {}

  record AxeInHand(@JsonAlias("weapon") WithAxe hand) {}

  record BowAsWeapon(@JsonAlias("hand") WithBow weapon) {}

  @Test
  void whatAFieldHoldsMeansTheSameUnderEachOfItsNames() {
    Builds.of(Hand.class, Weapon.class, AxeInHand.class).refuses(BowAsWeapon.class, "AXE", "BOW");
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = Cat.class, name = "a"))
  interface Pet {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(value = Dog.class, name = "a"))
  interface OtherPet {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(
      @JsonSubTypes.Type(
          value = Kitten.class,
          names = {"a", "Cat"}))
  interface RenamedPet {}

  record Cat(int age) implements Pet {}

  record Dog(int age) implements OtherPet {}

  record Kitten(int age) implements RenamedPet {}

  @Test
  void aSubtypeDoesNotTakeTheIdOfARemovedOne() {
    Builds.of(Pet.class).refuses(OtherPet.class, "$<a>", "Dog", "Cat");
  }

  @Test
  void aSubtypeThatGivesItsFormerNameKeepsItsId() {
    Builds builds = Builds.of(Pet.class);
    String stored = builds.write(Pet.class, new Cat(3));

    assertThat(builds.read(RenamedPet.class, stored)).isEqualTo(new Kitten(3));
    assertThat(builds.read(Pet.class, builds.rewrite(RenamedPet.class, stored)))
        .isEqualTo(new Cat(3));
  }
}
