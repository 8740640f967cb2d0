package dev.leasehold.http;

import static dev.leasehold.http.Client.KEY;
import static dev.leasehold.http.Client.newKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Security;
import dev.leasehold.Table;
import dev.leasehold.http.Client.Reply;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The limits, and what a server does with its connections. */
@Timeout(120)
class ConnectionsTest {
  @AutoClose final Game game = new Game();

  private Client serve(int connections, Duration transfer, long bytes) {
    return game.serve(game.member, http -> http.start(new Capacity(connections, transfer, bytes)));
  }

  private static Socket send(Client client, String text) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), client.port());
    socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    return socket;
  }

  /** Returns all that a server answers until it closes the connection. */
  private static String exchange(Client client, String text) throws IOException {
    try (Socket socket = send(client, text)) {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private String head(String method, String key, String... headers) {
    return "%s /v1/tables/note/keys/%s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s: %s\r\n%s\r\n"
        .formatted(
            method,
            key,
            game.secret,
            KEY,
            newKey(),
            String.join("", Stream.of(headers).map(line -> line + "\r\n").toList()));
  }

  @Test
  void whatIsTooLargeIsRefusedBeforeItHasCome() throws IOException {
    assertThat(
            exchange(
                game.admin, head("PUT", "n", "Content-Length: 7000000", "Expect: 100-continue")))
        .startsWith("HTTP/1.1 413");
    assertThat(exchange(game.admin, "PUT /v1/x HTTP/1.1\r\nContent-Length: 5\r\n\r\n"))
        .startsWith("HTTP/1.1 401");
    String chunks = ("100000\r\n" + "x".repeat(1 << 20) + "\r\n").repeat(7);
    assertThat(exchange(game.admin, head("PUT", "n", "Transfer-Encoding: chunked") + chunks))
        .startsWith("HTTP/1.1 413");
    assertThat(exchange(game.admin, head("GET", "k".repeat(9000)))).startsWith("HTTP/1.1 431");
    assertThat(exchange(game.admin, "hello\r\n\r\n")).startsWith("HTTP/1.1 400");
  }

  @Test
  void theLargestValuePassesAndNoLargerOne() {
    String largest = Base64.getEncoder().encodeToString(new byte[4 << 20]);
    for (int i = 0; i < 4; i++) {
      game.admin.put("blob/" + i, "'" + largest + "'").is(204);
    }
    assertThat(game.admin.get("blob/0").text()).hasSize(largest.length() + 2);
    game.admin.put("note/n", "'" + "x".repeat((4 << 20) + 1) + "'").is(413, "too-large");
    game.admin.send("POST", "tables/blob/get", "{'keys':['0','1','2','3']}").is(413, "too-large");
  }

  @Test
  void aSlowClientIsDropped() throws IOException {
    Client client = serve(10, Duration.ofMillis(500), 1 << 20);
    assertThat(exchange(client, "GET /v1/")).isEmpty();
    assertThat(exchange(client, head("PUT", "n", "Content-Length: 5") + "\"a"))
        .startsWith("HTTP/1.1 408");
    assertThat(game.notes.get("n")).isNull();
  }

  @Test
  void aConnectionPastTheLimitIsToldToRetry() throws IOException {
    Client client = serve(1, Duration.ofMinutes(1), 1 << 20);
    try (Socket first = send(client, head("GET", "n"))) {
      assertThat(first.getInputStream().read()).isEqualTo('H');
      assertThat(client.get("note/n").is(429, "busy").header("retry-after")).isEqualTo("1");
    }
    while (client.get("note/n").status() == 429) {
      Thread.onSpinWait();
    }
    client.get("note/n").is(404);
  }

  @Test
  void connectionsWithNoTokenShutNoClientOut() throws IOException {
    Client client = serve(2, Duration.ofMinutes(10), 1 << 20);
    List<Socket> silent = new ArrayList<>();
    try {
      while (silent.size() < 300) {
        silent.add(send(client, "GET /v1/"));
      }
      client.get("note/n").is(404);
    } finally {
      for (Socket each : silent) {
        each.close();
      }
    }
  }

  private String watch(String key) {
    return head("GET", key).replace("/keys/", "/watch/");
  }

  @Test
  void anOldWatchGivesItsPlaceUpToANewClient() throws Exception {
    Client client = serve(1, Duration.ofSeconds(3), 1 << 20);
    try (Socket lost = send(client, watch("n"))) {
      assertThat(lost.getInputStream().read()).isEqualTo('H');
      while (client.get("note/n").status() == 429) {
        Thread.sleep(100);
      }
      assertThat(readAll(lost)).contains("data: null");
    }
  }

  @Test
  void aWatchPassesAProxyThatBuffersAndSpeaksHttp10() throws IOException {
    try (Socket proxy = send(game.admin, watch("n").replace("HTTP/1.1", "HTTP/1.0"))) {
      assertThat(readUntil(proxy, "data: null"))
          .contains("x-accel-buffering: no", "no-transform")
          .doesNotContain("chunked")
          .endsWith("\r\n\r\ndata: null");
    }
  }

  private static String readUntil(Socket socket, String end) throws IOException {
    StringBuilder text = new StringBuilder();
    while (!text.toString().endsWith(end)) {
      int next = socket.getInputStream().read();
      assertThat(next).as("%s", text).isNotNegative();
      text.append((char) next);
    }
    return text.toString();
  }

  @Test
  void aBodyThatComesAfterItsTokensWithdrawalIsRefused() throws IOException {
    String head =
        head("PUT", "n", "Content-Length: 3", "Expect: 100-continue", "Connection: close");
    try (Socket held = send(game.admin, head)) {
      readUntil(held, "100 Continue");
      game.tokens.withdraw("admin");
      held.getOutputStream().write("\"a\"".getBytes(StandardCharsets.UTF_8));
      assertThat(readAll(held)).contains("HTTP/1.1 401");
    }
    assertThat(game.notes.get("n")).isNull();
  }

  @Test
  void watchersWaitForRoomAndLeaveSomeForRequests() throws Exception {
    Client client = serve(100, Duration.ofMinutes(10), 20 << 20);
    game.notes.put("other", "x".repeat(20_000));
    List<Socket> watchers = new ArrayList<>();
    ExecutorService readers = Executors.newCachedThreadPool();
    try {
      while (watchers.size() < 30) {
        watchers.add(send(client, watch("n")));
        readUntil(watchers.get(watchers.size() - 1), "data: null");
      }
      game.notes.put("n", "x".repeat(4_000_000) + "!");
      for (int i = 0; i < 100; i++) {
        client.get("note/other").is(200);
        Thread.sleep(10);
      }
      List<Callable<Integer>> reads = new ArrayList<>();
      watchers.forEach(each -> reads.add(() -> countUntil(each, '!')));
      for (Future<Integer> read : readers.invokeAll(reads)) {
        assertThat(read.get()).isGreaterThan(4_000_000);
      }
    } finally {
      readers.shutdownNow();
      for (Socket each : watchers) {
        each.close();
      }
    }
  }

  private static int countUntil(Socket socket, char end) throws IOException {
    InputStream in = new BufferedInputStream(socket.getInputStream());
    int count = 0;
    for (int next = in.read(); next != end && next >= 0; next = in.read()) {
      count++;
    }
    return count;
  }

  static final class Save {
    static final AtomicInteger DECODED = new AtomicInteger();

    public String state;

    Save() {
      DECODED.incrementAndGet();
    }

    Save(String state) {
      this.state = state;
    }
  }

  @Test
  void aReadOfManyKeysStopsSoonAfterItsLimit() {
    Table<Save> saves = game.member.table("save", Codecs.json(Save.class));
    Client client = game.client("support", "read:save");
    saves.put("small", new Save(""));
    List<String> keys = IntStream.range(0, 300).mapToObj(i -> "s" + i).toList();
    keys.forEach(key -> saves.put(key, new Save("x".repeat(300_000))));
    client.get("save/small").is(200);

    Save.DECODED.set(0);
    client.send("POST", "tables/save/get", "{'keys':['" + String.join("','", keys) + "']}").is(413);
    assertThat(Save.DECODED).hasValueLessThan(150);
    assertThat(
            client
                .send("POST", "tables/save/get", "{'keys':['s1','none','small','s0']}")
                .json()
                .get("values")
                .fieldNames())
        .toIterable()
        .containsExactly("s1", "small", "s0");
  }

  @Test
  void aLargeResultWaitsInItsReceiptWhileThereIsNoRoom() throws IOException {
    Command<String, Void, String> fill =
        new Command<>(
            "fill", 1, Codecs.none(), Codecs.string(), (cell, none) -> "x".repeat(20_000));
    Leasehold member = game.cluster.member(builder -> builder.register(fill));
    member.table("note", Codecs.string()).put("large", "x".repeat(20_000));
    int port =
        game.serve(member, http -> http.start(new Capacity(9, Duration.ofMinutes(1), 1 << 20)))
            .port();
    Client client = new Client(port, game.tokens.add("shop", "read:note", "run:fill:note"));
    String key = newKey();
    try (Socket unused =
        send(client, head("PUT", "n", "Content-Length: 500000") + "x".repeat(1 << 17))) {
      while (client.get("note/large").status() != 429) {
        Thread.onSpinWait();
      }
      client.run(key, "fill", "null", "note/a").is(504, "outcome-unknown");
    }
    while (client.get("note/large").status() == 429) {
      Thread.onSpinWait();
    }
    assertThat(client.run(key, "fill", "null", "note/a").is(200).json().get("result").asText())
        .hasSize(20_000);
  }

  @Test
  void aReadThatIsLikelyToBeLargeWaitsForRoomBeforeItStarts() throws Exception {
    Table<Save> saves = game.member.table("save", Codecs.json(Save.class));
    saves.put("large", new Save("x".repeat(100_000)));
    game.notes.put("medium", "x".repeat(20_000));
    int port = serve(100, Duration.ofMinutes(10), 1 << 20).port();
    Client client = new Client(port, game.tokens.add("support", "read:save", "read:note"));
    client.get("save/large").is(200);

    CompletableFuture<Reply> read;
    try (Socket unused =
        send(client, head("PUT", "n", "Content-Length: 500000") + "x".repeat(1 << 17))) {
      while (client.get("note/medium").status() != 429) {
        Thread.onSpinWait();
      }
      Save.DECODED.set(0);
      read =
          CompletableFuture.supplyAsync(
              () -> client.get("save/large"), task -> new Thread(task).start());
      Thread.sleep(500);
      assertThat(Save.DECODED).hasValue(0);
    }
    read.join().is(200);
  }

  @Test
  void largeBodiesShareABudgetThatSmallCallsPass() throws IOException {
    Client client = serve(100, Duration.ofMinutes(1), 1 << 20);
    String large = "'" + "x".repeat(20_000) + "'";
    game.notes.put("large", large);
    try (Socket unused =
        send(client, head("PUT", "n", "Content-Length: 500000") + "x".repeat(1 << 17))) {
      while (client.get("note/large").status() != 429) {
        Thread.onSpinWait();
      }
      client.put("note/m", large).is(429, "busy");
      client.put("note/m", "'small'").is(204);
    }
    while (client.get("note/large").status() == 429) {
      Thread.onSpinWait();
    }
    client.put("note/m", large).is(204);
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    String requests =
        head("PUT", "剣", "Content-Length: 3", "Expect: 100-continue")
            + "\"a\""
            + head("GET", "剣").repeat(100)
            + head("DELETE", "剣")
            + head("GET", "剣", "Connection: close");
    try (Socket socket = send(game.admin, "")) {
      CompletableFuture<String> answers =
          CompletableFuture.supplyAsync(() -> readAll(socket), task -> new Thread(task).start());
      socket.getOutputStream().write(requests.getBytes(StandardCharsets.UTF_8));
      List<String> statuses = new ArrayList<>(List.of("100", "204"));
      statuses.addAll(Collections.nCopies(100, "200"));
      statuses.addAll(List.of("204", "404"));
      assertThat(
              Stream.of(answers.join().split("HTTP/1.1 ", -1))
                  .skip(1)
                  .map(each -> each.substring(0, 3)))
          .isEqualTo(statuses);
    }
  }

  private static String readAll(Socket socket) {
    try {
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  @Test
  void closingLetsARequestInFlightEnd() throws IOException {
    LeaseholdHttp server = LeaseholdHttp.start(game.member, "127.0.0.1:0");
    Client client = new Client(server.port(), game.secret);
    try (Socket idle = send(client, head("GET", "n"));
        Socket busy = send(client, head("PUT", "n", "Content-Length: 3", "Expect: 100-continue"))) {
      assertThat(idle.getInputStream().read()).isEqualTo('H');
      assertThat(busy.getInputStream().read()).isEqualTo('H');
      CompletableFuture<Void> closed =
          CompletableFuture.runAsync(server::close, task -> new Thread(task).start());
      assertThat(readAll(idle)).contains("404");
      busy.getOutputStream().write("\"a\"".getBytes(StandardCharsets.UTF_8));
      assertThat(readAll(busy)).contains("HTTP/1.1 204");
      closed.join();
    }
    assertThat(game.notes.get("n")).isEqualTo("a");
  }

  @Test
  void aMemberThatCannotServeSaysWhenToRetry() {
    Leasehold second = game.join();
    Client client =
        game.serve(second.withTimeout(Duration.ofMillis(300)), LeaseholdHttp.Builder::start);
    try (var unused = game.cluster.cutOff(second)) {
      Reply reply = client.put("gold/a", "1").is(503, "unavailable");
      assertThat(reply.text()).contains("'outcome':'not-run','retry':true");
      assertThat(reply.header("retry-after")).isEqualTo("1");
    }
  }

  @Test
  void otherMachinesNeedTlsOrAChoice() {
    assertThatThrownBy(() -> LeaseholdHttp.start(game.member, "0.0.0.0:0"))
        .hasMessageContaining("in clear");
    assertThatThrownBy(() -> LeaseholdHttp.start(game.member, "127.0.0.1:" + game.admin.port()))
        .hasMessageContaining("Cannot serve HTTP");
  }

  @Test
  void withTlsAClientNeedsNoCertificate(@TempDir Path folder) throws Exception {
    Path file = folder.resolve("keys.p12");
    List<String> keytool =
        new ArrayList<>(
            List.of(
                System.getProperty("java.home") + "/bin/keytool", "-keystore", file.toString()));
    keytool.addAll(
        List.of(
            "-genkeypair -keyalg EC -storepass secret -dname CN=test -ext san=ip:127.0.0.1"
                .split(" ")));
    assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, "secret".toCharArray());
    SSLContext server = SSLContext.getInstance("TLS");
    server.init(keys.getKeyManagers(), null, null);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext anonymous = SSLContext.getInstance("TLS");
    anonymous.init(null, trust.getTrustManagers(), null);

    Client client = game.serve(game.member, http -> http.security(Security.of(server)).start());
    game.gold.put("a", 5L);
    URI uri = URI.create("https://127.0.0.1:" + client.port() + "/v1/tables/gold/keys/a");
    HttpClient https = HttpClient.newBuilder().sslContext(anonymous).build();
    assertThat(
            https
                .send(client.request("").uri(uri).build(), HttpResponse.BodyHandlers.ofString())
                .body())
        .isEqualTo("\"5\"");
    assertThat(exchange(client, head("GET", "n"))).doesNotContain("HTTP");
  }
}
