package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.std.StdDelegatingDeserializer;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.StdDelegatingSerializer;
import com.fasterxml.jackson.databind.util.StdConverter;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.DecodedState;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

/** Two processes' converters hold different settings, so their forms differ. */
class DecodedStateTest {
  static final class Out extends StdConverter<Long, String> {
    private final String instance;
    private final long unit;

    Out(String instance, long unit) {
      this.instance = instance;
      this.unit = unit;
    }

    @Override
    public String convert(Long gold) {
      if (gold < 0) {
        System.err.println(instance + " has met a debt");
      }
      return Long.toString(gold * unit);
    }
  }

  static final class In extends StdConverter<String, Long> {
    private final long unit;

    In(long unit) {
      this.unit = unit;
    }

    @Override
    public Long convert(String text) {
      return Long.parseLong(text) / unit;
    }
  }

  record Prize(Long gold) {}

  private static <T> Codec<T> codec(Class<T> type, String instance, long unit) {
    SimpleModule module =
        new SimpleModule()
            .addSerializer(Long.class, new StdDelegatingSerializer(new Out(instance, unit)))
            .addDeserializer(Long.class, new StdDelegatingDeserializer<>(new In(unit)));
    return Codecs.json(new ObjectMapper().registerModule(module), type);
  }

  private static <T> Value written(Codec<T> codec, T payload) {
    return PayloadType.withLegend(codec, Value.of(Value.encode(codec, payload).bytes()));
  }

  private static <T> T read(Codec<T> codec, Value payload) {
    return new OpenSchemas().read(codec, payload, Source.ONLY_COPY);
  }

  @Test
  void onlyASettingThatChangesTheReadingRefusesIt() {
    Value prize = written(codec(Prize.class, "a", 100), new Prize(30L));
    assertThat(read(codec(Prize.class, "b", 100), prize)).isEqualTo(new Prize(30L));
    assertThatThrownBy(() -> read(codec(Prize.class, "b", 1000), prize))
        .hasMessageContaining("$.gold in another sense");
  }

  /** Each needs both of the tier before, so a walk along all paths doubles with each tier. */
  static final class Tech {
    static final Tech TOP = new Tech("top", 20);

    final String id;
    List<Tech> needs;
    List<String> texts = List.of();

    Tech(String id, int tier) {
      this.id = id;
      needs = tier == 0 ? List.of() : Collections.nCopies(2, new Tech("lower", tier - 1));
    }
  }

  static final class TechOut extends StdConverter<Tech, String> {
    @Override
    public String convert(Tech tech) {
      return tech.id;
    }
  }

  static final class TechIn extends StdConverter<String, Tech> {
    @Override
    public Tech convert(String id) {
      Tech tech = id.equals("top") ? Tech.TOP : new Tech(id, 0);
      tech.texts = Collections.nCopies(id.equals("wide") ? 40_000 : 0, "story");
      return tech;
    }
  }

  record Research(
      @JsonSerialize(converter = TechOut.class) @JsonDeserialize(converter = TechIn.class)
          Tech tech) {}

  @Test
  void whatReachesFarBeyondItsJsonHasNoDigest() {
    JsonCodec<?> codec = (JsonCodec<?>) Codecs.json(Research.class);
    assertThat(DecodedState.of(codec, Builds.json("{'tech':'top'}"))).isEmpty();
    assertThat(DecodedState.of(codec, Builds.json("{'tech':'wide'}"))).isEmpty();
    assertThat(DecodedState.of(codec, Builds.json("{'tech':'plain'}"))).isPresent();
  }

  record Queue(Set<String> names) {}

  @Test
  void theOrderThatASetKeepsCounts() {
    JsonCodec<?> codec = (JsonCodec<?>) Codecs.json(Queue.class);
    assertThat(DecodedState.of(codec, Builds.json("{'names':['a','b']}")))
        .isNotEqualTo(DecodedState.of(codec, Builds.json("{'names':['b','a']}")));
  }

  static final class Chest {
    public Long gold = 30L;
    transient int perhapsStored;
  }

  @Test
  void nothingVouchesForAnObjectWithAnExcusedField() {
    Value chest = written(codec(Chest.class, "a", 100), new Chest());
    assertThat(hasState(chest)).isFalse();
    assertThatThrownBy(() -> read(codec(Chest.class, "b", 1000), chest))
        .hasMessageContaining("$.gold in another sense");
  }

  /** This is an open bug. */
  @Test
  void besideAnExcusedFieldAHarmlessSettingStillRefusesTheReading() {
    Value chest = written(codec(Chest.class, "a", 100), new Chest());
    assertThatThrownBy(
            () -> read(codec(Chest.class, "b", 100), chest),
            KnownValueIssuesTest.NOW_HOLDS + "another process of the same build reads it")
        .hasMessageContaining("$.gold in another sense");
  }

  static final class Sealing extends StdConverter<Integer, Integer> {
    @Override
    public Integer convert(Integer pin) {
      return pin ^ new SecretKeySpec(new byte[1], "AES").getEncoded()[0];
    }
  }

  static final class Salting extends StdConverter<Integer, String> {
    @Override
    public String convert(Integer pin) {
      return pin + " " + UUID.randomUUID();
    }
  }

  static final class Unsalting extends StdConverter<String, Integer> {
    @Override
    public Integer convert(String text) {
      return Integer.valueOf(text.substring(0, text.indexOf(' ')));
    }
  }

  record Sealed(@JsonSerialize(converter = Sealing.class) Integer pin) {}

  record Salted(
      @JsonSerialize(converter = Salting.class) @JsonDeserialize(converter = Unsalting.class)
          Integer pin) {}

  @Test
  void noDigestOfASecretIsStored() {
    assertThat(hasState(written(codec(Prize.class, "a", 100), new Prize(30L)))).isTrue();
    assertThat(hasState(written(Codecs.json(Sealed.class), new Sealed(1234)))).isFalse();
    assertThat(hasState(written(Codecs.json(Salted.class), new Salted(1234)))).isFalse();
  }

  private static boolean hasState(Value payload) {
    return Legend.split(payload.bytes()).legend().facts().stream()
        .anyMatch(fact -> fact.subject() == Legend.ofState(1).subject());
  }
}
