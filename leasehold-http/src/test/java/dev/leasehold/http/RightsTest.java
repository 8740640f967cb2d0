package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.http.Client.Reply;
import dev.leasehold.http.Game.Player;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RightsTest {
  @AutoClose final Game game = new Game();

  RightsTest() {
    game.players.put("ada", new Player(987654, 1, List.of()));
    for (String name : List.of("a", "b", "c")) {
      game.gold.put(name, 100L);
      game.gems.put(name, 100L);
    }
  }

  /** Makes each kind of call on the players, and returns the statuses. */
  private static List<Integer> tryAll(Client client) {
    return Stream.of(
            client.get("player/ada"),
            client.send("POST", "tables/player/get", "{'keys':['ada']}"),
            client.put("player/bo", "{'gold':1,'level':0,'items':[]}"),
            client.delete("player/bo", KEY, newKey()),
            client.history("player/ada"),
            client.run(newKey(), "spend", "0", "player/ada"))
        .map(Reply::status)
        .toList();
  }

  @Test
  void eachRightAllowsOnlyItsOwnCalls() {
    game.players.history().keepFor(Duration.ofDays(1));
    assertThat(tryAll(game.client("none"))).containsOnly(403);
    assertThat(
            tryAll(
                game.client("gold", "read:gold", "write:gold", "history:gold", "run:spend:gold")))
        .containsOnly(403);
    assertThat(tryAll(game.client("r", "read:player")))
        .containsExactly(200, 200, 403, 403, 403, 403);
    assertThat(tryAll(game.client("w", "write:player")))
        .containsExactly(403, 403, 204, 204, 403, 403);
    assertThat(tryAll(game.client("h", "history:player")))
        .containsExactly(403, 403, 403, 403, 200, 403);
    assertThat(tryAll(game.client("x", "run:spend:player")))
        .containsExactly(403, 403, 403, 403, 403, 200);
  }

  @Test
  void aWrongSecretGetsNothing() {
    String other = game.tokens.add("other", "read:gold");
    for (String wrong :
        List.of(
            "x", "lh_", "lh__", "lh_admin_", game.secret + "0", other.replace("other", "admin"))) {
      Client stranger = new Client(game.admin.port(), wrong);
      assertThat(tryAll(stranger)).containsOnly(401);
      stranger.send("GET", "openapi.json", "").is(401, "unauthorized");
    }
  }

  @Test
  void aWithdrawalCountsAtOnceInEveryMember() {
    Client other = game.serve(game.join(), LeaseholdHttp.Builder::start);
    for (int i = 0; i < 400; i++) {
      other.get("gold/a").is(200); // so many that the member gets a read copy of the tokens
    }
    game.tokens.withdraw("admin");
    other.get("gold/a").is(401);
    game.admin.get("gold/a").is(401);
  }

  @Test
  void aRightFixesTheTableOfEachKey() {
    Client bank =
        game.client("bank", "run:pay:gold,gold", "run:pay:gems,gems", "run:sum:gems,gold");
    bank.run(newKey(), "pay", "1", "gold/a", "gold/b").is(200);
    bank.run(newKey(), "pay", "1", "gems/a", "gems/b").is(200);
    bank.run(newKey(), "pay", "1", "gold/a", "gems/b").is(403, "forbidden");
    assertThat(bank.run(newKey(), "sum", "null", "gems/c", "gold/a", "gold/b").text())
        .isEqualTo("{'result':'300'}");
    bank.run(newKey(), "sum", "null", "gems/c").is(403);
    bank.run(newKey(), "sum", "null", "gold/a", "gems/c").is(403);
    bank.run(newKey(), "sum", "null", "gems/c", "gold/a", "gems/a").is(403);
    bank.run(newKey(), "sum", "null", "gems/c", "leasehold.tokens/all").is(403);
  }

  @Test
  void aTokenThatMayNotReadLearnsNoValue() {
    Client blind = game.client("blind", "write:player", "run:spend:player");
    assertThat(blind.run(newKey(), "spend", "-1", "player/ada").is(422, "failed").text())
        .doesNotContain("987654");
    assertThat(game.admin.run(newKey(), "spend", "-1", "player/ada").text()).contains("987654");
    blind.put("player/ada", "{}", KEY, newKey(), "If-Match", "\"0\"").is(403);
  }

  @Test
  void noAnswerTellsWhatExistsBeyondTheRights() {
    Client reader = game.client("reader", "read:gold", "read:later");
    reader.get("gems/a").is(403);
    reader.send("POST", "tables/player/query", "{'index':['gold']}").is(403);
    reader.get("nothing/a").is(403);
    reader.run(newKey(), "nothing", "1", "gold/a").is(403);
    assertThat(reader.send("GET", "openapi.json", "").text())
        .contains("gold")
        .doesNotContain("gems", "spend");
    reader.get("later/a").is(501, "not-served");
    game.member.table("later", Codecs.bool()).put("a", true);
    assertThat(reader.get("later/a").text()).isEqualTo("true");
  }

  @Test
  void historyNamesTheTokenAndHidesOtherTables() {
    game.admin.history("gold/a").is(409, "no-history");
    game.gold.history().keepFor(Duration.ofDays(1));
    game.gold.put("a", 50L);
    game.client("changer", "run:pay:gold,gems")
        .run(newKey(), "pay", "7", "gold/a", "gems/b")
        .is(200);

    JsonNode entries = game.admin.history("gold/a").is(200).json().get("entries");
    assertThat(entries.get(0).toString().replace('"', '\''))
        .contains("'token':'changer'", "'partners':[],'hiddenPartners':1")
        .contains("'before':{'value':'50'},'after':{'value':'43'}")
        .doesNotContain("gems", "argument", "request");
    assertThat(entries.get(1).has("token")).isFalse();

    Client support = game.client("support", "history:gold", "history:gems");
    Reply page = support.history("gold/a?limit=1");
    assertThat(page.text()).contains("'argument':'7'", "'table':'gems','key':'b'");
    assertThat(support.history("gold/a?before=" + page.json().get("next").asText()).text())
        .contains("'kind':'put'")
        .doesNotContain("'procedure'");
  }

  @Test
  void aWatchFollowsAKeyUntilItsTokenIsWithdrawn() throws Exception {
    game.client("none").send("GET", "tables/gold/watch/a", "").is(403);
    HttpRequest watch = game.client("screen", "read:gold").request("tables/gold/watch/a").build();
    try (Stream<String> lines =
        Client.HTTP.send(watch, HttpResponse.BodyHandlers.ofLines()).body()) {
      Iterator<String> events = lines.filter(line -> line.startsWith("data:")).iterator();
      assertThat(events.next()).isEqualTo("data: \"100\"");
      game.gold.delete("a");
      assertThat(events.next()).isEqualTo("data: null");
      game.tokens.withdraw("screen");
      game.gold.put("a", 5L);
      assertThat(events.next()).contains("leasehold:unauthorized");
      assertThat(events.hasNext()).isFalse();
    }
  }

  @Test
  void aMalformedRightIsRefused() {
    for (String right :
        List.of(
            "read",
            "read:",
            "read:*",
            "erase:gold",
            "run:pay",
            "run:pay:gold,",
            "read:leasehold.tokens")) {
      assertThatThrownBy(() -> game.tokens.add("bad", right))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThatThrownBy(() -> game.tokens.add("a:b")).isInstanceOf(IllegalArgumentException.class);
    assertThatThrownBy(() -> game.tokens.add("admin")).hasMessageContaining("exists already");
  }

  @Test
  void aRightOnATableOfAnotherTypeIsNotWorthARetry() {
    Command<Long, Void, Void> fill =
        new Command<>(
            "fill",
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              cell.set(7L);
              return null;
            });
    Leasehold member = game.cluster.member(builder -> builder.register(fill));
    member.table("player", Codecs.json(Game.Player.class));
    member.table("note", Codecs.string());
    int port = game.serve(member, LeaseholdHttp.Builder::start).port();
    Client client = new Client(port, game.tokens.add("odd", "run:fill:player", "run:fill:note"));

    for (String table : List.of("player", "note")) {
      String body = "{'keys':[{'table':'" + table + "','key':'new'}]}";
      Client.Reply reply =
          client.send("POST", "procedures/fill/1", body, Client.KEY, Client.newKey());

      assertThat(reply.is(422, "wrong-type").text()).contains("'retry':false", "run:fill:" + table);
    }
    assertThat(game.players.get("new")).isNull();
    assertThat(game.notes.get("new")).isNull();
  }
}
