package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.http.Client.Reply;
import dev.leasehold.http.Game.Player;
import dev.leasehold.internal.access.TokenList;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every write applies once. */
@Timeout(120)
class OnceTest {
  @AutoClose final Game game = new Game();
  final Client admin = game.admin;

  OnceTest() {
    game.players.put("ada", new Player(100, 1, List.of()));
  }

  private long gold() {
    return game.players.get("ada").gold();
  }

  private static String uuidAt(Instant time) {
    String hex = "%012x".formatted(time.toEpochMilli());
    return hex.substring(0, 8) + "-" + hex.substring(8) + "-7abc-8def-0123456789ab";
  }

  record Order(long price, UUID receipt) {
    Order {
      receipt = receipt == null ? UUID.randomUUID() : receipt;
    }
  }

  @Test
  void aRetryIsTheSameRequestThoughADefaultOfItsArgumentVaries() {
    Command<Long, Order, String> buy =
        new Command<>(
            "buy",
            1,
            Codecs.json(Order.class),
            Codecs.string(),
            (cell, order) -> "" + order.receipt);
    Leasehold member = game.cluster.member(builder -> builder.register(buy));
    member.table("gold", Codecs.int64());
    int port = game.serve(member, LeaseholdHttp.Builder::start).port();
    Client shop = new Client(port, game.tokens.add("shop", "run:buy:gold"));
    String key = newKey();
    String first = shop.run(key, "buy", "{'price':30}", "gold/a").is(200).text();
    assertThat(shop.run(key, "buy", "{'price':'30'}", "gold/a").is(200).text()).isEqualTo(first);
    shop.run(key, "buy", "{'price':31}", "gold/a").is(422, "idempotency-key-reused");

    key = newKey();
    String unset = "{'price':30,'receipt':null}";
    first = shop.run(key, "buy", unset, "gold/a").is(200).text();
    assertThat(shop.run(key, "buy", unset, "gold/a").is(200).text()).isEqualTo(first);
  }

  @Test
  void aRetryThatCannotBeComparedIsNotCalledUnrun() {
    Exception failure = new UnverifiedRetryException(RequestId.of("a", Instant.now()), "erased");
    assertThat(
            Problem.of(failure, true)
                .answer()
                .response
                .content()
                .toString(UTF_8)
                .replace('"', '\''))
        .contains(
            "unverified-retry", "'outcome':'unknown'", "'firstOutcome':'applied'", "'retry':false");
  }

  @Test
  void aRetryThroughAnotherMemberGetsTheFirstResult() {
    Client other = game.serve(game.join(), LeaseholdHttp.Builder::start);
    String uuid = uuidAt(Instant.now());
    assertThat(admin.run(uuid, "spend", "30", "player/ada").is(200).text())
        .isEqualTo("{'result':'70'}");
    admin.run(newKey(), "spend", "5", "player/ada").is(200);
    String respelt = '"' + uuid.toUpperCase(Locale.ROOT) + '"';
    assertThat(other.run(respelt, "spend", "'30'", "player/ada").text())
        .isEqualTo("{'result':'70'}");
    assertThat(gold()).isEqualTo(65);
  }

  @Test
  void aLostAnswerIsUnknownAndItsRetrySettlesIt() {
    game.players.prefer("ada");
    Leasehold second = game.join();
    Client other =
        game.serve(second.withTimeout(Duration.ofMillis(500)), LeaseholdHttp.Builder::start);
    String key = newKey();
    other.get("player/ada").is(200);
    // It now knows the owner, and must still be able to read the tokens.
    second.table("leasehold.tokens", Codecs.json(TokenList.class)).prefer("all");
    try (var unused = game.cluster.loseRepliesTo(second)) {
      Reply unknown = other.run(key, "spend", "30", "player/ada").is(504, "outcome-unknown");
      assertThat(unknown.text()).contains("'outcome':'unknown','retry':true");
      assertThat(unknown.header("retry-after")).isEqualTo("1");
    }
    assertThat(admin.run(key, "spend", "30", "player/ada").text()).isEqualTo("{'result':'70'}");
    assertThat(gold()).isEqualTo(70);
  }

