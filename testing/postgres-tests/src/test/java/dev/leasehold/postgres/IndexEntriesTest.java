package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.internal.api.IndexAudit;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.store.Commit;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import dev.leasehold.testkit.EmbeddedCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What only PostgreSQL's indexes can meet. The store's contract has the rest. */
@Timeout(120)
class IndexEntriesTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  record Lot(long price) {}

  private EmbeddedCluster cluster;
  private Table<Lot> lots;

  @BeforeEach
  void start() {
    cluster = EmbeddedCluster.start(PostgresStore.at(SERVER.postgres.url()));
    lots = member();
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  private Table<Lot> member() {
    return cluster
        .member(builder -> builder.timeout(Duration.ofSeconds(30)))
        .table("lot", Codecs.json(Lot.class));
  }

  private void fill(int keys) {
    lots.putAll(
        IntStream.range(0, keys).boxed().collect(Collectors.toMap(i -> "k" + i, i -> new Lot(i))));
  }

  @Test
  void aCommitThatBeganBeforeTheIndexIsInIt() throws Exception {
    lots.put("first", new Lot(1));
    lots.prefer("slow");
    Index<Lot> byPrice = member().withTimeout(Duration.ofMillis(500)).index("price");
    CompletableFuture<Void> put;
    try (Connection lock =
        SERVER.transaction("select from leasehold.rows where key = 'lot\\377slow' for update")) {
      put = lots.async().put("slow", new Lot(2));
      TestServer.await(() -> !SERVER.sql("select 1 from pg_locks where not granted").isEmpty());
      byPrice.create();
      lock.rollback();
    }
    put.join();

    TestServer.await(byPrice::isReady);
    assertThat(byPrice.keys(null, 5).items()).containsExactly("first", "slow");
  }

  @Test
  void aCommitThatBeganBeforeTheChangesWereKeptIsInARanking() throws Exception {
    lots.put("slow", new Lot(1));
    lots.index("price").create();
    Table<Lot> other = member();
    CompletableFuture<Void> put;
    CompletableFuture<Ranking> board;
    // The commit waits for its entry, after it has found that no changes are kept.
    try (Connection lock =
        SERVER.transaction(
            "select from leasehold.index_entries where key = 'lot\\377slow' for update")) {
      put = lots.async().put("slow", new Lot(2));
      TestServer.await(() -> !SERVER.sql("select 1 from pg_locks where not granted").isEmpty());
      board =
          CompletableFuture.supplyAsync(
              () -> {
                other.changes().keepFor(Duration.ofHours(1));
                return other.ranking("price");
              },
              task -> new Thread(task).start());
      String waits = "select 1 from pg_stat_activity where wait_event = 'PgSleep'";
      TestServer.await(() -> board.isDone() || put.isDone() || !SERVER.sql(waits).isEmpty());
      lock.rollback();
    }
    put.join();

    board.join().catchUp().join();
    assertThat(board.join().top(1).get(0).score()).isEqualByComparingTo("2");
  }

  @Test
  void theValueThatFillsAPatchComesOnlyFromTheServerThatGetsIt() throws Exception {
    Definition index = Definition.of("lot", "price");
    Indexes known = new Indexes(1, Map.of("lot", List.of(new Indexes.Known(index, 1))));
    Commit.Write patch =
        new Commit.Write(
            new Key("lot", "k"),
            1,
            new Row(2, 0, new byte[0], new byte[1]),
            List.of(),
            new Margins(1, 1));
    List<BatchedWrite> writes =
        List.of(
            new BatchedWrite(0, TestMember.commitOf(patch), Schema.keyBytes(patch.key()), patch));
    try (Session session = SERVER.session()) {
      assertThat(new IndexColumns(session, Server.of(session), known, writes).unfit.get(0))
          .isTrue();
      assertThatThrownBy(() -> new IndexColumns(session, new Server("promoted", ""), known, writes))
          .hasMessageContaining("The server, or one of its settings, has changed");
    }
  }

  @Test
  void aBatchOfQueriesThatIsSlowAnswersThoseThatAreDone() throws Exception {
    lots.index("price").create();
    String name =
        SERVER.sql("select encode(name, 'escape') from leasehold.index_settings()").get(0);
    List<IndexReads.Ask> batch =
        IntStream.of(1, 2, 1)
            .mapToObj(limit -> new IndexQuery(name, new byte[0], new byte[] {-1}, false, limit))
            .map(query -> new IndexReads.Ask(query, page -> {}))
            .toList();
    try (Session session = SERVER.session();
        Connection lock = SERVER.transaction("lock leasehold.index_entries")) {
      FutureTask<Object> sending =
          new FutureTask<>(
              () -> {
                IndexReads.send(session, batch);
                return batch;
              });
      new Thread(sending).start();
      String isSlow =
          "select 1 from pg_stat_activity where query like 'CALL leasehold.read_indexes%'"
              + " and wait_event = 'relation'";
      TestServer.await(() -> !SERVER.sql(isSlow).isEmpty());
      Thread.sleep(50);
      lock.rollback();
      sending.get();
    }

    assertThat(batch).extracting(Request::isAnswered).containsExactly(true, false, true);
  }

  @Test
  void anotherProcessGoesOnWithABuildThatWasLeft() throws Exception {
    fill(30);
    lots.index("price").create();
    SERVER.sql(
        "set leasehold.entered = yes; delete from leasehold.index_entries where key > 'lot\\377k2';"
            + " update leasehold.index_entries set entry = '\\377lot\\377k2' where key = ''");

    Index<Lot> byPrice = member().index("price");
    TestServer.await(byPrice::isReady);
    assertThat(byPrice.keys(null, 50).items()).hasSize(30);
  }

  @Test
  void aTableOfEntriesThatARestoreLeftOutIsFilledAgain() throws Exception {
    fill(30);
    lots.index("price").create();
    SERVER.sql("drop table leasehold.index_entries");

    Index<Lot> byPrice = member().index("price");
    TestServer.await(byPrice::isReady);
    assertThat(byPrice.keys(null, 50).items()).hasSize(30);
  }

  @Test
  void theEntriesOfADroppedIndexAreDeleted() throws Exception {
    fill(30);
    lots.index("-price").create();
    lots.index("price").create().drop();

    TestServer.await(
        () -> SERVER.sql("select count(*) from leasehold.index_entries").contains("31"));
    assertThat(lots.index("-price").keys(null, 1).items()).containsExactly("k29");
  }

  @Test
  void aRankingFollowsThisStoreToo() {
    fill(30);
    lots.changes().keepFor(Duration.ofHours(1));
    try (Ranking board = member().ranking("price")) {
      lots.put("k3", new Lot(99));
      lots.delete("k29");
      board.catchUp().join();

      assertThat(board.top(2)).extracting(Ranking.Place::key).containsExactly("k3", "k28");
      assertThat(board.size()).isEqualTo(29);
    }
  }

  @Test
  void anAuditFindsAnEntryThatIsMissingAndOneThatIsLeftOver() throws Exception {
    fill(30);
    Index<Lot> byPrice = lots.index("price").create();
    assertThat(new IndexAudit(byPrice).run()).isEmpty();

    SERVER.sql(
        "set leasehold.entered = yes; delete from leasehold.index_entries where key = 'lot\\377k3';"
            + " update leasehold.index_entries set key = 'hidden' where key = 'lot\\377k7'");
    lots.delete("k7");

    assertThat(new IndexAudit(byPrice).run()).containsExactly("k3", "k7");
  }
}
