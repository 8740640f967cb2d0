package deploy;

import static deploy.Players.JSON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import deploy.Players.Holding;
import deploy.Site.Instance;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three instances go from the old build to the new, one is rolled back, and one crashes. */
@Timeout(900)
class RollingDeployTest {
  private static final Path OLD = Path.of("../game-service/target/game-service.jar");
  private static final Path NEW = Path.of("target/next/target/game-service.jar");
  private static final int CLIENTS = 8;
  private static final int THINK_MILLIS = 10;
  private static final int TURNS_PER_STEP = 1000;

  private final Balancer balancer = new Balancer();
  private final List<Future<?>> clients = new ArrayList<>();

  @AutoClose("shutdownNow")
  private final ExecutorService threads = Executors.newCachedThreadPool();

  private volatile boolean playing = true;
  private Players players;

  @Test
  void everyItemAndCoinIsAccountedFor(@TempDir Path folder) throws Exception {
    try (Machine machine = new Machine(folder, Path.of("target/run"));
        Site site = new Site(machine)) {
      site.createDatabase();
      List<Instance> fleet = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        fleet.add(site.start("old-" + i, OLD));
      }
      fleet.forEach(balancer::addOnceReady);
      startPlaying();
      playOn("three old instances");

      for (int i = 0; i < fleet.size(); i++) {
        fleet.set(i, replace(machine, fleet.get(i), site.start("new-" + i, NEW)));
      }
      assertThat(players.giveEarlyAwards()).isPositive();
      fleet.set(0, replace(machine, fleet.get(0), site.start("rolled-back", OLD)));
      fleet.get(1).process().destroyForcibly().waitFor();
      balancer.remove(fleet.get(1));
      playOn(fleet.get(1).name() + " killed");
      playing = false;
      for (Future<?> client : clients) {
        client.get();
      }

      assertThat(players.giveEarlyAwards()).as("awards held up by the rollback").isZero();
      for (String name : Players.NAMES) {
        assertThat(players.get("/players/" + name).get("gold").asLong())
            .as(name)
            .isEqualTo(players.gold.get(name));
      }
      Map<String, Long> ranked = new HashMap<>();
      players
          .get("/leaderboard/north")
          .forEach(place -> ranked.put(place.get("key").asString(), place.get("score").asLong()));
      assertThat(ranked).isEqualTo(players.guildGold);
      audit(site);
    }
  }

  @Test
  void theServiceHasNoneOfTheServersLibraries() throws IOException {
    try (ZipFile jar = new ZipFile(OLD.toFile())) {
      assertThat(jar.stream().map(ZipEntry::getName))
          .anyMatch(name -> name.contains("leasehold-core"))
          .noneMatch(
              name ->
                  name.matches(
                      ".*(leasehold-server|jraft|rocksdb|protobuf|bcprov|picocli|slf4j-simple).*"));
    }
  }

  private void startPlaying() throws InterruptedException {
    players = new Players(balancer);
    for (int i = 0; i < CLIENTS; i++) {
      clients.add(
          threads.submit(
              () -> {
                while (playing) {
                  players.play();
                  Thread.sleep(THINK_MILLIS);
                }
                return null;
              }));
    }
  }

  /** The balancer hears of the stop last, so that SIGTERM finds requests in flight. */
  private Instance replace(Machine machine, Instance leaving, Instance arriving) throws Exception {
    balancer.addOnceReady(arriving);
    players.awardsAreLive = true;
    balancer.expectStop(leaving);
    leaving.process().destroy();
    leaving.process().waitFor();
    balancer.remove(leaving);
    assertThat(Files.readString(machine.log(leaving.name())))
        .contains("Graceful shutdown complete")
        .doesNotContain("without having given up");
    playOn(leaving.name() + " replaced by " + arriving.name());
    return arriving;
  }

  private void playOn(String step) throws Exception {
    int goal = players.turns.get() + TURNS_PER_STEP;
    await()
        .atMost(Balancer.PATIENCE)
        .until(() -> players.turns.get() >= goal || clients.stream().anyMatch(Future::isDone));
    for (Future<?> client : clients) {
      if (client.isDone()) {
        client.get(); // throws what stopped it
      }
    }
    System.out.println(step + ": " + balancer.report());
  }

  /** Compares the database with the players' own books. */
  private void audit(Site site) throws SQLException {
    Map<String, String> stored = site.stored("player");
    Map<Holding, Long> holdings = new HashMap<>();
    stored.forEach(
        (name, json) ->
            JSON.readTree(json)
                .get("items")
                .forEach(
                    item -> holdings.merge(new Holding(name, item.asString()), 1L, Long::sum)));
    Map<String, Long> fame = field(stored, "fame");
    fame.values().removeIf(points -> points == 0);
    players.holdings.values().removeIf(count -> count == 0);

    assertThat(field(stored, "gold")).isEqualTo(players.gold);
    assertThat(field(site.stored("guild"), "gold")).isNotEmpty().isEqualTo(players.guildGold);
    assertThat(holdings).isNotEmpty().isEqualTo(players.holdings);
    assertThat(fame)
        .as("the field that old builds do not know")
        .isNotEmpty()
        .isEqualTo(players.fame);
    assertThat(field(site.stored("match"), "tick")).isNotEmpty().isEqualTo(players.ticks);
    System.out.printf(
        "After %d turns the database agrees with the players' books: %d gold with players, %d in guilds, %d items, %d fame%n",
        players.turns.get(), sum(players.gold), sum(players.guildGold), sum(holdings), sum(fame));
  }

  private static Map<String, Long> field(Map<String, String> rows, String name) {
    Map<String, Long> values = new HashMap<>();
    rows.forEach((key, json) -> values.put(key, JSON.readTree(json).path(name).asLong(0)));
    return values;
  }

  private static long sum(Map<?, Long> book) {
    return book.values().stream().mapToLong(Long::longValue).sum();
  }
}
