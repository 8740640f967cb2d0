package dev.leasehold;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.leasehold.internal.value.Value;
import java.math.BigDecimal;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CodecsTest {
  record Item(String name, int count) {}

  record Inventory(long gold, List<Item> items, Map<String, Set<DayOfWeek>> events) {}

  record Tree(Instant planted, List<Tree> branches) {}

  record Box<T>(T content) {}

  record Boxed(Box<Item> box) {}

  record Copied(List<String> names) {
    Copied {
      names = List.copyOf(names);
    }
  }

  record Thawed(List<String> names) {
    Thawed {
      names = new ArrayList<>(names);
    }
  }

  record Defaulted(List<String> names) {
    Defaulted {
      names = names == null ? new ArrayList<>() : names;
    }
  }

  record Annotated(@JsonDeserialize(as = ArrayList.class) List<String> names) {}

  @Reinterpreted("rows")
  record Capped(List<List<Integer>> rows) {
    Capped {
      rows = rows.size() > 2 ? List.of(new ArrayList<>(rows.get(0))) : rows;
    }
  }

  record Blob(List<byte[]> parts) {}

  static final class Bean {
    public List<String> names = new ArrayList<>();
  }

  record HoldsBean(Bean bean) {}

  record Exact(ZonedDateTime at, Duration time, BigDecimal price, double ratio, long id) {}

  interface Weapon {}

  record Armed(Weapon weapon) {}

  record Typed(@JsonTypeInfo(use = JsonTypeInfo.Id.CLASS) Object anything) {}

  private static <V> V copy(Codec<V> codec, V value) {
    return codec.decode(codec.encode(value));
  }

  @Test
  void plainValuesReadBackAsTheyWere() {
    assertThat(copy(Codecs.string(), "é\0😀")).isEqualTo("é\0😀");
    assertThat(copy(Codecs.int64(), Long.MIN_VALUE + 1)).isEqualTo(Long.MIN_VALUE + 1);
    assertThat(copy(Codecs.bool(), true)).isTrue();
    assertThat(Codecs.none().decode(new byte[0])).isNull();
  }

  @Test
  void bytesAreCopiedBothWays() {
    byte[] bytes = {1, 2};
    assertThat(Codecs.bytes().encode(bytes)).isEqualTo(bytes).isNotSameAs(bytes);
    assertThat(Codecs.bytes().decode(bytes)).isEqualTo(bytes).isNotSameAs(bytes);
    assertThat(Codecs.bytes().isImmutable(bytes)).isFalse();
  }

  @Test
  void plainCodecsRefuseBytesThatTheyDidNotWrite() {
    for (Codec<?> codec : List.of(Codecs.string(), Codecs.int64(), Codecs.bool(), Codecs.none())) {
      assertThatThrownBy(() -> codec.decode(new byte[] {-1})).isInstanceOf(CodecException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"", "null", "{", "[]", "{} {}", "{\"count\":1.5}", "{\"count\":3000000000}"})
  void jsonThatDoesNotHoldTheClassExactlyIsRefused(String json) {
    assertThatThrownBy(() -> Codecs.json(Item.class).decode(json.getBytes(UTF_8)))
        .isInstanceOf(CodecException.class);
  }

  @Test
  void halfOfASurrogatePairIsRefused() {
    String half = "a\ud83d";
    assertThatThrownBy(() -> Codecs.string().encode(half)).isInstanceOf(CodecException.class);
    assertThatThrownBy(() -> Codecs.json(Copied.class).encode(new Copied(List.of(half))))
        .isInstanceOf(CodecException.class);
    Inventory inKey = new Inventory(0, List.of(), Map.of(half, Set.of()));
    assertThatThrownBy(() -> Codecs.json(Inventory.class).encode(inKey))
        .isInstanceOf(CodecException.class);
  }

  @Test
  void timesNumbersAndMapKeysReadBackExactly() {
    Exact exact =
        new Exact(
            ZonedDateTime.parse("2027-01-05T12:00:00.123456789+01:00[Europe/Paris]"),
            Duration.ofNanos(-1),
            new BigDecimal("1.10"),
            -0.0,
            Long.MAX_VALUE);
    assertThat(copy(Codecs.json(Exact.class), exact)).isEqualTo(exact);
    Inventory keys =
        new Inventory(0, List.of(), Map.of("😀\0", Set.of(), "k".repeat(60_000), Set.of()));
    assertThat(copy(Codecs.json(Inventory.class), keys)).isEqualTo(keys);
  }

  @Test
  void codecsOfTheSameKindAndClassAreEqual() {
    assertThat(Codecs.json(Item.class))
        .isEqualTo(Codecs.json(Item.class))
        .isNotEqualTo(Codecs.json(Tree.class));
    assertThat(Codecs.string()).isEqualTo(Codecs.string()).isNotEqualTo(Codecs.int64());
  }

  @Test
  void aDeeplyImmutableRecordIsShared() {
    assertThat(shared(Inventory.class, "{'items':[{'name':'a'}],'events':{'raid':['MONDAY']}}"))
        .isTrue();
    assertThat(shared(Tree.class, "{'planted':'2027-01-05T12:00:00Z','branches':[{}]}")).isTrue();
    assertThat(shared(Boxed.class, "{'box':{'content':{'name':'a'}}}")).isTrue();
    assertThat(shared(Copied.class, "{'names':['a']}")).isTrue();
    assertThat(shared(Exact.class, "{'at':'2027-01-05T12:00:00Z','time':'PT1S','price':1.1}"))
        .isTrue();
  }

  @Test
  void whateverMightChangeIsNotShared() {
    assertThat(shared(Thawed.class, "{'names':[]}")).isFalse();
    assertThat(shared(Defaulted.class, "{}")).isFalse();
    assertThat(shared(Annotated.class, "{'names':[]}")).isFalse();
    assertThat(shared(Box.class, "{'content':[1]}")).isFalse();
    assertThat(shared(Blob.class, "{'parts':['AA==']}")).isFalse();
    assertThat(shared(Bean.class, "{}")).isFalse();
    assertThat(shared(HoldsBean.class, "{'bean':{}}")).isFalse();
    assertThat(shared(List.class, "[]")).isFalse();
    assertThat(shared(int[].class, "[]")).isFalse();
    assertThat(shared(Instant[].class, "[]")).isFalse();
  }

  @Test
  void aRecordThatHoldsAModifiableListOnlyForSomeContentsIsCopiedForThose() {
    Codec<Capped> codec = Codecs.json(Capped.class);
    Value few = Value.of("{\"rows\":[[1]]}".getBytes(UTF_8));
    Value many = Value.of("{\"rows\":[[1],[2],[3]]}".getBytes(UTF_8));

    many.decode(codec).rows().get(0).clear();

    assertThat(many.decode(codec).rows()).containsExactly(List.of(1));
    assertThat(few.decode(codec)).isSameAs(few.decode(codec));
  }

  private static <V> boolean shared(Class<V> type, String json) {
    Codec<V> codec = Codecs.json(type);
    return codec.isImmutable(codec.decode(json.replace('\'', '"').getBytes(UTF_8)));
  }

  @Test
  void aRecordsCollectionsAreUnmodifiableAtEveryDepthAndABeansAreNot() {
    Inventory read =
        copy(
            Codecs.json(Inventory.class),
            new Inventory(1, List.of(new Item("a", 1)), Map.of("raid", Set.of(DayOfWeek.MONDAY))));
    for (Collection<?> held :
        List.of(read.items(), read.events().keySet(), read.events().get("raid"))) {
      assertThatThrownBy(held::clear).isInstanceOf(UnsupportedOperationException.class);
    }
    assertThat(copy(Codecs.json(Bean.class), new Bean()).names.add("ada")).isTrue();
  }

  @ParameterizedTest
  @ValueSource(classes = {Weapon.class, Armed.class, Typed.class})
  void polymorphicTypingIsRefusedAtOnce(Class<?> type) {
    assertThatThrownBy(() -> Codecs.json(type)).isInstanceOf(IllegalArgumentException.class);
  }
}
