package dev.leasehold.server.inspect;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.TestPorts;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.config.Protection;
import dev.leasehold.server.inspect.TestCluster.Outcome;
import dev.leasehold.server.process.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Indexes where they meet the operator's commands, on real servers and disks. */
@Timeout(180)
@Tag("long")
class IndexCommandsTest {
  private static final int KEYS = 3000;

  public record Lot(String type, long price) {}

  @TempDir Path folder;
  private TestCluster cluster;
  private Table<Lot> lots;

  @BeforeEach
  void start() throws IOException {
    cluster = new TestCluster(folder, 1, Protection.LOOPBACK);
    lots = member();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void anOperatorCreatesQueriesVerifiesAndDropsAnIndex() {
    lots.put("a", new Lot("sword", 30));
    lots.put("b", new Lot("sword", 4));
    lots.put("c", new Lot("7", 1));
    lots.put("d", new Lot(null, 1));
    assertThat(cluster.run("index", "lot").out()).contains("has no index");
    assertThat(cluster.run("index", "lot", "--create", "type,price"))
        .isEqualTo(new Outcome(0, "type,price\n", ""));

    assertThat(query("--where", "sword").out().lines()).containsExactly("lot/b", "lot/a");
    assertThat(query("--where", "\"7\"", "--values").out())
        .contains("lot/c {\"type\":\"7\",\"price\":1}");
    assertThat(query("--where", "sword", "--at-least", "5").out().lines()).containsExactly("lot/a");
    JsonNode first =
        cluster.json("query", "lot", "--by", "type,price", "--descending", "--limit", "1");
    assertThat(query("--descending", "--after=" + first.get("next").asText()).out().lines())
        .containsExactly("lot/b", "lot/c");
    assertThat(query("--after", "x").err()).contains("not the 'next'").doesNotContain("Exception");
    assertThat(cluster.run("query", "lot", "--by", "price").err())
        .contains("The table has type,price");

    assertThat(verify().out()).contains("has 3 entries. 1 keys are left out");
    assertThat(cluster.run("index", "lot", "--create=-prize").err()).contains("Check the names");
    assertThat(cluster.run("index", "lot", "--drop", "type,price").out().strip())
        .isEqualTo("-prize");
  }

  public record OldSale(long price) {}

  public record Sale(long price, Long total) {
    public Sale {
      total = total == null ? price : total;
    }
  }

  @Test
  void verifyNamesAKeyThatTheClassReadsOtherwiseThanItIsStored() {
    try (Leasehold old = cluster.member(builder -> builder)) {
      old.table("sale", Codecs.json(OldSale.class)).put("old", new OldSale(5));
    }
    Table<Sale> sales = cluster.member(builder -> builder).table("sale", Codecs.json(Sale.class));
    sales.put("new", new Sale(5, 6L));
    sales.index("total").create();

    Outcome verified = cluster.run("index", "sale", "--verify", "total");

    assertThat(verified.status()).isOne();
    assertThat(verified.out())
        .contains("sale/old is not in it as your class reads it")
        .doesNotContain("sale/new");
  }

  @Test
  void verifyNamesTheOneKeyThatAPendingMigrationChanges() {
    try (Leasehold old = cluster.member(builder -> builder)) {
      old.table("sale", Codecs.json(OldSale.class))
          .putAll(Map.of("usual", new OldSale(5), "free", new OldSale(0)));
    }
    Migration marksFree =
        Migration.json(
            1,
            sale ->
                sale.put(
                    "price", sale.get("price").asLong() == 0 ? -1 : sale.get("price").asLong()),
            sale -> sale.put("price", Math.max(0, sale.get("price").asLong())));
    cluster
        .member(builder -> builder)
        .table("sale", Codecs.versioned(Codecs.json(OldSale.class), marksFree))
        .index("price")
        .create();

    assertThat(cluster.run("index", "sale", "--verify", "price").out())
        .contains("sale/free is not in it as your class reads it")
        .doesNotContain("sale/usual");
  }

  @Test
  void theCommandsThatWriteKeysKeepAnIndexRight() throws IOException {
    Index<Lot> byPrice = lots.index("type", "price").create();
    cluster.run("keep-history", "lot", "1d");
    Path file = folder.resolve("lots.jsonl");
    Files.write(
        file,
        IntStream.rangeClosed(1, 3)
            .mapToObj(
                i -> "{\"key\":\"k%s\",\"value\":{\"type\":\"axe\",\"price\":%s}}".formatted(i, i))
            .toList());
    assertThat(cluster.run("import", "lot", file.toString()).status()).isZero();
    String imported = cluster.json("history", "lot/k1").at("/writes/0/record").asText();
    lots.put("k1", new Lot("axe", 9));
    assertThat(byPrice.keys(null, 9).items()).containsExactly("k2", "k3", "k1");

    assertThat(cluster.run("restore-key", "lot/k1", "--to", imported, "--yes").status()).isZero();
    lots.erase("k2");
    assertThat(byPrice.keys(null, 9).items()).containsExactly("k1", "k3");
  }

  @Test
  void anIndexStaysRightWhileShardsComeAndGoAndRestart() throws IOException {
    writeAll(0);
    lots.index("type", "price").create();
    Address added = TestPorts.servers(1).get(0);
    file().withShard(1, List.of(added)).overwrite(folder.resolve("cluster.properties"));
    start(added);

    long round = checkUntil(runBeside("add-shard", added.toString()), 0);
    cluster.closeMembers();
    cluster.servers.values().forEach(Server::abort);
    for (Address server : file().servers()) {
      start(server);
    }
    lots = member();
    lots.delete("k7");
    TestCluster.until(lots.index("type", "price")::isReady);
    checkUntil(runBeside("remove-shard", "shard-1"), round);
  }

  @Test
  void anIndexIsReadyAtEveryMomentOfAddingAShard() throws IOException {
    // With few keys, a shard that began only once it had them would be ready before anyone asked.
    for (int first = 0; first < 60_000; first += KEYS) {
      lots.putAll(
          IntStream.range(first, first + KEYS)
              .boxed()
              .collect(Collectors.toMap(i -> "k" + i, i -> new Lot("axe", i))));
    }
    Index<Lot> byPrice = lots.index("type", "price").create();
    TestCluster.until(byPrice::isReady);
    Address added = TestPorts.servers(1).get(0);
    file().withShard(1, List.of(added)).overwrite(folder.resolve("cluster.properties"));
    start(added);

    CompletableFuture<Outcome> command = runBeside("add-shard", added.toString());
    do {
      // Unlike a query, this does not wait a moment for a shard that is building.
      assertThat(byPrice.isReady()).isTrue();
    } while (!command.isDone());
    assertThat(command.join().status()).isZero();
    assertThat(verify().out()).contains("has 60000 entries").contains("It agrees with the table");
  }

  @Test
  void aRestoreBringsAnIndexAndARankingBackAsOfTheBackup(@TempDir Path other) throws IOException {
    writeAll(0);
    lots.index("type", "price").create();
    lots.changes().keepFor(Duration.ofHours(1));
    lots.put("k1", new Lot("sword", 7));
    String backup = other.resolve("backup").toString();
    assertThat(cluster.run("backup", backup).status()).isZero();
    lots.put("k2", new Lot("sword", 8));

    cluster.close();
    cluster = new TestCluster(other, 1, Protection.LOOPBACK);
    assertThat(cluster.run("restore", backup).status()).isZero();
    lots = member();
    lots.put("k3", new Lot("sword", 5));

    Index<Lot> byPrice = lots.index("type", "price");
    TestCluster.until(byPrice::isReady);
    assertThat(byPrice.where("sword").keys(null, 9).items()).containsExactly("k3", "k1");
    assertThat(verify().out()).contains("has 3000 entries").contains("It agrees with the table");
    try (Ranking board = lots.ranking("price")) {
      board.catchUp().join();
      assertThat(board.top(2)).extracting(Ranking.Place::key).containsExactly("k1", "k3");
    }
  }

  /** Keys that no round writes must come once each, whichever shard has them. */
  private long checkUntil(CompletableFuture<Outcome> command, long first) {
    Index<Lot> byPrice = lots.index("type", "price");
    long round = first;
    do {
      writeAll(++round);
      assertThat(byPrice.where("still").keys(null, 1000).items()).hasSize(KEYS / 10);
      assertThat(byPrice.where("axe").below(round).keys(null, 1000).items()).isEmpty();
    } while (!command.isDone());
    assertThat(command.join().err()).isEmpty();
    assertThat(verify().out()).contains("It agrees with the table");
    return round;
  }

  private void writeAll(long round) {
    lots.putAll(
        IntStream.range(0, KEYS)
            .filter(i -> i != 7 || round == 0)
            .filter(i -> i % 10 != 0 || round == 0)
            .boxed()
            .collect(
                Collectors.toMap(
                    i -> "k" + i,
                    i -> new Lot(i % 10 == 0 ? "still" : i == 7 ? "sold" : "axe", round))));
  }

  private Outcome query(String... options) {
    List<String> all = new ArrayList<>(List.of("lot", "--by", "type,price"));
    all.addAll(List.of(options));
    return cluster.run("query", all.toArray(String[]::new));
  }

  private Outcome verify() {
    return cluster.run("index", "lot", "--verify", "type,price");
  }

  private CompletableFuture<Outcome> runBeside(String command, String argument) {
    return CompletableFuture.supplyAsync(
        () -> cluster.run(command, argument), task -> new Thread(task).start());
  }

  private void start(Address server) throws IOException {
    cluster.servers.put(
        server, Server.start(file(), server, folder.resolve("data-" + server.port())));
  }

  private Table<Lot> member() {
    return cluster.member(builder -> builder).table("lot", Codecs.json(Lot.class));
  }

  private ClusterFile file() throws IOException {
    return ClusterFile.read(folder.resolve("cluster.properties"));
  }
}
