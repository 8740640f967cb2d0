package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** These use the real clock. Whenever it ticks, the outcome is the same. */
class RestampsTest {
  enum Unit {
    MILLIS,
    SECONDS,
    TEXT
  }

  static class Entity {
    public Unit unit;
    public long count;
    public Instant text;
  }

  static final class Player extends Entity {
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      if (gold != this.gold && unit == Unit.TEXT) {
        text = Instant.now().truncatedTo(ChronoUnit.SECONDS);
      } else if (gold != this.gold) {
        count = System.currentTimeMillis() / (unit == Unit.MILLIS ? 1 : 1000);
      }
      this.gold = gold;
    }
  }

  @ParameterizedTest
  @EnumSource(Unit.class)
  void aTimeThatDecodingWouldStampAgainIsRefused(Unit unit) {
    Codec<Player> codec = Codecs.json(Player.class);
    Player player = new Player();
    player.unit = unit;
    player.count = System.currentTimeMillis();
    assertThat(Value.encode(codec, player).decode(codec).count).isEqualTo(player.count);
    for (int gold = 1; gold <= 100; gold++) {
      player.setGold(gold);
      assertThatThrownBy(() -> Value.encode(codec, player))
          .isInstanceOf(CodecException.class)
          .hasMessageContaining("would");
    }
  }

  static final class Order {
    public long placed;
    private long id;

    public long getId() {
      return id;
    }

    public void setId(long id) {
      this.id = id;
      placed = id >> 20;
    }
  }

  @Test
  void aPresentTimeThatIsWorkedOutFromAnotherFieldPasses() {
    Codec<Order> codec = Codecs.json(Order.class);
    for (int i = 0; i < 100; i++) {
      Order order = new Order();
      order.setId(System.currentTimeMillis() << 20);
      assertThat(Value.encode(codec, order).decode(codec).placed).isEqualTo(order.placed);
    }
  }
}
