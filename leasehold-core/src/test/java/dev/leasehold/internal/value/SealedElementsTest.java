package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import dev.leasehold.Codecs;
import dev.leasehold.internal.value.ReproductionTest.Lenient;
import dev.leasehold.internal.value.ReproductionTest.Open;
import dev.leasehold.internal.value.ReproductionTest.Seal;
import dev.leasehold.internal.value.ReproductionTest.Secret;
import java.util.HashSet;
import java.util.List;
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
    for (String newer : List.of("'level':60", "'kind':'DRAGON'")) {
      assertThatThrownBy(() -> stored(rewrite(type, "{'receipt':'0:99'," + newer + "}")))
          .hasMessageContaining("would change what is stored");
    }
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
}
