package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonFormat;
import dev.leasehold.CodecException;
import dev.leasehold.Retired;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void otherSpellingsPass() {
    String value =
        "\ufeff{'grade':'FINE','wear':'NaN','bound':'true','found':'2030-01-31T12:00:00+0000'}\r\n";
    put(value);
    assertThat(builds.read(Item.class, value).grade()).isEqualTo(Grade.RARE);
  }

  @Retired("found")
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
