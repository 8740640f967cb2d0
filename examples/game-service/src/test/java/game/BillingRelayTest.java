package game;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class BillingRelayTest {
  @Test
  void aPurchaseIsPostedUntilBillingTakesIt() throws Exception {
    BlockingQueue<String> posts = new LinkedBlockingQueue<>();
    AtomicBoolean down = new AtomicBoolean(true);
    HttpServer billing = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    billing.createContext(
        "/sales",
        exchange -> {
          posts.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
          exchange.sendResponseHeaders(down.getAndSet(false) ? 503 : 204, -1);
          exchange.close();
        });
    billing.start();
    String url = "http://127.0.0.1:" + billing.getAddress().getPort() + "/sales";

    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        Leasehold member = cluster.member();
        BillingRelay relay = new BillingRelay(member, url)) {
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      players.put("ada", Player.NEW);
      players.apply("ada", new Rules().buy(), new Rules.Order("sword", "sword:1"));

      String refused = posts.take();
      assertThat(refused).contains("\"player\":\"ada\"", "\"item\":\"sword:1\"", "\"price\":30");
      assertThat(posts.take()).isEqualTo(refused);
    } finally {
      billing.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {302, 307})
  void aRedirectDoesNotCountAsBilled(int redirect) throws Exception {
    BlockingQueue<String> billed = new LinkedBlockingQueue<>();
    CountDownLatch redirected = new CountDownLatch(1);
    AtomicBoolean down = new AtomicBoolean(true);
    HttpServer billing = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    billing.createContext(
        "/",
        exchange -> {
          String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
          if (down.get() && exchange.getRequestURI().getPath().equals("/sales")) {
            exchange.getResponseHeaders().add("Location", "/maintenance");
            exchange.sendResponseHeaders(redirect, -1);
            redirected.countDown();
          } else {
            billed.add(body);
            exchange.sendResponseHeaders(200, -1);
          }
          exchange.close();
        });
    billing.start();
    String url = "http://127.0.0.1:" + billing.getAddress().getPort() + "/sales";

    try (EmbeddedCluster cluster = EmbeddedCluster.start();
        Leasehold member = cluster.member();
        BillingRelay relay = new BillingRelay(member, url)) {
      Table<Player> players = member.table("player", Codecs.json(Player.class));
      players.put("ada", Player.NEW);
      List<String> potions = List.of("potion:1", "potion:2", "potion:3", "potion:4", "potion:5");
      potions.forEach(id -> players.apply("ada", new Rules().buy(), new Rules.Order("potion", id)));
      redirected.await();
      down.set(false);
      players.apply("ada", new Rules().buy(), new Rules.Order("sword", "sword:1"));

      // A player's purchases come in order, so the sword is the last.
      String all = "";
      while (!all.contains("sword:1")) {
        all += billed.take();
      }
      assertThat(all).contains(potions);
    } finally {
      billing.stop(0);
    }
  }
}
