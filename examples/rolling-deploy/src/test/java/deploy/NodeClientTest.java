package deploy;

import static deploy.Players.JSON;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import deploy.Site.Instance;
import dev.leasehold.processes.Ports;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** The Node program buys through leasehold-http, while one member after another is killed. */
@Timeout(600)
class NodeClientTest {
  private static final Path SERVICE = Path.of("../game-service/target/game-service.jar");
  private static final String PROGRAM =
      Path.of("../node-client/buy.mjs").toAbsolutePath().toString();
  private static final int POTIONS = 2000;
  private static final int PRICE = 5;

  /** No JavaScript number holds this, nor what is left of it. */
  private static final long GOLD = (1L << 60) + 1;

  @Test
  void everyPotionIsPaidForOnce(@TempDir Path folder) throws Exception {
    try (Machine machine = new Machine(folder, Path.of("target/run/node"));
        Site site = new Site(machine)) {
      site.createDatabase();
      List<Instance> fleet = new ArrayList<>();
      List<String> urls = new ArrayList<>();
      for (int i = 0; i < 3; i++) {
        String address = "127.0.0.1:" + Ports.reserve();
        fleet.add(site.start("member-" + i, SERVICE, "--leasehold.http.listen=" + address));
        urls.add("http://" + address);
      }
      fleet.forEach(new Balancer()::addOnceReady);
      String secret = site.tokens("add shop read:player write:player run:buy:player");
      signUp(urls.get(0), secret);

      Process node =
          machine.start(
              "node",
              List.of(
                  "env",
                  "LEASEHOLD_TOKEN=" + secret,
                  "node",
                  PROGRAM,
                  String.join(",", urls),
                  "ada",
                  "potion",
                  "" + POTIONS));
      Path log = machine.log("node");
      for (int i = 0; i < 2; i++) {
        int enough = bought(log).size() + 100;
        await()
            .pollInterval(Duration.ofMillis(10))
            .atMost(Balancer.PATIENCE)
            .until(() -> bought(log).size() >= enough || !node.isAlive());
        fleet.get(i).process().destroyForcibly().waitFor();
      }
      assertThat(node.waitFor()).as(Files.readString(log)).isZero();

      long left = GOLD - POTIONS * PRICE;
      assertThat(Files.readString(log))
          .contains("retrying after " + urls.get(0), "retrying after " + urls.get(1))
          .contains("ada has " + left + " gold");
      JsonNode stored = JSON.readTree(site.stored("player").get("ada"));
      assertThat(stored.get("gold").asLong()).isEqualTo(left);
      assertThat(stored.get("items").valueStream().map(JsonNode::asString))
          .hasSize(POTIONS)
          .containsExactlyInAnyOrderElementsOf(bought(log));
      assertThat(Files.readString(machine.log("member-2"))).doesNotContain(secret);
    }
  }

  private static void signUp(String url, String secret) {
    HttpRequest put =
        HttpRequest.newBuilder(URI.create(url + "/v1/tables/player/keys/ada"))
            .headers("Authorization", "Bearer " + secret, "Idempotency-Key", "ada@" + Instant.now())
            .PUT(HttpRequest.BodyPublishers.ofString("{\"gold\":\"" + GOLD + "\",\"items\":[]}"))
            .build();
    HttpClient http = HttpClient.newHttpClient();
    await()
        .atMost(Balancer.PATIENCE)
        .until(() -> http.send(put, HttpResponse.BodyHandlers.discarding()).statusCode() == 204);
  }

  private static List<String> bought(Path log) throws IOException {
    return Files.readAllLines(log).stream()
        .filter(line -> line.matches("bought .* for .*"))
        .map(line -> line.split(" ")[1])
        .toList();
  }
}
