package dev.leasehold.internal.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonSetter;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import java.util.List;
import org.junit.jupiter.api.Test;

/** {@code Retired} only drops a field, {@code Reinterpreted} only changes one, and advice warns. */
class ListedFieldsTest {
  @Retired("gold")
  record StillHasIt(long gold) {}

  @Retired("gold")
  static class BeanStillHasIt {
    public long gold;
  }

  record Holder(List<BeanStillHasIt> beans) {}

  @Reinterpreted({"gold", "gems"})
  record Capped(long gold) {
    Capped {
      gold = Math.min(gold, 10);
    }
  }

  record Strict(long gold) {
    Strict {
      gold = Math.min(gold, 10);
    }
  }

  record Renamed(long coins) {}

  static class OnlyReads {
    public long coins;

    @JsonSetter("gold")
    void takeGold(long gold) {
      coins += gold;
    }
  }

  @Test
  void aClassCannotRetireAFieldThatItStores() {
    for (Class<?> type : List.of(StillHasIt.class, BeanStillHasIt.class, Holder.class)) {
      assertThatThrownBy(() -> Codecs.json(type))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll("\"gold\" in @Retired, but still stores it", "@Reinterpreted");
    }
  }

  @Test
  void aReinterpretedFieldMayChangeButNoneIsDropped() {
    Codec<Capped> codec = Codecs.json(Capped.class);

    assertThat(value("{'gold':50}").decodeWhole(codec)).isEqualTo(new Capped(10));
    assertThatThrownBy(() -> value("{'gold':5,'gems':3}").decodeWhole(codec))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("[gems]", "nothing has been moved into them", "is lost");
  }

  @Test
  void adviceNamesTheRightAnnotationAndTheLoss() {
    requireAdvice(Strict.class, "@Reinterpreted");
    requireAdvice(Renamed.class, "@Retired");
    requireAdvice(OnlyReads.class, "@Retired");
  }

  private static void requireAdvice(Class<?> type, String annotation) {
    assertThatThrownBy(() -> value("{'gold':50}").decodeWhole(Codecs.json(type)))
        .hasMessageContainingAll(annotation, " lost");
  }

  private static Value value(String json) {
    return Value.of(json.replace('\'', '"').getBytes(UTF_8));
  }
}
