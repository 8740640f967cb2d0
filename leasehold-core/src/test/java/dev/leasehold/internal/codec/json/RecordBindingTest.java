package dev.leasehold.internal.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonParser;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.value.Value;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The direct binding must be the mapper in all but speed. */
class RecordBindingTest {
  enum Mood {
    CALM,
    WILD {
      @Override
      public String toString() {
        return "wild!";
      }
    }
  }

  record Tree(List<Tree> branches) {}

  record All(
      long l,
      int i,
      double d,
      boolean isBanned,
      Long boxed,
      String URL,
      String xPos,
      Mood mood,
      UUID id,
      Instant at,
      byte[] blob,
      Set<String> tags,
      Map<Mood, List<Double>> byMood,
      Map<Long, Map<UUID, Integer>> byNumber,
      Map<Instant, Boolean> byTime,
      Tree tree) {}

  private static final Binding DIRECT = RecordBinding.of(All.class);
  private static final Binding MAPPER = new MapperBinding(null, All.class);

  /** Returns what a binding stores after reading some JSON. */
  private static String rewritten(Binding binding, String json) {
    try (JsonParser parser = binding.parse(json.replace('\'', '"').getBytes(UTF_8))) {
      Object value = new Decoding(binding, parser, null, false).readAll(binding.root());
      return new String(binding.write(binding.root(), value, null, Map.of()), UTF_8);
    } catch (IOException | IllegalArgumentException e) {
      return "refused";
    }
  }

  @Test
  void everyFieldTakesWhatTheMapperTakesAndWritesWhatItWrites() {
    List<String> values =
        List.of(
            ("null 0 -1 3000000000 99999999999999999999 1.5 -0.0 1e400 true '' '5' '1' 'NaN' 'true' 'CALM'"
                    + " 'WILD' 'calm' 'AA==' '\\u0000é😀' '\\ud83d' '2027-01-05T12:00:00.120Z'"
                    + " '2027-01-05T12:00:00+01:00' '00000000-0000-0001-0000-000000000002' '1-1-1-1-1'"
                    + " [] [null] ['b','a','b'] [1] [[]] {} {'CALM':[0.1,'Infinity',null]} {'SAD':[]}"
                    + " {'-7':{'00000000-0000-0001-0000-000000000002':1}} {'x':null}"
                    + " {'2027-01-05T12:00:00Z':true} {'branches':[{'branches':null},null,{'x':1}]} [ { ")
                .split(" "));
    for (RecordComponent component : All.class.getRecordComponents()) {
      for (String value : values) {
        String json = "{'" + component.getName() + "':" + value + "}";
        assertThat(rewritten(DIRECT, json)).as(json).isEqualTo(rewritten(MAPPER, json));
      }
    }
  }

  record Annotated(@JsonProperty("g") long gold) {}

  record Computed(List<String> items) {
    public boolean isEmpty() {
      return items.isEmpty();
    }
  }

  record Generic<T>(T content) {}

  record Holder(List<Annotated> inside) {}

  record Concrete(ArrayList<String> items) {}

  @ParameterizedTest
  @ValueSource(
      classes = {Annotated.class, Computed.class, Generic.class, Holder.class, Concrete.class})
  void whatTheMapperWouldTreatSpeciallyIsLeftToIt(Class<?> type) {
    assertThat(RecordBinding.of(type)).isNull();
  }

  record Taxed(long gold) {
    Taxed {
      gold--;
    }
  }

  record Numbers(List<Integer> numbers) {}

  @Test
  @SuppressWarnings("unchecked") // The list holds what its type forbids.
  void aCopyShowsWhatDecodingWouldChange() {
    assertThatThrownBy(() -> Value.encode(Codecs.json(Taxed.class), new Taxed(9)))
        .hasMessageContaining(".gold");
    Numbers polluted = new Numbers((List<Integer>) (List<?>) List.of(1L));
    assertThatThrownBy(() -> Value.encode(Codecs.json(Numbers.class), polluted))
        .isInstanceOf(CodecException.class);
  }

  @Test
  void whatIsSharedIsNotTheWritersList() {
    Codec<Numbers> codec = Codecs.json(Numbers.class);
    List<Integer> mine = new ArrayList<>(List.of(1));
    Value value = Value.encode(codec, new Numbers(Collections.unmodifiableList(mine)));
    mine.add(2);
    assertThat(value.isShared()).isTrue();
    assertThat(value.decode(codec).numbers()).containsExactly(1);
    assertThatThrownBy(() -> value.decode(codec).numbers().set(0, 5))
        .isInstanceOf(UnsupportedOperationException.class);
  }
}
