package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.internal.value.ReproductionTest.Lenient;
import dev.leasehold.internal.value.ReproductionTest.Open;
import dev.leasehold.internal.value.ReproductionTest.Seal;
import dev.leasehold.internal.value.ReproductionTest.Secret;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An encrypted field in a set's elements excuses only itself. */
class SealedElementsTest {
  record Gem(int level) {}

  /** It has no {@code hashCode}, so a hash set has another order at each decoding. */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  static final class Item {
    @JsonSerialize(using = Seal.class)
    @JsonDeserialize(using = Open.class)
    public Long receipt;

    public Set<Secret> notes;
    public Lenient kind;
    public Gem gem;
  }

  record Linked(Set<Item> items) {}

  static final class Scattered {
    public HashSet<Item> items;
  }

  private static <V> Effect rewrite(Class<V> type, String last) {
    String others =
        IntStream.range(0, 30)
            .mapToObj(
                i ->
                    List.of(
                            "{'gem':{'level':1}},",
                            "{'receipt':'0:" + i + "','gem':{'level':1}},",
                            "{'receipt':'0:7','notes':['0:a','0:b'],'gem':{'level':" + i + "}},")
                        .get(i % 3))
            .collect(Collectors.joining());
    return Writes.update(Codecs.json(type), json("{'items':[" + others + last + "]}"), v -> v);
  }

  @ParameterizedTest
  @ValueSource(classes = {Linked.class, Scattered.class})
  void whatIsBesideItIsStillChecked(Class<?> type) {
    assertThat(stored(rewrite(type, "{'receipt':'0:99','kind':'UNKNOWN'}")).get(0))
        .contains(":99'");
    assertThatThrownBy(() -> stored(rewrite(type, "{'receipt':'0:99','level':60}")))
        .hasMessageContaining("the unknown field 'level'");
    assertThatThrownBy(() -> stored(rewrite(type, "{'receipt':'0:99','kind':'DRAGON'}")))
        .hasMessageContaining("would change what is stored");
  }

  @Test
  void manyThatDifferInNothingElseStillRead() {
    String items =
        IntStream.range(0, 100)
            .mapToObj(i -> "{'receipt':'0:" + i + "'}")
            .collect(Collectors.joining(","));
    assertThat(json("{'items':[" + items + "]}").decode(Codecs.json(Scattered.class)).items)
        .hasSize(100);
  }

  record Secrets(Set<Secret> all) {}

  @Test
  void aSetOfEncryptedTextsStillReads() {
    assertThat(json("{'all':['0:a','0:b']}").decode(Codecs.json(Secrets.class)).all).hasSize(2);
  }

  record Pack(
      @JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class) Long code,
      @JsonSerialize(contentUsing = Seal.class) @JsonDeserialize(contentUsing = Open.class)
          List<Long> more,
      Set<Pack> inner) {
    Pack {
      List<Pack> shuffled = new ArrayList<>(inner);
      Collections.shuffle(shuffled, new Random(inner.size()));
      inner = new LinkedHashSet<>(shuffled);
    }

    /** If the stored JSON shows another number, no element looks like its decoding. */
    @JsonProperty
    public int getShown() {
      return 0;
    }
  }

  private static String pack(Random random, int shown, int depth) {
    return "{'code':%s,'more':[%s],'inner':[%s],'shown':%d}"
        .formatted(
            random.nextInt(3) == 0 ? "null" : "'0:" + random.nextLong() + "'",
            random
                .longs(1 + random.nextInt(2))
                .mapToObj(n -> "'0:" + n + "'")
                .collect(Collectors.joining(",")),
            IntStream.range(0, depth == 0 ? 0 : 2 + random.nextInt(7))
                .mapToObj(i -> pack(random, shown, depth - 1))
                .collect(Collectors.joining(",")),
            shown);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void nullsAndListsOfOtherLengthsAmongThemAreWrittenAgain(int shown) {
    Random random = new Random(1);
    for (int i = 0; i < 100; i++) {
      Value before = json(pack(random, shown, 1 + i % 2));
      assertThat(stored(Writes.update(Codecs.json(Pack.class), before, v -> v))).hasSize(1);
    }
  }

  record Contact(
      @JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class) Long mail,
      @JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class) Long phone) {}

  record Contacts(Set<Contact> all) {
    Contacts {
      all = reversed(all);
    }
  }

  @Test
  void nullsThatAnotherBuildLeftOutStillRead() {
    Value before = json("{'all':[{'mail':'0:1'},{'phone':'0:2'},{'mail':'0:3'},{'mail':'0:4'}]}");
    assertThat(stored(Writes.update(Codecs.json(Contacts.class), before, v -> v))).hasSize(1);
  }

  @Reinterpreted("codes")
  record Padded(
      @JsonSerialize(contentUsing = Seal.class) @JsonDeserialize(contentUsing = Open.class)
          List<Long> codes) {
    Padded {
      codes = new ArrayList<>(codes);
      codes.addAll(Collections.nCopies(3 - codes.size(), null));
    }
  }

  record Packs(Set<Padded> all) {
    Packs {
      all = reversed(all);
    }
  }

  @Test
  void listsThatDecodingIsMeantToPadAreWrittenAgain() {
    Value before = json("{'all':[{'codes':['0:1','0:2']},{'codes':['0:3']}]}");
    assertThat(stored(Writes.update(Codecs.json(Packs.class), before, v -> v))).hasSize(1);
  }

  private static <E> Set<E> reversed(Set<E> elements) {
    List<E> list = new ArrayList<>(elements);
    Collections.reverse(list);
    return new LinkedHashSet<>(list);
  }

  record Renamed(
      @JsonAlias("coins") @JsonSerialize(using = Seal.class) @JsonDeserialize(using = Open.class)
          Long gold) {
    Renamed {
      gold = Math.min(gold, 50);
    }
  }

  @Test
  void oneThatIsRenamedReadsUnlessItsContentsWouldChange() {
    assertThat(json("{'coins':'0:40'}").decode(Codecs.json(Renamed.class)).gold()).isEqualTo(40);
    assertThatThrownBy(() -> json("{'coins':'0:60'}").decode(Codecs.json(Renamed.class)))
        .hasMessageContaining("would change what is stored");
  }
}
