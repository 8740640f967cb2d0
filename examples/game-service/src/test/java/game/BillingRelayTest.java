package game;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import java.net.InetSocketAddress;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
      players.apply("ada", new Rules().buy(), new Rules.Order("sword", "sword-1"));

      String refused = posts.take();
      assertThat(refused).contains("\"player\":\"ada\"", "\"item\":\"sword-1\"", "\"price\":30");
      assertThat(posts.take()).isEqualTo(refused);
    } finally {
      billing.stop(0);
    }
  }
}