  @Test
  void twoTokensWithOneKeyMakeTwoRequests() {
    String key = newKey();
    admin.run(key, "spend", "30", "player/ada").is(200);
    Client shop = game.client("shop", "run:spend:player");
    assertThat(shop.run(key, "spend", "30", "player/ada").text()).isEqualTo("{'result':'40'}");
  }

  @Test
  void aKeyWithNoTimeOrAWrongClockRunsNothing() {
    admin.send("PUT", "tables/gold/keys/a", "1").is(400, "bad-idempotency-key");
    for (String bad :
        List.of(
            UUID.randomUUID().toString(),
            "order-1",
            "order-1@2027-01-05T12:00:00",
            "order-1@2027-13-05T12:00:00Z",
            "x".repeat(81) + "@" + Instant.now(),
            "@" + Instant.now() + "/1/1")) {
      admin.run(bad, "spend", "30", "player/ada").is(400, "bad-idempotency-key");
    }
    Instant ahead = Instant.now().plus(Duration.ofHours(2));
    admin.run(uuidAt(ahead), "spend", "30", "player/ada").is(400, "clock-ahead");
    for (String late :
        List.of(uuidAt(Instant.now().minus(Duration.ofDays(2))), "a@0001-01-01T00:00:00Z")) {
      assertThat(admin.run(late, "spend", "30", "player/ada").is(410, "too-old").text())
          .contains("'outcome':'unknown','retry':false");
      admin.put("player/ada", "{'gold':1,'level':1,'items':[]}", KEY, late).is(410, "too-old");
      admin.delete("player/ada", KEY, late).is(410, "too-old");
    }
    assertThat(gold()).isEqualTo(100);
    admin
        .run(uuidAt(Instant.now().minus(Duration.ofHours(20))), "spend", "1", "player/ada")
        .is(200);
  }

  @Test
  void aKeyWithAnotherBodyOrTimeIsRefused() {
    Instant now = Instant.now();
    admin.run("order@" + now, "spend", "30", "player/ada").is(200);
    for (Reply reused :
        List.of(
            admin.run("order@" + now, "spend", "31", "player/ada"),
            admin.run("order@" + now.plusSeconds(5), "spend", "30", "player/ada"),
            admin.put("player/ada", "{'gold':1,'level':1,'items':[]}", KEY, "order@" + now))) {
      assertThat(reused.is(422, "idempotency-key-reused").text())
          .contains("'firstOutcome':'applied'");
    }
    assertThat(gold()).isEqualTo(70);
  }

  @Test
  void aRefusalIsFinal() {
    String key = newKey();
    Reply first = admin.run(key, "spend", "500", "player/ada").is(409, "refused");
    assertThat(first.text()).contains("'outcome':'refused','retry':false,'code':'NO_GOLD'");
    game.players.put("ada", new Player(1000, 1, List.of()));
    assertThat(admin.run(key, "spend", "500", "player/ada").text()).isEqualTo(first.text());
  }

  @Test
  void aLatePutOrDeleteUndoesNothing() {
    String put = newKey();
    String delete = newKey();
    String items = "[{'kind':'" + "k".repeat(400) + "','serial':1,'rune':null}]";
    admin.put("player/ada", "{'gold':1,'level':1,'items':" + items + "}", KEY, put).is(204);
    admin.delete("player/ada", KEY, delete).is(204);
    admin.get("player/ada").is(404, "absent");
    game.players.put("ada", new Player(7, 1, List.of()));
    admin.put("player/ada", "{'level':1, 'items':" + items + ", 'gold':1}", KEY, put).is(204);
    admin.delete("player/ada", KEY, delete).is(204);
    assertThat(gold()).isEqualTo(7);
  }

