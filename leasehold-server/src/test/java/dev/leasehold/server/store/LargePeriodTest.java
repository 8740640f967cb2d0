package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A period that has grown to much of the disk, long before its time is over. */
class LargePeriodTest {
  private static final long KEEP_MILLIS = 320_000;
  private static final HistorySetting KEPT = HistoryCluster.setting(1, 1, KEEP_MILLIS);

  private final List<byte[]> large = new ArrayList<>();
  private final TestShards cluster = new TestShards(1, 0, this::namingLargePeriods);
  private final HistoryCluster history = new HistoryCluster(cluster);
  private final Key key = cluster.claimed(0, "key");

  private Storage namingLargePeriods(Storage storage) {
    return (Storage)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) ->
                method.getName().equals("largePeriods")
                    ? large
                    : method.invoke(storage, arguments));
  }

  private List<Long> periods() {
    return cluster.shards.get(0).summary().history.of(HistoryCluster.TABLE).extent().periods();
  }

  private void writeBeforeAndAfterItIsLarge() {
    history.set(KEPT).join();
    cluster.pass(2000);
    history.write(1, "first", key);
    large.add(HistoryLayout.startOf(HistoryLayout.START, KEPT, periods().get(0)));
    cluster.pass(4000);
    history.write(2, "second", key);
  }

  @Test
  void itIsClosedOnceAndKeptForTheWholeTime() {
    writeBeforeAndAfterItIsLarge();
    cluster.pass(4000);
    history.write(3, "third", key);

    assertThat(periods()).hasSize(2);
    cluster.pass(KEEP_MILLIS - 8000);
    assertThat(history.words(key)).containsExactly("third", "second", "first");
    cluster.pass(10_000);
    assertThat(history.words(key)).containsExactly("third", "second");
  }

  @Test
  void itStaysOpenBesideAReplicaOfTheLastRelease() {
    cluster.shards.get(0).level = Level.V0_12;

    writeBeforeAndAfterItIsLarge();

    assertThat(periods()).hasSize(1);
  }
}
