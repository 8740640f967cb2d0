package dev.leasehold.internal.value;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.text;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.leasehold.Codecs;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The two static fields stand for a clock that does not move between a write and its check. */
class UnstoredTimesTest {
  @SuppressWarnings({"FieldCanBeFinal", "NonFinalStaticField"})
  private static LocalDate today = LocalDate.of(2027, 1, 8);

  @SuppressWarnings({"FieldCanBeFinal", "NonFinalStaticField"})
  private static long nowSeconds = 1_799_386_000;

  static final class Pass {
    public String kind = "gold";
    private final LocalDate bought = today;

    LocalDate bought() {
      return bought;
    }
  }

  record Wallet(List<Pass> passes) {}

  @JsonInclude(NON_DEFAULT)
  static final class Player {
    public long lastReward = nowSeconds;
  }

  @JsonInclude(NON_DEFAULT)
  static final class Ordinary {
    public long lives = 3;
    public long cap = 2_000_000_000;
    public int limit = Integer.MAX_VALUE;
    public Instant seen = Instant.EPOCH;
    public LocalDate banned = LocalDate.MAX;
  }

  static final class Renamed {
    private long millis = nowSeconds * 1000;
    private final LocalDate day = today;

    public long getAt() {
      return millis;
    }

    public void setAt(long at) {
      millis = at;
    }

    public LocalDate getDay() {
      return day;
    }
  }

  @Test
  void aTimeThatOnlyTheInitialiserGivesBackIsRefusedOrStored() {
    assertThatThrownBy(() -> Codecs.json(Wallet.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Pass.bought");
    assertThat(text(Value.encode(Codecs.json(Player.class), new Player())))
        .isEqualTo("{'lastReward':1799386000}");
  }

  /** Jackson does not chain the prefixes of a final class. */
  @JsonInclude(NON_DEFAULT)
  static class Streak {
    public long lastReward = nowSeconds;
  }

  static final class Flat {
    @JsonUnwrapped(prefix = "a_")
    public Streak first = new Streak();

    @JsonUnwrapped(suffix = "_b")
    public Streak second = new Streak();
  }

  static final class Flatter {
    @JsonUnwrapped public Ordinary ordinary = new Ordinary();
    @JsonUnwrapped public Renamed renamed = new Renamed();

    private Flat flat = new Flat();

    @JsonUnwrapped(prefix = "c_")
    public Flat getFlat() {
      return flat;
    }

    public void setFlat(Flat flat) {
      this.flat = flat;
    }
  }

  static final class FlatPass {
    @JsonUnwrapped public Pass pass = new Pass();
  }

  @Test
  void soIsOneInAnUnwrappedObject() {
    assertThatThrownBy(() -> Value.encode(Codecs.json(FlatPass.class), new FlatPass()))
        .hasMessageContaining("Pass.bought");
    Flatter value = new Flatter();
    value.flat.first.lastReward++;

    assertThat(text(Value.encode(Codecs.json(Flatter.class), value)))
        .contains("'c_a_lastReward'", "'c_lastReward_b'");
  }

  static final class Ticket {
    public final String kind;
    final long bought = System.currentTimeMillis();

    @JsonCreator
    Ticket(@JsonProperty(value = "kind", required = true) String kind) {
      this.kind = kind;
    }
  }

  /** Without the check, a write passes whenever it takes less than the rest of a millisecond. */
  @Test
  void soAreMillisecondsInAClassThatDemandsItsArguments() {
    assertThatThrownBy(() -> Codecs.json(Ticket.class))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("Ticket.bought");
  }

  static final class Buff {
    public final Instant start;
    final Instant end;

    @JsonCreator
    Buff(@JsonProperty("start") Instant start) {
      this.start = start;
      end = start.plusSeconds(3600);
    }
  }

  static final class Hoard {
    public final long gold;
    final long total;

    @JsonCreator
    Hoard(@JsonProperty("gold") long gold) {
      this.gold = gold;
      total = gold + 5;
    }
  }

  static final class Trial {
    private LocalDate start = today;
    LocalDate end;

    public LocalDate getStart() {
      return start;
    }

    public void setStart(LocalDate day) {
      start = day;
      end = day.plusDays(7);
    }
  }

  record Derived(Buff buff, Hoard hoard, Trial trial) {}

  @Test
  void whatIsWorkedOutFromStoredFieldsPasses() {
    Trial trial = new Trial();
    trial.setStart(today.minusDays(1));
    Derived value =
        new Derived(new Buff(Instant.ofEpochSecond(nowSeconds)), new Hoard(nowSeconds), trial);
    Derived read =
        json(text(Value.encode(Codecs.json(Derived.class), value)))
            .decode(Codecs.json(Derived.class));
    assertThat(read).usingRecursiveComparison().isEqualTo(value);
  }

  static final class MendedPass {
    public String kind = "gold";
    @JsonProperty final LocalDate bought = today;
  }

  @Test
  void whatIsStoredWithoutItReadsOnceItsClassIsMended() {
    assertThat(json("{'kind':'gold'}").decode(Codecs.json(MendedPass.class)).bought)
        .isEqualTo(today);
  }

  @Test
  void aStoredTimeAndAnOrdinaryDefaultPass() {
    Player player = new Player();
    player.lastReward++;
    assertThat(text(Value.encode(Codecs.json(Player.class), player))).contains("lastReward");
    assertThat(text(Value.encode(Codecs.json(Ordinary.class), new Ordinary()))).isEqualTo("{}");
    assertThat(text(Value.encode(Codecs.json(Renamed.class), new Renamed())))
        .contains("'at':1799386000000", "'day':'2027-01-08'");
  }

  static final class LazyBuff {
    public final Instant start;
    private Instant cachedEnd;

    @JsonCreator
    LazyBuff(@JsonProperty(value = "start", required = true) Instant start) {
      this.start = start;
    }

    @JsonProperty
    public Instant getEnd() {
      if (cachedEnd == null) {
        cachedEnd = start.plusSeconds(3600);
      }
      return cachedEnd;
    }
  }

  @Test
  void aTimeThatAGetterWorksOutAndKeepsPasses() {
    LazyBuff buff = new LazyBuff(Instant.ofEpochSecond(nowSeconds));
    assertThat(
            Value.encode(Codecs.json(LazyBuff.class), buff)
                .decode(Codecs.json(LazyBuff.class))
                .getEnd())
        .isEqualTo(buff.getEnd());
  }
}
