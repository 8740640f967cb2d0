package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.assertRefused;
import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeInfo.As;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** A class may rearrange a retired list, but must not lose a part of an element that stays. */
class RetiredListsTest {
  private static <V> Effect rewrite(Class<V> type, String stored) {
    return Writes.update(Codecs.json(type), json("{'v':[" + stored + "]}"), value -> value);
  }

  private static <T> List<T> allButLast(List<T> all) {
    return all.size() < 3 ? all : all.subList(0, 2);
  }

  record Gem(int size) {}

  record Cork(int size, int level) {}

  sealed interface Ware {}

  record Blade(Gem top) implements Ware {}

  record Potion(Cork top, int level) implements Ware {}

  @Reinterpreted("v")
  record Sealed(List<Ware> v) {
    Sealed {
      v = List.copyOf(allButLast(v));
    }
  }

  @JsonTypeInfo(
      use = JsonTypeInfo.Id.NAME,
      include = As.EXISTING_PROPERTY,
      property = "kind",
      visible = true)
  @JsonSubTypes({
    @JsonSubTypes.Type(
        value = Cat.class,
        names = {"cat", "kitten"}),
    @JsonSubTypes.Type(value = Dog.class, name = "dog")
  })
  abstract static class Pet {
    public String kind;
  }

  static final class Cat extends Pet {}

  static final class Dog extends Pet {
    public int level;
  }

  @Reinterpreted("v")
  record OwnId(List<Pet> v) {
    OwnId {
      v = List.copyOf(allButLast(v));
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = As.WRAPPER_OBJECT)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Hat.class, name = "hat"),
    @JsonSubTypes.Type(value = Boot.class, name = "boot")
  })
  interface Wear {}

  record Hat(String kind) implements Wear {}

  record Boot(String kind, int level) implements Wear {}

  @Reinterpreted("v")
  record Wrapped(List<Wear> v) {
    Wrapped {
      v = List.copyOf(allButLast(v));
    }
  }

  static Stream<Arguments> siblings() {
    String potion = "{'@type':'Potion','top':{'size':1,'level':2},'level':3}";
    String dog = "{'kind':'dog','level':3}";
    return Stream.of(
        Arguments.of(Sealed.class, "{'@type':'Blade','top':{'size':1}%s}", potion),
        Arguments.of(Sealed.class, "{'@type':'Blade','top':{'size':1%s}}", potion),
        Arguments.of(OwnId.class, "{'kind':'cat'%s}", dog),
        Arguments.of(OwnId.class, "{'kind':'kitten'%s}", dog),
        Arguments.of(Paired.class, "['ring',{'kind':'a'%s}]", "['charm',{'kind':'a','level':3}]"),
        Arguments.of(Wrapped.class, "{'hat':{'kind':'a'%s}}", "{'boot':{'kind':'a','level':3}}"));
  }

  @ParameterizedTest
  @MethodSource("siblings")
  void aFieldIsUnknownAlthoughAnotherSubtypeHasIt(Class<?> type, String element, String sibling) {
    String known = element.replace("%s", "");
    String newer = element.replace("%s", ",'level':9");
    for (String second : List.of(sibling, known)) {
      assertThat(stored(rewrite(type, String.join(",", known, second, sibling))))
          .containsExactly("{'v':[" + known + "," + second + "]}");
      assertRefused(rewrite(type, String.join(",", newer, second, sibling)));
    }
  }

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = As.WRAPPER_ARRAY)
  @JsonSubTypes({
    @JsonSubTypes.Type(value = Ring.class, name = "ring"),
    @JsonSubTypes.Type(value = Charm.class, name = "charm")
  })
  interface Jewel {}

  record Ring(String kind) implements Jewel {}

  record Charm(String kind, int level) implements Jewel {}

  @Reinterpreted("v")
  record Paired(List<Jewel> v) {
    Paired {
      v = List.copyOf(allButLast(v));
    }
  }

  record Key(String kind, Gem gem) {}

  @Reinterpreted("v")
  record Plain(List<Key> v, Pet pet) {
    Plain {
      v = List.copyOf(allButLast(v));
    }
  }

  @Test
  void aPlainFieldIsNotTakenForAnotherHierarchysId() {
    String keys = "{'kind':'iron','gem':null},{'kind':'gold','gem':{'size':2}}";
    assertThat(stored(rewrite(Plain.class, keys + ",{'kind':'iron','gem':null}")))
        .containsExactly("{'v':[" + keys + "],'pet':null}");
    assertRefused(rewrite(Plain.class, keys.replace("2", "2,'cut':1") + ",{'kind':'iron'}"));
  }

  record Item(String name, int price) {
    Item {
      price = Math.min(price, 50);
    }
  }

  @Reinterpreted("v")
  record ByPrice(List<Item> v) {
    ByPrice {
      v = v.stream().sorted(Comparator.comparing(Item::price)).toList();
    }
  }

  @Reinterpreted("v")
  record ByClass(List<Ware> v) {
    ByClass {
      v = v.stream().sorted(Comparator.comparing(Potion.class::isInstance)).toList();
    }
  }

  record NotRetired(List<Item> v) {
    NotRetired {
      v = v.stream().sorted(Comparator.comparing(Item::price)).toList();
    }
  }

  @Test
  void aRetiredListMayBeSortedButItsElementsMustBeGivenBack() {
    String axe = "{'name':'axe','price':5}";
    String bow = "{'name':'bow','price':1}";
    assertThat(stored(rewrite(ByPrice.class, axe + "," + bow)))
        .containsExactly("{'v':[" + bow + "," + axe + "]}");
    String potion = "{'@type':'Potion','top':null,'level':3}";
    String blade = "{'@type':'Blade','top':{'size':1}}";
    assertThat(stored(rewrite(ByClass.class, potion + "," + blade)))
        .containsExactly("{'v':[" + blade + "," + potion + "]}");

    assertRefused(rewrite(ByPrice.class, axe.replace("5", "5,'rune':1") + "," + bow));
    assertRefused(rewrite(ByClass.class, potion + "," + blade.replace("}}", "},'level':9}")));
    assertThatThrownBy(() -> stored(rewrite(ByPrice.class, axe.replace("5", "60") + "," + bow)))
        .hasMessageContaining("would change what is stored");
    assertThatThrownBy(() -> stored(rewrite(NotRetired.class, axe + "," + bow)))
        .hasMessageContaining("in another order");
  }
}
