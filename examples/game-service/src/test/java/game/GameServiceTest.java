package game;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.jayway.jsonpath.JsonPath;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.Procedure;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import dev.leasehold.testkit.Fault;
import game.Rules.Guild;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.test.context.SpringBootTest;
import org.springframework.boot.test.context.TestConfiguration;
import org.springframework.boot.webmvc.test.autoconfigure.AutoConfigureMockMvc;
import org.springframework.context.annotation.Bean;
import org.springframework.http.MediaType;
import org.springframework.mock.web.MockHttpServletResponse;
import org.springframework.test.web.servlet.assertj.MockMvcTester;
import org.springframework.test.web.servlet.assertj.MvcTestResult;

@SpringBootTest
@AutoConfigureMockMvc
class GameServiceTest {
  @TestConfiguration
  static class Embedded {
    @Bean
    EmbeddedCluster cluster() {
      return EmbeddedCluster.start();
    }

    /** Takes the place of the starter's member, so that faults can name it. */
    @Bean
    Leasehold member(EmbeddedCluster cluster, List<Procedure<?, ?>> rules) {
      return cluster.member(builder -> rules.forEach(builder::register));
    }
  }

  private final Instant now = Instant.now();

  @Autowired MockMvcTester http;
  @Autowired EmbeddedCluster cluster;
  @Autowired Leasehold member;
  @Autowired Rules rules;

  @Test
  void anItemIsBoughtOnceAndSoldOnce() {
    signUp("ada");
    signUp("bo");
    assertThat(post("/players/ada/purchases", "buy", "{'kind':'sword'}")).hasStatus(200);
    assertThat(post("/players/ada/purchases", "buy", "{'kind':'sword'}")).hasStatus(200);
    String sword = players(member).get("ada").items().get(0);
    String trade = "{'seller':'ada','buyer':'bo','item':'" + sword + "','price':50}";

    assertThat(post("/trades", "sell", trade)).hasStatus(200);
    assertThat(post("/trades", "sell-again", trade)).hasStatus(409);

    assertShows("/players/ada", "{'gold':1020,'items':[]}");
    assertShows("/players/bo", "{'gold':950,'items':['" + sword + "']}");
  }

  @Test
  void aSwordIsNotSoldAtThePriceOfAPotion() {
    signUp("kit");
    Rules.Order order = new Rules.Order("potion", "sword:1");
    assertThatThrownBy(() -> players(member).apply("kit", rules.buy(), order))
        .hasMessageContaining("another kind");
  }

  @Test
  void aSearchFindsTheOpenAuctionsOfOneKindCheapestFirst() {
    List<String> items = List.of("harp:1", "harp:2", "harp:3", "drum:1");
    signUp("sam");
    items.forEach(item -> players(member).update("sam", player -> player.gain(item)));
    signUp("tia");
    for (int i = 0; i < items.size(); i++) {
      String lot = "{'seller':'sam','item':'%s','seconds':86400}".formatted(items.get(i));
      String bid = "{'bidder':'tia','gold':%d}".formatted(40 - 10 * i);
      assertThat(post("/auctions/music-" + i, "offer-" + i, lot)).hasStatus(200);
      assertThat(post("/auctions/music-" + i + "/bids", "bid-" + i, bid)).hasStatus(200);
    }
    assertThat(http.get().uri("/auctions?kind=harp&atMost=30"))
        .bodyJson()
        .extractingPath("$.items[*].name")
        .isEqualTo(List.of("music-2", "music-1"));

    member.table("auction", Codecs.json(Auction.class)).update("music-2", Auction::close);

    assertThat(http.get().uri("/auctions?kind=harp"))
        .bodyJson()
        .extractingPath("$.items[*].name")
        .isEqualTo(List.of("music-1", "music-0"));
  }

  @Test
  void aGuildSeesItsNewRankRightAfterADeposit() {
    players(member).put("rex", Player.NEW.earn(9_000_000));
    post("/players/rex/deposits", "first", "{'guild':'owls','gold':2000000}");
    post("/players/rex/deposits", "second", "{'guild':'bats','gold':3000000}");
    post("/players/rex/deposits", "third", "{'guild':'owls','gold':2000000}");

    for (String path : List.of("/leaderboard/owls", "/leaderboard")) {
      assertThat(http.get().uri(path))
          .bodyJson()
          .extractingPath("$[:2]")
          .isEqualTo(
              List.of(
                  Map.of("rank", 1, "key", "owls", "score", 4_000_000),
                  Map.of("rank", 2, "key", "bats", "score", 3_000_000)));
    }
  }

