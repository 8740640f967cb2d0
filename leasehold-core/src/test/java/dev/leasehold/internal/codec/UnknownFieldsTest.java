package dev.leasehold.internal.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** An old build updates what a newer one stored. Names that start with x are the newer build's. */
class UnknownFieldsTest {
  @JsonIgnoreProperties(ignoreUnknown = true)
  record Item(int id) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Player(
      @JsonAlias("coins") Long gold,
      Item hand,
      List<Item> bag,
      Set<Item> charms,
      Map<String, Item> slots,
      Object notes) {}

  private static final Codec<Player> CODEC = Codecs.json(Player.class);

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private static String update(String stored, String next) {
    return new String(CODEC.encodeOver(CODEC.decode(json(next)), json(stored)), UTF_8)
        .replace('"', '\'');
  }

  private static void assertRefused(String stored, String next) {
    assertThatThrownBy(() -> update(stored, next))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("newer build");
  }

  @Test
  void fieldsSurviveAtEveryDepth() {
    assertThat(
            update(
                "{'x':[1],'gold':1,'hand':{'id':1,'x':null},'slots':{'a':{'id':1,'x':{'y':2}}}}",
                "{'gold':2,'hand':{'id':2},'slots':{'a':{'id':2}}}"))
        .isEqualTo(
            "{'gold':2,'hand':{'id':2,'x':null},'slots':{'a':{'id':2,'x':{'y':2}}},'x':[1]}");
  }

  @Test
  void numbersKeepEveryDigit() {
    String numbers = "'x':[0.1234567890123456789012345,-0.0,1.10,1e400,123456789012345678901234]";
    assertThat(update("{" + numbers + "}", "{'notes':0.10000000000000000001}"))
        .isEqualTo("{'notes':0.10000000000000000001," + numbers + "}");
  }

  @Test
  void whatTheUpdateRemovedStaysRemoved() {
    assertThat(
            update(
                "{'x':1,'gold':1,'hand':{'id':1,'x':1},'slots':{'a':{'id':1,'x':1}},'notes':{'n':1}}",
                "{'slots':{},'notes':{}}"))
        .isEqualTo("{'slots':{},'notes':{},'x':1}");
  }

  @Test
  void aFieldStoredUnderItsFormerNameIsNotKeptTwice() {
    assertThat(update("{'coins':1,'x':1}", "{'gold':2}")).isEqualTo("{'gold':2,'x':1}");
  }

  @Test
  void anUnchangedElementKeepsItsFieldsWhereverItMoves() {
    String stored = "{'bag':[{'id':1,'x':1},{'id':2,'x':2},{'id':3}]}";
    assertThat(update(stored, "{'bag':[{'id':2},{'id':4},{'id':1}]}"))
        .isEqualTo("{'bag':[{'id':2,'x':2},{'id':4},{'id':1,'x':1}]}");
    assertThat(update(stored, "{'bag':[{'id':2}]}")).isEqualTo("{'bag':[{'id':2,'x':2}]}");
  }

  @Test
  void anElementThatMayHaveChangedIsRefused() {
    assertRefused("{'bag':[{'id':1,'x':1}]}", "{'bag':[{'id':2}]}");
  }

  @Test
  void elementsThatDifferOnlyInUnknownFieldsCannotBeToldApart() {
    String twins = "[{'id':1,'x':1},{'id':1,'x':2}]";
    assertThat(update("{'bag':" + twins + "}", "{'gold':1,'bag':[{'id':1},{'id':1}]}"))
        .isEqualTo("{'gold':1,'bag':" + twins + "}");
    assertRefused("{'bag':" + twins + "}", "{'bag':[{'id':1}]}");
    assertRefused("{'charms':" + twins + "}", "{'charms':[{'id':1}]}");
  }

  @Test
  void oneOfTwoIdenticalElementsMayGo() {
    assertThat(update("{'bag':[{'id':1,'x':1},{'id':1,'x':1}]}", "{'bag':[{'id':1}]}"))
        .isEqualTo("{'bag':[{'id':1,'x':1}]}");
  }

  @Test
  void bytesThatAreNotJsonAreNotOverwritten() {
    for (String stored : List.of("{'gold':", "{'bag':[", "rubbish")) {
      assertThatThrownBy(() -> update(stored, "{}")).isInstanceOf(CodecException.class);
    }
  }
}
