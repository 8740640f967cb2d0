package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import java.time.Instant;
import java.util.Base64;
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
    Codec<UnstoredTimesTest.Pass> codec = new Wrapped<>(Codecs.json(UnstoredTimesTest.Pass.class));
    assertThatThrownBy(() -> Value.encode(codec, new UnstoredTimesTest.Pass()))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("Pass.bought");
  }

  @Test
  void oneThatIsStoredAlreadyStillReads() {
    Codec<UnstoredTimesTest.Pass> codec = new Wrapped<>(Codecs.json(UnstoredTimesTest.Pass.class));
    assertThatThrownBy(() -> Value.encode(codec, new UnstoredTimesTest.Pass()))
        .isInstanceOf(CodecException.class);
    assertThat(Value.of(codec.encode(new UnstoredTimesTest.Pass())).decodeWhole(codec).kind)
        .isEqualTo("gold");
  }

  @Test
  void thePresentIsStored() {
    Codec<Ban> codec = new Wrapped<>(Codecs.json(Ban.class));
    Ban ban = new Ban(Instant.now());
    assertThat(Value.encode(codec, ban).decodeWhole(codec)).isEqualTo(ban);
  }
}