  @Test
  void supportSeesWhereAVanishedItemWent() {
    players(member).put("uma", Player.NEW.gain("lance"));
    signUp("vic");
    assertThat(post("/trades", "gone", "{'seller':'uma','buyer':'vic','item':'lance','price':1}"))
        .hasStatus(200);

    assertShows(
        "/support/players/uma/moves?item=lance",
        "[{'gained':-1,'by':'trade','with':['player/vic']},{'gained':1,'with':[]}]");
  }

  @Test
  void sellingOneOfTwoItemsWithOneNameLeavesTheOther() {
    players(member).put("hal", Player.NEW.gain("sword").gain("sword"));
    signUp("ida");

    assertThat(post("/trades", "one", "{'seller':'hal','buyer':'ida','item':'sword','price':1}"))
        .hasStatus(200);

    assertShows("/players/hal", "{'items':['sword']}");
    assertShows("/players/ida", "{'items':['sword']}");
  }

  @Test
  void aRetryWithARoundedTimeGetsItsFirstAnswer() {
    signUp("jo");
    Instant second = now.truncatedTo(ChronoUnit.SECONDS);
    for (Instant issuedAt : List.of(second.plusMillis(250), second)) {
      assertThat(post("/players/jo/purchases", "buy", issuedAt, "{'kind':'sword'}")).hasStatus(200);
    }
    assertShows("/players/jo", "{'gold':970}");
  }

  @Test
  void aPurchaseWhoseReplyIsLostIsChargedOnce() {
    Leasehold owner =
        cluster.member(b -> b.register(rules.buy()).movePolicy(MovePolicy.NEVER_MOVE));
    players(owner).put("cy", Player.NEW);
    assertShows("/players/cy", "{'gold':1000}"); // the service learns who owns the key

    try (Fault loss = cluster.loseRepliesTo(member)) {
      assertThat(post("/players/cy/purchases", "buy", "{'kind':'shield'}")).hasStatus(504);
    }

    assertThat(post("/players/cy/purchases", "buy", "{'kind':'shield'}")).hasStatus(200);
    assertShows("/players/cy", "{'gold':980}");
  }

  @Test
  void aBadDepositMovesNoGold() {
    signUp("di");
    String path = "/players/di/deposits";
    assertThat(post(path, "first", "{'guild':'north','gold':600}")).hasStatus(200);

    assertThat(post(path, "too-much", "{'guild':'north','gold':600}")).hasStatus(409);
    assertThat(post(path, "first", "{'guild':'north','gold':1}")).hasStatus(422);
    assertThat(post(path, "negative", "{'guild':'north','gold':-5}")).hasStatus(400);
    assertThat(post(path, "", "{'guild':'north','gold':1}")).hasStatus(400);

    assertShows("/players/di", "{'gold':400}");
    assertShows("/guilds/north", "{'gold':600}");
  }

  @Test
  void aCallWhoseAnswerTheClientCannotTakeChangesNothing() {
    signUp("plain");
    assertThat(
            http.post()
                .uri("/players/plain/purchases")
                .header(EconomyController.ID, "plain@" + now)
                .contentType(MediaType.APPLICATION_JSON)
                .accept(MediaType.TEXT_PLAIN)
                .content("{\"kind\":\"sword\"}"))
        .hasStatus(406);
    assertThat(http.get().uri("/players/plain"))
        .bodyJson()
        .extractingPath("$.items")
        .asArray()
        .isEmpty();
  }

  @Test
  void textThatNoBuildCanStoreIsNotRepeated() {
    signUp("halved");
    String half = "\\ud800";
    assertThat(post("/players/halved/purchases", "half", "{'kind':'%s'}".formatted(half)))
        .hasStatus(400);
    String trade = "{'seller':'halved','buyer':'lu','item':'%s','price':1}".formatted(half);
    assertThat(post("/trades", "half", trade)).hasStatus(400);
    assertThat(post("/auctions/half", "half", "{'seller':'halved','item':'%s'}".formatted(half)))
        .hasStatus(400);
    assertThat(checkpoint("{'tick':99,'state':'%s'}".formatted(half))).hasStatus(400);
  }

  @Test
  void aLateCheckpointIsRefused() {
    assertThat(checkpoint("{'tick':9,'state':'ahead'}")).hasStatus(200);
    assertThat(checkpoint("{'tick':9,'state':'ahead'}")).hasStatus(200);
    assertThat(checkpoint("{'tick':8,'state':'behind'}")).hasStatus(409);

    assertShows("/matches/final", "{'tick':9,'state':'ahead'}");
  }

  @Test
  void aMatchLastsWhileItsCheckpointsComeAndThenExpires() {
    Duration most = MatchController.ABANDONED_AFTER.minusMinutes(1);
    for (int tick = 100; tick < 103; tick++) {
      assertThat(checkpoint("{'tick':" + tick + ",'state':'on'}")).hasStatus(200);
      cluster.advanceTime(most);
      assertShows("/matches/final", "{'tick':" + tick + "}");
    }

    cluster.advanceTime(most);
    assertThat(http.get().uri("/matches/final")).hasStatus(404);
  }

