package dev.leasehold.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Table;
import dev.leasehold.http.Client.Reply;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class RankTest {
  private static final long BIG = (1L << 53) + 1;

  record Score(long points) {}

  @AutoClose final Game game = new Game();
  final Table<Score> scores = game.member.table("score", Codecs.json(Score.class));
  final HttpRanking points;
  final Client client;

  RankTest() {
    scores.changes().keepFor(Duration.ofMinutes(10));
    scores.put("ada", new Score(BIG));
    scores.put("b/o", new Score(200));
    scores.put("cy", new Score(10));
    points = new HttpRanking(scores, "points", scores.ranking("points"));
    points.ranking().catchUp().join();
    int port = game.serve(game.member, builder -> builder.serve(points).start()).port();
    client = new Client(port, game.tokens.add("site", "read:score"));
  }

  private Reply ask(String rest) {
    return client.send("GET", "tables/score/rankings/" + rest, "");
  }

  private List<String> keys(String rest) {
    return ask(rest).is(200).json().findValuesAsText("key");
  }

  @Test
  void aRankingCannotBeServedUnderAnotherTablesRight() {
    assertThatThrownBy(() -> new HttpRanking(game.players, "points", points.ranking()))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("'score'", "'player'");
  }

  @Test
  void placesAreListedFromARankOrAroundAKey() {
    assertThat(ask("points?limit=1").text())
        .isEqualTo("{'places':[{'rank':1,'key':'ada','score':'" + BIG + "'}],'size':3}");
    assertThat(keys("points?from=2")).containsExactly("b/o", "cy");
    assertThat(keys("points?from=4")).isEmpty();
    assertThat(ask("points?key=b%2Fo").text()).contains("[{'rank':2,'key':'b/o','score':'200'}]");
    assertThat(keys("points?key=cy&around=1")).containsExactly("b/o", "cy");

    scores.put("cy", new Score(300));
    assertThat(keys("points?catch-up=true")).containsExactly("ada", "cy", "b/o");
  }

  @Test
  void itNeedsTheRightToReadAndABadRequestIsRefused() {
    new Client(client.port(), game.secret)
        .send("GET", "tables/score/rankings/points", "")
        .is(403, "forbidden");
    ask("points?key=nobody").is(404, "absent");
    ask("other").is(501, "not-served");
    for (String bad :
        List.of(
            "?from=0", "?limit=100000", "?around=1", "?key=ada&from=1", "?catch-up=1", "?key=")) {
      ask("points" + bad).is(400, "bad-request");
    }

    points.close();
    ask("points").is(503, "unavailable");
  }

  @Test
  void aRightOnOneTableShowsNothingOfAnothersRanking() {
    Client other = new Client(client.port(), game.tokens.add("other", "read:gold", "write:score"));

    other.send("GET", "tables/score/rankings/points?key=ada", "").is(403, "forbidden");
    other.send("GET", "tables/score/rankings/absent", "").is(403, "forbidden");
    other.send("GET", "tables/gold/rankings/points", "").is(501, "not-served");
    assertThat(other.send("GET", "openapi.json", "").is(200).text()).doesNotContain("rankings");
    game.tokens.withdraw("site");
    ask("points").is(401, "unauthorized");
  }

  @Test
  void theEndsOfTheRangesAreServed() {
    assertThat(keys("points?from=999999999&limit=1000")).isEmpty();
    assertThat(keys("points?key=ada&around=1000")).containsExactly("ada", "b/o", "cy");
    scores.put("cy", new Score(Long.MIN_VALUE));
    scores.erase("ada");

    assertThat(ask("points?catch-up=true").json().findValuesAsText("score"))
        .containsExactly("200", "" + Long.MIN_VALUE);
    ask("points?key=ada").is(404, "absent");
  }
}
