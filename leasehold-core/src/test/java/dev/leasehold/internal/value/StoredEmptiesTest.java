package dev.leasehold.internal.value;

import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_DEFAULT;
import static com.fasterxml.jackson.annotation.JsonInclude.Include.NON_NULL;
import static dev.leasehold.internal.value.Writes.call;
import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static dev.leasehold.internal.value.Writes.text;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Retired;
import dev.leasehold.Transfer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** This build leaves out empty fields. Another stores them, and has other defaults. */
class StoredEmptiesTest {
  record Player(long gold, @JsonInclude(NON_DEFAULT) long lives) {
    Player paid() {
      return new Player(gold + 1, lives);
    }
  }

  record Party(List<Player> all) {}

  private static final Codec<Player> PLAYER = Codecs.json(Player.class);
  private static final Codec<Party> PARTY = Codecs.json(Party.class);
  private static final String DEAD = "{'gold':1,'lives':0}";

  private static <V> String updated(Codec<V> codec, String stored, UnaryOperator<V> update) {
    return stored(Writes.update(codec, json(stored), update)).get(0);
  }

  @Test
  void aStoredZeroStaysStoredAndAMissingOneMissing() {
    Value value = json(DEAD);
    for (int gold = 2; gold < 5; gold++) {
      value = Writes.update(PLAYER, value, Player::paid).values().get(0);
      assertThat(text(value)).isEqualTo("{'gold':" + gold + ",'lives':0}");
    }
    assertThat(updated(PLAYER, "{'gold':1}", Player::paid)).isEqualTo("{'gold':2}");
    assertThat(updated(PLAYER, DEAD, p -> new Player(1, 2))).isEqualTo("{'gold':1,'lives':2}");
  }

  @Test
  void soDoesOneThatAPutReplaces() {
    assertThat(stored(Writes.put(PLAYER, json(DEAD), Value.encode(PLAYER, new Player(5, 0)))))
        .containsExactly("{'gold':5,'lives':0}");
  }

  @Test
  void itFollowsItsObjectToAnotherKeyAndIntoTheResult() {
    Transfer<Party, Party, Void, Player> move =
        new Transfer<>(
            "move",
            1,
            Codecs.none(),
            PLAYER,
            (from, to, unused) -> {
              to.set(from.get());
              from.set(new Party(List.of()));
              return to.get().all().get(0);
            });
    String party = "{'all':[" + DEAD + "]}";
    Effect moved = call(move, Value.ABSENT, PARTY, json(party), json("{'all':[]}"));
    assertThat(stored(moved)).containsExactly("{'all':[]}", party);
    assertThat(text(moved.result())).isEqualTo(DEAD);
  }

  @Test
  void anArgumentsIsStoredToo() {
    Command<Player, Player, Void> set =
        new Command<>(
            "set",
            1,
            PLAYER,
            Codecs.none(),
            (cell, player) -> {
              cell.set(player);
              return null;
            });
    assertThat(stored(call(set, json(DEAD), PLAYER, Value.ABSENT))).containsExactly(DEAD);
    assertThat(call(set, json("{'gold':1}"), PLAYER, json(DEAD)).cause())
        .as("only its sender knows what it means by leaving the field out")
        .isInstanceOf(CodecException.class);
  }

  @Test
  void itDoesNotSpreadToAKeyThatLacksIt() {
    Transfer<Player, Player, Void, Void> pay =
        new Transfer<>(
            "pay",
            1,
            Codecs.none(),
            Codecs.none(),
            (one, other, unused) -> {
              one.set(one.get().paid());
              other.set(other.get().paid());
              return null;
            });
    assertThat(stored(call(pay, Value.ABSENT, PLAYER, json(DEAD), json("{'gold':7}"))))
        .containsExactly("{'gold':2,'lives':0}", "{'gold':8}");
  }

  static final class Team {
    public long gold;
    public List<Player> all = new ArrayList<>();
  }

