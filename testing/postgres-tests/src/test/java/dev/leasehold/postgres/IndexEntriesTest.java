package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import dev.leasehold.internal.api.IndexAudit;
import dev.leasehold.testkit.EmbeddedCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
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
