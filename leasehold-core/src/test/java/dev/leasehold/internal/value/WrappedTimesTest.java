package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** A codec that wraps {@code Codecs.json} has its check for times that are not stored. */
class WrappedTimesTest {
  record Wrapped<V>(Codec<V> inner) implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      return Base64.getEncoder().encode(inner.encode(value));
    }

    @Override
    public V decode(byte[] bytes) {
      return inner.decode(Base64.getDecoder().decode(bytes));
    }

    @Override
    public boolean keepsUnknownFields() {
      return inner.keepsUnknownFields();
    }

    @Override
    public boolean hasUnknownFields(V decoded) {
      return inner.hasUnknownFields(decoded);
    }
  }

  record Ban(Instant since) {}

  @Test
  void aTimeThatIsNotStoredIsRefused() {
    assertThatThrownBy(() -> new Wrapped<>(Codecs.json(UnstoredTimesTest.Pass.class)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Pass.bought");
  }

  static final class Visit {
    public long gold;
    public UUID id = UUID.randomUUID();
    public long lives = 3;
  }

  record Visits(List<Visit> all) {}

  @Test
  void aSwapPassesOverJustTheDefaultsThatDifferAtEachDecoding() {
    Codec<Visits> codec = new Wrapped<>(Codecs.json(Visits.class));
    String json = "{'all':[{'gold':1},{'gold':2,'id':'" + new UUID(1, 2) + "'}]}";
    Value stored = Value.of(Base64.getEncoder().encode(Writes.json(json).bytes()));
    Predicate<Consumer<List<Visit>>> matchesAfter =
        change -> {
          Visits read = stored.decode(codec);
          change.accept(read.all);
          return Sameness.matches(codec, stored, Value.encode(codec, read), true);
        };

    assertThat(matchesAfter.test(all -> {})).isTrue();
    assertThat(matchesAfter.test(all -> all.get(1).id = new UUID(1, 3))).isFalse();
    assertThat(matchesAfter.test(all -> all.get(0).lives--)).isFalse();
    assertThat(matchesAfter.test(all -> all.get(0).gold++)).isFalse();
  }

  @Test
  void thePresentIsStored() {
    Codec<Ban> codec = new Wrapped<>(Codecs.json(Ban.class));
    Ban ban = new Ban(Instant.now());
    assertThat(Value.encode(codec, ban).decodeWhole(codec)).isEqualTo(ban);
  }
}
