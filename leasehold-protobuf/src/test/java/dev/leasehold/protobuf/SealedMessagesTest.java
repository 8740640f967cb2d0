package dev.leasehold.protobuf;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.FieldMask;
import com.google.protobuf.Struct;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.value.Value;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A retry is recognised by its argument's contents, which a cipher must not change. */
class SealedMessagesTest {
  private record Sealed<V>(Codec<V> inner, AtomicInteger nonce) implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      byte[] plain = inner.encode(value);
      byte[] sealed = Arrays.copyOf(plain, plain.length + 1);
      sealed[plain.length] = (byte) nonce.incrementAndGet();
      return sealed;
    }

    @Override
    public V decode(byte[] bytes) {
      return inner.decode(Arrays.copyOf(bytes, bytes.length - 1));
    }
  }

  private static <V> void assertRecognised(Codec<V> plain, V first, V retry, V other) {
    Codec<V> codec = new Sealed<>(plain, new AtomicInteger());
    List<Value> forms =
        Arrays.asList(
            Value.encode(codec, first).contentsIfEncodingVaries(codec),
            Value.encode(codec, retry).contentsIfEncodingVaries(codec),
            Value.encode(codec, other).contentsIfEncodingVaries(codec));
    assertThat(forms).doesNotContainNull();
    assertThat(forms.get(0).bytes())
        .isEqualTo(forms.get(1).bytes())
        .isNotEqualTo(forms.get(2).bytes());
  }

  private static FieldMask list(String... paths) {
    return FieldMask.newBuilder().addAllPaths(List.of(paths)).build();
  }

  private static Struct map(String... keys) {
    Struct.Builder map = Struct.newBuilder();
    for (String key : keys) {
      map.putFields(key, com.google.protobuf.Value.newBuilder().setStringValue(key).build());
    }
    return map.build();
  }

  @Test
  void aMessageMayHaveAListOrAMap() {
    assertRecognised(ProtobufCodec.of(list()), list("a", "b"), list("a", "b"), list("b", "a"));
    assertRecognised(ProtobufCodec.of(map()), map("a", "b"), map("b", "a"), map("a", "c"));
  }

  static final class Purse {
    final Object lock = new Object();
    public long gold;
  }

  @Test
  void aBeanMayHaveALock() {
    Purse other = new Purse();
    other.gold = 1;
    assertRecognised(Codecs.json(Purse.class), new Purse(), new Purse(), other);
  }
}
