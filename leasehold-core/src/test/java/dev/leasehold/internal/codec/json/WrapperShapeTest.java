package dev.leasehold.internal.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.value.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A wrapper of one scalar is not a converted leaf, and is held to the same rules. */
class WrapperShapeTest {
  record Id(@JsonValue long number) {
    @JsonCreator
    Id {}
  }

  record Tag(@JsonValue String text) {
    @JsonCreator
    static Tag of(String text) {
      return new Tag(text.strip());
    }
  }

  record Kit(List<Id> ids, Tag tag) {}

  private static final JsonCodec<Kit> CODEC = (JsonCodec<Kit>) Codecs.json(Kit.class);

  private static Kit read(String json) {
    return CODEC.decode(json.replace('\'', '"').getBytes(UTF_8));
  }

  @Test
  void itIsStoredAsItsScalarAndReadInAnySpelling() {
    Kit kit = new Kit(List.of(new Id(7), new Id(8)), new Tag("a"));
    assertThat(CODEC.binding.hasLeaves).isFalse();
    assertThat(Value.encode(CODEC, kit).bytes())
        .asString(UTF_8)
        .isEqualTo("{\"ids\":[7,8],\"tag\":\"a\"}");
    assertThat(read("{'ids':[7,8.0],'tag':'a'}")).isEqualTo(kit);
  }

  @Test
  void aCreatorCannotChangeIt() {
    assertThatThrownBy(() -> read("{'tag':' a'}")).hasMessageContaining("would change");
    assertThatThrownBy(() -> Value.encode(CODEC, new Kit(null, new Tag(" a"))))
        .hasMessageContaining("tag");
  }

  @Test
  void oneThatHoldsNullIsRefused() {
    assertThatThrownBy(() -> Value.encode(CODEC, new Kit(null, new Tag(null))))
        .isInstanceOf(CodecException.class);
  }
}