  @Test
  void aConditionalWriteThatWonStillSaysSoOnItsRetry() {
    String tag = admin.get("player/ada").header("etag");
    admin.get("player/ada", "If-None-Match", tag).is(304);
    String key = newKey();
    String body = "{'gold':5,'level':1,'items':[]}";
    String next = admin.put("player/ada", body, KEY, key, "If-Match", tag).is(204).header("etag");
    assertThat(admin.get("player/ada").header("etag")).isEqualTo(next).isNotEqualTo(tag);
    admin.put("player/ada", body, KEY, key, "If-Match", tag).is(204);
    admin.put("player/ada", body, KEY, newKey(), "If-Match", tag).is(412, "precondition-failed");
    admin.put("player/ada", body, KEY, newKey(), "If-None-Match", "*").is(412);
    admin.put("player/ada", body, KEY, newKey(), "If-Match", "abc").is(400, "bad-request");
    admin.delete("player/ada", KEY, newKey(), "If-Match", tag).is(412);
    admin.delete("player/ada", KEY, newKey(), "If-Match", next).is(204);
    admin.put("player/ada", body, KEY, newKey(), "If-Match", "*").is(412);
    admin.put("player/ada", body, KEY, newKey(), "If-None-Match", "*").is(204);
  }

  @Test
  void racingConditionalWritesThroughTwoMembersLoseNoUpdate() {
    game.gold.put("pot", 0L);
    List<Client> clients = List.of(admin, game.serve(game.join(), LeaseholdHttp.Builder::start));
    List<CompletableFuture<Void>> racers = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      Client client = clients.get(i % 2);
      racers.add(
          CompletableFuture.runAsync(() -> add(client, 25), task -> new Thread(task).start()));
    }
    racers.forEach(CompletableFuture::join);
    assertThat(game.gold.get("pot")).isEqualTo(100);
  }

  private static void add(Client client, int times) {
    while (times > 0) {
      Reply read = client.get("gold/pot").is(200);
      String more = "" + (read.json().asLong() + 1);
      int status =
          client.put("gold/pot", more, KEY, newKey(), "If-Match", read.header("etag")).status();
      assertThat(status).isIn(204, 412);
      times -= status == 204 ? 1 : 0;
    }
  }

  record Paid(Map<String, Object> gift) {}

  /** The next build's class, whose cast fails on what the first build has answered. */
  record StrictPaid(Map<String, Object> gift) {
    StrictPaid {
      gift = Map.of("gold", ((Number) gift.get("gold")).longValue());
    }
  }

  private <R> Client paying(String secret, Class<R> type, R result) {
    Command<Long, Long, R> reward =
        new Command<>(
            "reward",
            1,
            Codecs.int64(),
            Codecs.json(type),
            (cell, gold) -> {
              cell.set(cell.get() + gold);
              return result;
            });
    Leasehold member = game.cluster.member(builder -> builder.register(reward));
    member.table("gold", Codecs.int64());
    return new Client(game.serve(member, LeaseholdHttp.Builder::start).port(), secret);
  }

  @Test
  void aCallThatTookEffectIsNeverCalledNotRunWhateverFailsInReadingItsResult() {
    String secret = game.tokens.add("quests", "run:reward:gold");
    game.gold.put("winner", 0L);
    String id = Client.newKey();
    paying(secret, Paid.class, new Paid(Map.of("gold", "many")))
        .run(id, "reward", "5", "gold/winner")
        .is(200);

    Client next = paying(secret, StrictPaid.class, new StrictPaid(Map.of("gold", 5)));

    assertThat(next.run(id, "reward", "5", "gold/winner").text()).isEqualTo("{'resultLost':true}");
    assertThat(game.gold.get("winner")).isEqualTo(5);
  }

  @Test
  void aCastThatFailsInReadingAValueIsNotBlamedOnTheRight() {
    try (Leasehold first = game.join()) {
      first.table("paid", Codecs.json(Paid.class)).put("ada", new Paid(Map.of("gold", "many")));
    }
    Command<StrictPaid, Long, Boolean> look =
        new Command<>(
            "look", 1, Codecs.int64(), Codecs.bool(), (cell, unused) -> cell.get() != null);
    Leasehold next = game.cluster.member(builder -> builder.register(look));
    next.table("paid", Codecs.json(StrictPaid.class));
    int port = game.serve(next, LeaseholdHttp.Builder::start).port();

    Client.Reply reply =
        new Client(port, game.tokens.add("quests", "run:look:paid"))
            .run(Client.newKey(), "look", "0", "paid/ada");

    assertThat(reply.is(503, "incompatible").text()).contains("'outcome':'not-run'");
  }
}