  @Test
  void aBidThatIsRepeatedAfterItWasOutbidGetsItsFirstAnswerAndPaysOnce() {
    players(member).put("eve", Player.NEW.gain("crown"));
    signUp("fay");
    signUp("gus");
    String lot = "{'seller':'eve','item':'crown','seconds':300}";
    assertThat(post("/auctions/a", "offer", lot)).hasStatus(200);
    assertThat(post("/auctions/a/bids", "bid", "{'bidder':'fay','gold':100}")).hasStatus(200);
    assertThat(post("/auctions/a/bids", "higher", "{'bidder':'gus','gold':150}")).hasStatus(200);

    assertThat(post("/auctions/a/bids", "bid", "{'bidder':'fay','gold':100}")).hasStatus(200);
    assertThat(post("/auctions/a/bids", "low", "{'bidder':'fay','gold':100}"))
        .hasStatus(409)
        .bodyJson()
        .isLenientlyEqualTo(json("{'code':'BID_TOO_LOW'}"));
    assertThat(post("/auctions/a/bids", "rash", "{'bidder':'fay','gold':1001}")).hasStatus(409);
    assertThat(post("/auctions/a/bids", "nobody", "{'gold':200}")).hasStatus(400);
    cluster.awaitTimers();
    assertShows("/players/fay", "{'gold':1000}");
    assertShows("/players/gus", "{'gold':850,'items':[]}");
    assertShows("/auctions/a", "{'leader':'gus','price':150,'closed':false}");

    cluster.advanceToNextTimer();

    assertThat(post("/auctions/a/bids", "late", "{'bidder':'fay','gold':200}")).hasStatus(409);
    assertShows("/players/eve", "{'gold':1150,'items':[]}");
    assertShows("/players/fay", "{'gold':1000,'items':[]}");
    assertShows("/players/gus", "{'gold':850,'items':['crown']}");
  }

  @Test
  void aGuildHearsOfAChangeThatAnotherInstanceMade() {
    MockHttpServletResponse news =
        http.get().uri("/guilds/south/news").asyncExchange().getResponse();
    await().until(news::getContentAsString, text -> text.contains(json("{'gold':0}")));

    cluster.member().table("guild", Codecs.json(Guild.class)).put("south", new Guild(70));

    await().until(news::getContentAsString, text -> text.contains(json("{'gold':70}")));
  }

  @Test
  void anExportListsEachPlayerOnce() throws Exception {
    List<String> added = List.of("x1", "x2", "x3", "x4", "x5");
    added.forEach(this::signUp);

    List<String> names = new ArrayList<>();
    String after = null;
    do {
      var request = http.get().uri("/export/players").param("limit", "2");
      String page =
          (after == null ? request : request.param("after", after))
              .exchange()
              .getResponse()
              .getContentAsString();
      names.addAll(JsonPath.read(page, "$.items[?(@.player.gold == 1000)].name"));
      after = JsonPath.read(page, "$.next");
    } while (after != null);

    assertThat(names).doesNotHaveDuplicates().containsAll(added);
    assertThat(http.get().uri("/export/players?limit=0")).hasStatus(400);
  }

  @Test
  void anOrderThatIsTooOldIsNotToBeRepeated() {
    Instant lastWeek = now.minus(Duration.ofDays(7));
    assertThat(post("/players/zed/purchases", "old", lastWeek, "{'kind':'sword'}")).hasStatus(410);
  }

  private static Table<Player> players(Leasehold member) {
    return member.table("player", Codecs.json(Player.class));
  }

  private void signUp(String name) {
    assertThat(http.put().uri("/players/" + name)).hasStatus(200);
  }

  private MvcTestResult post(String path, String order, String body) {
    return post(path, order, now, body);
  }

  private MvcTestResult post(String path, String order, Instant issuedAt, String body) {
    return http.post()
        .uri(path)
        .header(EconomyController.ID, order + "@" + issuedAt)
        .contentType(MediaType.APPLICATION_JSON)
        .content(json(body))
        .exchange();
  }

  private MvcTestResult checkpoint(String body) {
    return http.put()
        .uri("/matches/final")
        .contentType(MediaType.APPLICATION_JSON)
        .content(json(body))
        .exchange();
  }

  private void assertShows(String path, String fields) {
    assertThat(http.get().uri(path)).bodyJson().isLenientlyEqualTo(json(fields));
  }

  private static String json(String text) {
    return text.replace('\'', '"');
  }
}
