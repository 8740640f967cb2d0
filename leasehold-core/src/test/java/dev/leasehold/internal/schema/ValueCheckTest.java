package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.core.type.TypeReference;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an operator's value is refused for is also what the table's build cannot read. */
class ValueCheckTest {
  enum Grade {
    @JsonAlias("FINE")
    RARE
  }

  record Item(
      Grade grade, double wear, boolean bound, Instant found, Map<Grade, List<Grade>> runes) {}

  record Loose(
      String grade, double wear, boolean bound, Instant found, Map<Grade, List<Grade>> runes) {}

  private final Builds builds = Builds.of(Item.class);

  private void put(String value) {
    new ValueCheck(builds.entry).require("t", Builds.json(value));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          ``                               | empty
          {'wear':1,}                      | not JSON, at its line 1
          {'wear':NaN}                     | not JSON
          {} {}                            | not JSON
          {'wear':'n/a'}                   | "n/a" in $.wear
          {'bound':'yes'}                  | $.bound
          {'found':'2030-01-31 12:00:00Z'} | $.found
          {'grade':'Rare'}                 | "Rare" in $.grade
          {'runes':{'EPIC':[]}}            | the key "EPIC" in $.runes
          {'runes':{'RARE':['RARE ']}}     | $.runes{}[]
          """)
  void whatNoBuildCanReadIsNamed(String value, String words) {
    assertThatThrownBy(() -> builds.read(Item.class, value)).isInstanceOf(CodecException.class);
    assertThatThrownBy(() -> put(value)).hasMessageContaining(words);
  }

  sealed interface Pet {}

  record Cat(int lives) implements Pet {}

  record Name(@JsonValue int code) {}

  record Player(
      long gold,
      Integer level,
      double luck,
      boolean banned,
      String title,
      UUID id,
      Name name,
      LocalDate joined,
      @JsonFormat(pattern = "dd.MM.yyyy") LocalDate born,
      Set<String> tags,
      int[] scores,
      Map<Long, Grade> runes,
      Cat cat,
      Pet pet) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          500                         | 500 in $
          null                        | null in $
          {'gold':null}               | null in $.gold
          {'gold':499.5}              | 499.5 in $.gold
          {'gold':[500]}              | [500] in $.gold
          {'gold':true}               | true in $.gold
          {'gold':''}                 | $.gold
          {'level':3000000000}        | $.level
          {'banned':1}                | $.banned
          {'title':{}}                | $.title
          {'id':'ada'}                | $.id
          {'name':1.5}                | $.name
          {'joined':'31.01.2000'}     | $.joined
          {'born':'2000-01-31'}       | $.born
          {'tags':'vip'}              | $.tags
          {'tags':['vip','vip']}      | "vip" twice in $.tags
          {'scores':[1,null]}         | null in $.scores[]
          {'runes':[]}                | $.runes
          {'runes':{'first':'RARE'}}  | the key "first" in $.runes
          {'runes':{'1':0}}           | 0 in $.runes{}
          {'cat':9}                   | 9 in $.cat
          {'pet':{'lives':9}}         | $.pet
          {'pet':{'@type':'Dog'}}     | $.pet
          """)
  void soIsWhatDoesNotFitItsFieldsType(String value, String words) {
    Builds players = Builds.of(Player.class);
    assertThatThrownBy(() -> players.read(Player.class, value)).isInstanceOf(CodecException.class);
    assertThatThrownBy(() -> new ValueCheck(players.entry).require("t", Builds.json(value)))
        .hasMessageContaining(words);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'gold':5.0,'level':null,'luck':499.5,'name':null,'title':5,'cat':null}",
        "{'gold':'500','joined':'2000-01-31','born':'31.01.2000','runes':{'1':'FINE'}}",
        "{'tags':['a',null],'scores':[1,1],'pet':{'lives':9,'@type':'Cat'}}"
      })
  void whatFitsItPasses(String value) {
    Builds players = Builds.of(Player.class);
    new ValueCheck(players.entry).require("t", Builds.json(value));
    assertThat(players.read(Player.class, value)).isNotNull();
  }

  @JsonFormat(shape = JsonFormat.Shape.OBJECT)
  enum Rank {
    KNIGHT;

    public String getName() {
      return name();
    }

    @JsonCreator
    static Rank of(@JsonProperty("name") String name) {
      return valueOf(name);
    }
  }

  record Home(
      Rank rank,
      @JsonFormat(
              with = {
                JsonFormat.Feature.ACCEPT_SINGLE_VALUE_AS_ARRAY,
                JsonFormat.Feature.WRITE_SINGLE_ELEM_ARRAYS_UNWRAPPED
              })
          List<Cat> cats) {}

  private static <V> void assertPasses(Codec<V> codec, V value) {
    Builds one = new Builds();
    byte[] written = one.open(codec).encode(value);
    assertThat(codec.decode(written)).isEqualTo(value);
    new ValueCheck(one.entry).require("t", written);
  }

  @Test
  void whatABuildWritesPassesInAnyShape() {
    assertPasses(Codecs.json(new TypeReference<Optional<String>>() {}), Optional.empty());
    assertPasses(Codecs.json(Home.class), new Home(Rank.KNIGHT, List.of(new Cat(9))));
  }

  record Purse(int gold) {}

  record Vault(Double gold) {}

  @Test
  void aValuePassesIfAnyBuildReadsIt() {
    Builds purses = Builds.of(Purse.class, Vault.class, Purse.class);
    for (String value : List.of("{'gold':499.5}", "{'gold':null}")) {
      new ValueCheck(purses.entry).require("t", Builds.json(value));
      assertThat(purses.read(Vault.class, value)).isNotNull();
    }
  }

  @Test
  void otherSpellingsPass() {
    String value =
        "\ufeff{'grade':'FINE','wear':'NaN','bound':'true','found':'2030-01-31T12:00:00+0000'}\r\n";
    put(value);
    assertThat(builds.read(Item.class, value).grade()).isEqualTo(Grade.RARE);
  }

  @Reinterpreted("found")
  record Dated(@JsonFormat(pattern = "yyyy-MM-dd HH:mm", timezone = "UTC") Instant found) {}

  @Test
  void soDoesATimeInItsFieldsOwnPattern() {
    assertThat(builds.then(Dated.class).read(Dated.class, "{'found':'1970-01-01 00:00'}").found())
        .isEqualTo(Instant.EPOCH);
    put("{'found':'1970-01-01 00:00'}");
  }

  @Test
  void aFieldCanBeRetiredFromWhateverPasses() {
    assertThatThrownBy(
            () -> new ValueCheck(builds.entry).require("t", "{}".getBytes(StandardCharsets.UTF_16)))
        .hasMessageContaining("UTF-8");
    byte[] marked = Builds.json("\ufeff{'bound':true,'wear':1}");
    assertThat(Builds.text(new StoredFields(builds.entry, marked).without("$.wear")))
        .isEqualTo("\ufeff{'bound':true}");
  }

  @Test
  void soDoesAnyTextOnceABuildTakesIt() {
    builds.then(Loose.class, Item.class);
    put("{'grade':'Rare'}");
    assertThatThrownBy(() -> put("{'runes':{'RARE':['Rare']}}")).hasMessageContaining("Rare");
  }
}
