package dev.leasehold.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Procedure;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

class TermsTest {
  private static final Signature BUY =
      new Signature("buy", 1, Signature.Kind.COMMAND, new Terms(7, List.of("x")));

  record Item(int kind, @JsonIgnore int rune) {}

  record Twin(int kind) {}

  record Runed(int kind, int rune) {}

  record Pouch(@JsonValue List<Item> items) {}

  record Player(Pouch pouch, Twin twin, Runed runed) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes(@JsonSubTypes.Type(Gift.class))
  interface Mail {}

  record Gift(Item item) implements Mail {}

  record Order(int count) {}

  private static <A> Procedure<A, Void> taking(Class<A> argument) {
    return new Command<>("buy", 1, Codecs.json(argument), Codecs.none(), (cell, given) -> null);
  }

  @Test
  void anArgumentOfAStoredClassGoesOnlyToABuildWithTheSameFields() {
    List<Codec<?>> players = List.of(Codecs.json(Player.class));
    Terms terms = Terms.of(taking(Item.class), players);
    assertThat(terms.admit(taking(Twin.class), players)).isTrue();
    assertThat(terms.admit(taking(Runed.class), players)).isFalse();
    assertThat(Terms.NONE.admit(taking(Item.class), players))
        .as("a caller of an earlier release")
        .isFalse();
    assertThat(Terms.of(taking(Mail.class), players).argument()).isNotZero();
    assertThat(Terms.of(taking(Order.class), players)).isEqualTo(Terms.NONE);
  }

  @Test
  void theyFollowTheSignatureInAFormThatNeverChanges() {
    byte[] sample = HexFormat.of().parseHex("036275798180808090200000000000000007010178");
    assertThat(Wire.toBytes(out -> Signature.put(out, BUY))).isEqualTo(sample);
    assertThat(Signature.get(new Buffer(sample))).isEqualTo(BUY);
  }

  @Test
  void namesakesAreSentAsFieldsThatNoValueHas() {
    Terms terms = new Terms(7, List.of("x"), List.of("", "{}"));
    byte[] sent = Wire.toBytes(out -> Terms.put(out, terms));
    assertThat(Terms.get(new Buffer(sent))).isEqualTo(terms);
    Terms asIn090 = new Terms(7, List.of("x", "\0namesakes.", "\0namesakes.{}"));
    assertThat(Wire.toBytes(out -> Terms.put(out, asIn090))).isEqualTo(sent);
  }
}