  private static Effect between(String one, String other, BiConsumer<Team, Team> change) {
    Transfer<Team, Team, Void, Void> trade =
        new Transfer<>(
            "trade",
            1,
            Codecs.none(),
            Codecs.none(),
            (from, to, unused) -> {
              change.accept(from.get(), to.get());
              from.set(from.get());
              to.set(to.get());
              return null;
            });
    return call(trade, Value.ABSENT, Codecs.json(Team.class), json(team(one)), json(team(other)));
  }

  private static String team(String players) {
    return "{'gold':0,'all':[" + players + "]}";
  }

  @Test
  void anObjectThatChangesKeysNeitherGainsNorLosesIt() {
    String alive = "{'gold':1}";
    BiConsumer<Team, Team> swap = (a, b) -> a.all.set(0, b.all.set(0, a.all.get(0)));
    for (List<String> pair : List.of(List.of(alive, DEAD), List.of(DEAD, alive))) {
      String one = pair.get(0);
      String other = pair.get(1);
      assertThat(stored(between(one, other, swap))).containsExactly(team(other), team(one));
      assertThat(stored(between(one, other, (a, b) -> {}))).containsExactly(team(one), team(other));
      for (BiConsumer<Team, Team> unclear :
          List.<BiConsumer<Team, Team>>of(
              (a, b) -> b.all.add(a.all.remove(0)),
              (a, b) -> b.all.set(0, a.all.remove(0).paid()))) {
        assertThat(between(one, other, unclear).cause())
            .isInstanceOf(CodecException.class)
            .hasMessageContainingAll("lives", "@Retired");
      }
    }
  }

  @Test
  void anArgumentIsANewObjectOnlyIfThisProcessMadeIt() {
    Codec<Team> codec = Codecs.json(Team.class);
    Command<Team, Player, Void> join =
        new Command<>(
            "join",
            1,
            PLAYER,
            Codecs.none(),
            (cell, player) -> {
              cell.get().all.add(player);
              cell.set(cell.get());
              return null;
            });
    assertThat(call(join, json("{'gold':1}"), codec, json(team(DEAD))).cause())
        .isInstanceOf(CodecException.class);
    assertThat(stored(call(join, Value.encode(PLAYER, new Player(1, 0)), codec, json(team(DEAD)))))
        .containsExactly(team(DEAD + "," + DEAD));
  }

  @Test
  void aValueThatHasItBothWaysIsReadButNotWritten() {
    Value both = json("{'all':[" + DEAD + ",{'gold':7}]}");
    assertThat(both.decode(PARTY).all()).hasSize(2);
    assertThat(Writes.update(PARTY, both, party -> party).cause())
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("lives", "@Retired");
  }

  @Retired("lives")
  record Thrifty(long gold, @JsonInclude(NON_DEFAULT) long lives) {}

  @Test
  void aClassCanSayThatItMayGo() {
    assertThat(updated(Codecs.json(Thrifty.class), DEAD, p -> p)).isEqualTo("{'gold':1}");
  }

  record Hero(long gold, String title) {}

  @Test
  void aMapperThatLeavesOutNullKeepsAStoredOne() {
    Codec<Hero> codec =
        Codecs.json(new ObjectMapper().setDefaultPropertyInclusion(NON_NULL), Hero.class);
    assertThat(updated(codec, "{'gold':1,'title':null}", hero -> new Hero(2, null)))
        .isEqualTo("{'gold':2,'title':null}");
  }

  @JsonInclude(NON_DEFAULT)
  static final class Initialised {
    public long lives = 3;
  }

  @Test
  void aBuildThatLeavesOutOtherFieldsDoesNotRunThisOnesPuts() {
    assertThat(Value.model(PLAYER)).isNotEqualTo(Value.model(Codecs.json(Annotated.class)));
    assertThat(Value.model(Codecs.json(Initialised.class))).isZero();
  }

  record Annotated(long gold, @JsonProperty long lives) {}
}
