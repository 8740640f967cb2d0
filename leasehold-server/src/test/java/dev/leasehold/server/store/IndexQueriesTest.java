package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.Page;
import dev.leasehold.store.Row;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Queries at a leader whose disk stops answering. */
class IndexQueriesTest {
  private static final Definition INDEX = Definition.of("table", "price");
  private static final Definition OTHER = Definition.of("other", "price");
  private static final int KEYS = 100;

  private final List<Runnable> hungFetches = new ArrayList<>();
  private boolean isHung;
  private boolean isCached;
  private final TestShards cluster = new TestShards(1, 0, unused -> disk());

  /** It has so little memory for indexes that most entries are in blocks. */
  private Storage disk() {
    Storage storage = new MemoryStorage(4096, 1 << 20);
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("atHand")) {
                return isCached ? storage.get((byte[]) arguments[0]) : null;
              } else if (method.getName().equals("prefetch") && isHung) {
                hungFetches.add((Runnable) arguments[2]);
                return null;
              }
              return method.invoke(storage, arguments);
            });
  }

  @BeforeEach
  void fill() {
    for (Definition index : List.of(INDEX, OTHER)) {
      HistorySetting on = Definition.toggled(HistorySetting.none(index.name()));
      cluster.<HistorySetting>start(reply -> cluster.store.setHistory(on, reply)).join();
    }
    for (int i = 0; i < KEYS; i++) {
      Row row = new Row(1, 0, new byte[0], ("{\"price\":" + i + "}").getBytes(UTF_8));
      cluster.commit(cluster.commitOf(row, List.of(), cluster.claimed(0, "k" + i + "-"))).join();
    }
    isHung = true;
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void aQueryWhoseBlocksAreCachedPassesOneThatWaitsForTheDisk() {
    var slow = cheapest();
    isCached = true;
    var quick = cheapest();

    assertThat(slow.reply).isNull();
    assertThat(quick.reply).isNotNull().matches(IndexQueriesTest::isRight);
    endHang();
    assertThat(slow.join()).matches(IndexQueriesTest::isRight);
  }

  @Test
  void onlySoManyQueriesReadTheDiskAtOnceAndTheOthersFollow() {
    var queries = Stream.generate(this::cheapest).limit(500).toList();

    assertThat(hungFetches).hasSizeBetween(2, 150);
    endHang();
    assertThat(queries).allMatch(query -> isRight(query.join()));
  }

  @Test
  void aFloodOfQueriesHoldsUpNoWriteAndAnotherTablesQueryPassesIt() {
    var flood = Stream.generate(this::cheapest).limit(500).toList();
    assertThat(cluster.commit(1, cluster.claimed(0, "new")).join()).isTrue();

    var other = firstOf(OTHER);
    hungFetches.remove(0).run();
    cluster.settle();

    assertThat(other.reply).isNotNull();
    assertThat(flood).filteredOn(query -> query.reply != null).hasSize(1);
  }

  private TestShards.Pending<Page> cheapest() {
    return firstOf(INDEX);
  }

  private TestShards.Pending<Page> firstOf(Definition index) {
    IndexQuery query = new IndexQuery(index.name(), new byte[0], new byte[] {-1}, false, 1);
    return cluster.start(reply -> cluster.store.readIndex(query, reply));
  }

  private static boolean isRight(Page page) {
    return INDEX.nameIn(page.entries().get(0).bytes()).equals("k0-0");
  }

  private void endHang() {
    isHung = false;
    hungFetches.forEach(Runnable::run);
    cluster.settle();
  }
}
