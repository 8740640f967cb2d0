package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** These use the real clock. Whenever it ticks, the outcome is the same. */
class RestampsTest {
  enum Unit {
    MILLIS,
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
        text = Instant.ofEpochMilli(System.currentTimeMillis());
      } else if (gold != this.gold) {
        count = System.currentTimeMillis();
      }
      this.gold = gold;
    }
  }

  @ParameterizedTest
  @EnumSource(Unit.class)
  void aTimeThatASetterStampsReadsAsItWasWritten(Unit unit) {
    Codec<Player> codec = Codecs.json(Player.class);
    Player player = new Player();
    player.unit = unit;
    player.count = System.currentTimeMillis();
    assertThat(Value.encode(codec, player).decode(codec).count).isEqualTo(player.count);
    for (int gold = 1; gold <= 100; gold++) {
      player.setGold(gold);
      player.count -= gold % 2;
      Player read = Value.of(Value.encode(codec, player).bytes()).decode(codec);
      assertThat(read).usingRecursiveComparison().isEqualTo(player);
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

  @JsonInclude(JsonInclude.Include.NON_EMPTY)
  static final class Mailbox {
    public long updatedAt;
    private List<String> mail;

    public List<String> getMail() {
      if (mail == null) {
        mail = new ArrayList<>();
      }
      return mail;
    }
  }

  @Test
  void aFieldThatAGetterFillsIsNoStamp() {
    Codec<Mailbox> codec = Codecs.json(Mailbox.class);
    Mailbox box = new Mailbox();
    box.updatedAt = System.currentTimeMillis() / 1000;
    assertThat(Value.encode(codec, box).decode(codec).updatedAt).isEqualTo(box.updatedAt);
  }

  static final class Shown {
    public long gold;

    @JsonProperty
    public long getSavedAt() {
      return System.currentTimeMillis();
    }
  }

  /** A write that waited for the next second could never end in the one in which it began. */
  @Test
  @Timeout(60)
  void aWriteDoesNotWaitForTheNextSecond() {
    long second;
    do {
      Codec<Shown> fresh = Codecs.json(new ObjectMapper(), Shown.class);
      second = Instant.now().getEpochSecond();
      assertThat(Value.encode(fresh, new Shown()).decode(fresh).gold).isZero();
    } while (Instant.now().getEpochSecond() != second && !Thread.currentThread().isInterrupted());
  }
}
