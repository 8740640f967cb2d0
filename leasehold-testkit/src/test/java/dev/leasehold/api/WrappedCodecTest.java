package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.Base64;
import org.junit.jupiter.api.Test;

/** A table's codec wraps the JSON one. */
class WrappedCodecTest {
  private record Armoured<V>(Codec<V> inner) implements Codec<V> {
    @Override
    public byte[] encode(V value) {
      return Base64.getEncoder().encode(inner.encode(value));
    }

    @Override
    public V decode(byte[] bytes) {
      return inner.decode(Base64.getDecoder().decode(bytes));
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum Kind {
    SWORD
  }

  @JsonFormat(shape = JsonFormat.Shape.NUMBER)
  enum Inserted {
    DAGGER,
    SWORD
  }

  record Player(Kind hand) {}

  record Grown(Kind hand, long gold) {}

  record Moved(Inserted hand) {}

  /** Converts what an earlier build has stored. */
  private record Versioned(Codec<Player> former, Codec<Moved> present) implements Codec<Moved> {
    @Override
    public byte[] encode(Moved value) {
      return present.encode(value);
    }

    @Override
    public Moved decode(byte[] bytes) {
      return bytes[0] == '{'
          ? present.decode(bytes)
          : new Moved(Inserted.valueOf(former.decode(bytes).hand.name()));
    }
  }

  private static <V> Codec<V> wrapped(Class<V> type) {
    return new Armoured<>(new Armoured<>(Codecs.json(type)));
  }

  @Test
  void aBuildThatWouldMisreadItIsRefused() {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      cluster.member().table("player", wrapped(Player.class)).put("ada", new Player(Kind.SWORD));

      assertThatThrownBy(() -> cluster.member().table("player", wrapped(Moved.class)))
          .isInstanceOf(CodecException.class)
          .hasMessageContainingAll("leasehold.wrapped.player", "$.hand");
      assertThat(cluster.member().table("player", wrapped(Grown.class)).get("ada"))
          .isEqualTo(new Grown(Kind.SWORD, 0));
      assertThat(cluster.member().table("player", wrapped(Player.class)).get("ada")).isNotNull();
      Codec<Moved> both = new Versioned(wrapped(Player.class), Codecs.json(Moved.class));
      assertThat(cluster.member().table("player", both).get("ada").hand).isEqualTo(Inserted.SWORD);
    }
  }
}
