package deploy;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The Node program reports a purchase as failed only if it cannot have been applied. */
@Timeout(120)
class NodeOutcomesTest {
  private static final String UNKNOWN = "504 {'title':'Lost','outcome':'unknown','retry':true}";
  private static final String WITHDRAWN =
      "401 {'title':'No token','outcome':'not-run','retry':false}";
  private static final String REFUSED = "409 {'title':'No gold','outcome':'refused','retry':false}";

  @Test
  void aTryThatDidNotRunSettlesNothingAfterAnUnknownOne() throws Exception {
    assertThat(buy(UNKNOWN, WITHDRAWN)).containsPattern("The outcome of \\S+@\\S+ is unknown");
  }

  @Test
  void aRefusalIsFinalAndSoIsAFirstTryThatDidNotRun() throws Exception {
    assertThat(buy(UNKNOWN, REFUSED)).contains("No gold").doesNotContain("is unknown");
    assertThat(buy(WITHDRAWN)).contains("No token").doesNotContain("is unknown");
  }

  @Test
  void aPurchaseWhoseResultIsLostHasBeenMade() throws Exception {
    assertThat(buy("200 {'resultLost':true}", "200 {'gold':'970'}"))
        .contains("bought sword:", "ada has 970 gold");
  }

  /** Returns what the program prints when a server gives it these statuses and bodies in turn. */
  private static String buy(String... answers) throws Exception {
    Iterator<String> next = List.of(answers).iterator();
    HttpServer server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    server.createContext(
        "/",
        exchange -> {
          String[] answer = next.next().replace('\'', '"').split(" ", 2);
          exchange.getRequestBody().readAllBytes();
          exchange.sendResponseHeaders(Integer.parseInt(answer[0]), 0);
          exchange.getResponseBody().write(answer[1].getBytes(UTF_8));
          exchange.close();
        });
    server.start();
    try {
      String url = "http://127.0.0.1:" + server.getAddress().getPort();
      ProcessBuilder node =
          new ProcessBuilder("node", "../node-client/buy.mjs", url, "ada", "sword");
      node.environment().put("LEASEHOLD_TOKEN", "secret");
      return new String(
          node.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
    } finally {
      server.stop(0);
    }
  }
}
