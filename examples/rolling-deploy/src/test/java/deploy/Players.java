package deploy;

import static org.assertj.core.api.Assertions.assertThat;

import deploy.Balancer.Answer;
import deploy.Balancer.Request;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Plays the game, and keeps its own books from the answers that it gets. */
final class Players {
  static final JsonMapper JSON = JsonMapper.shared();
  static final long STARTING_GOLD = 1000;
  static final List<String> NAMES = IntStream.range(0, 200).mapToObj(i -> "p" + i).toList();

  /**
   * What each key should hold. Every entry is a sum, so the order of the answers does not matter.
   */
  final Map<String, Long> gold = new ConcurrentHashMap<>();

  final Map<String, Long> guildGold = new ConcurrentHashMap<>();
  final Map<String, Long> fame = new ConcurrentHashMap<>();
  final Map<String, Long> ticks = new ConcurrentHashMap<>();
  final Map<Holding, Long> holdings = new ConcurrentHashMap<>();

  final AtomicInteger turns = new AtomicInteger();
  volatile boolean awardsAreLive;

  private final Balancer balancer;
  private final Queue<Award> earlyAwards = new ConcurrentLinkedQueue<>();

  private record Award(String player, Request request) {}

  record Holding(String player, String item) {}

  Players(Balancer balancer) throws InterruptedException {
    this.balancer = balancer;
    for (String name : NAMES) {
      assertThat(balancer.call(new Request("PUT", "/players/" + name, "", "")).status())
          .isEqualTo(200);
      gold.put(name, STARTING_GOLD);
    }
  }

  /** Makes one move, for any player. Several threads call it. */
  void play() throws InterruptedException {
    String name = any(NAMES);
    switch (ThreadLocalRandom.current().nextInt(awardsAreLive ? 7 : 6)) {
      case 0 -> buy(name);
      case 1 -> deposit(name, any(List.of("north", "south")), any(List.of(1L, 2L, 3L, 100_000L)));
      case 2 -> checkpoint(any(List.of("m1", "m2", "m3")), turns.get());
      case 6 -> award(name);
      default -> trade(name, any(NAMES));
    }
    turns.incrementAndGet();
  }

  JsonNode get(String path) throws InterruptedException {
    Answer answer = balancer.call(new Request("GET", path, "", ""));
    assertThat(answer.status()).as(answer.body()).isEqualTo(200);
    return JSON.readTree(answer.body());
  }

  private void buy(String name) throws InterruptedException {
    Answer answer =
        post("/players/" + name + "/purchases", Map.of("kind", any(List.of("potion", "shield"))));
    if (applied(answer)) {
      JsonNode bought = JSON.readTree(answer.body());
      add(gold, name, -bought.get("price").asLong());
      add(holdings, new Holding(name, bought.get("item").asString()), 1);
    }
  }

  private void deposit(String name, String guild, long amount) throws InterruptedException {
    if (applied(post("/players/" + name + "/deposits", Map.of("guild", guild, "gold", amount)))) {
      add(gold, name, -amount);
      add(guildGold, guild, amount);
    }
  }

  private void trade(String seller, String buyer) throws InterruptedException {
    JsonNode items = get("/players/" + seller).get("items");
    if (items.isEmpty() || seller.equals(buyer)) {
      return;
    }
    String item = items.get(0).asString();
    long price = any(List.of(0L, 7L, 40L));
    if (applied(
        post("/trades", Map.of("seller", seller, "buyer", buyer, "item", item, "price", price)))) {
      add(gold, seller, price);
      add(gold, buyer, -price);
      add(holdings, new Holding(seller, item), -1);
      add(holdings, new Holding(buyer, item), 1);
    }
  }

  private void award(String name) throws InterruptedException {
    Award award = new Award(name, posting("/players/" + name + "/awards", Map.of()));
    if (!tryToGive(award)) {
      earlyAwards.add(award);
    }
  }

  /** Repeats the awards that old instances have held up, under their ids. Returns their number. */
  int giveEarlyAwards() throws InterruptedException {
    int given = 0;
    for (Award award; (award = earlyAwards.poll()) != null; given++) {
      assertThat(tryToGive(award)).as("%s", award).isTrue();
    }
    return given;
  }

  private boolean tryToGive(Award award) throws InterruptedException {
    Answer answer = send(award.request());
    if (!answer.isTooEarly() && applied(answer)) {
      add(fame, award.player(), 1);
    }
    return !answer.isTooEarly();
  }

  private void checkpoint(String match, long tick) throws InterruptedException {
    String body = JSON.writeValueAsString(Map.of("tick", tick, "state", "at " + tick));
    if (applied(balancer.call(new Request("PUT", "/matches/" + match, "", body)))) {
      ticks.merge(match, tick, Math::max);
    }
  }

  private Answer post(String path, Map<String, Object> body) throws InterruptedException {
    return send(posting(path, body));
  }

  private static Request posting(String path, Map<String, Object> body) {
    return new Request(
        "POST", path, UUID.randomUUID() + "@" + Instant.now(), JSON.writeValueAsString(body));
  }

  /** Sends one request in five again, as if its reply were lost, and expects the same answer. */
  private Answer send(Request request) throws InterruptedException {
    Answer answer = balancer.call(request);
    if (!answer.isTooEarly() && ThreadLocalRandom.current().nextInt(5) == 0) {
      assertThat(balancer.call(request)).as("%s again", request).isEqualTo(answer);
    }
    return answer;
  }

  private static boolean applied(Answer answer) {
    assertThat(answer.status()).as(answer.body()).isIn(200, 409);
    return answer.status() == 200;
  }

  private static <K> void add(Map<K, Long> book, K key, long amount) {
    book.merge(key, amount, Long::sum);
  }

  private static <T> T any(List<T> choices) {
    return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
  }
}
