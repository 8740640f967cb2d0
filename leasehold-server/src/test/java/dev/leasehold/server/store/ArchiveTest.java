package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How a shard keeps receipts, besides what the store's contract can see. */
class ArchiveTest {
  private static final long NOW = TestShards.START_MILLIS;
  private static final long RETENTION_MILLIS = TestShards.RETENTION.toMillis();

  private final TestShards cluster = new TestShards(2);
  private final TestShards.Shard shard = cluster.shards.get(0);
  private final Key key = cluster.claimed(0, "a");
  private long version;

  private static Receipt receipt(String name, long millis) {
    return new Receipt(
        new RequestId(name, 0, 0, millis),
        1,
        Receipt.Outcome.APPLIED,
        "secret".getBytes(ISO_8859_1));
  }

  private void write(boolean erases, List<Receipt> receipts) {
    Row row = new Row(++version, cluster.env().clock().wallMillis(), new byte[0], new byte[1]);
    Commit.Write write = new Commit.Write(key, 1, row, receipts, Margins.NONE, erases);
    assertThat(cluster.commit(new Commit(8, version, 0, List.of(write))).join()).isTrue();
  }

  private @Nullable Receipt find(String name, long millis) {
    return cluster.findReceipt(key, new RequestId(name, 0, 0, millis)).join().receipt();
  }

  private static long secretsIn(TestShards.Shard shard) {
    return shard.storages.stream()
        .flatMap(s -> s.scan(ReceiptLayout.START, ReceiptLayout.END).join().stream())
        .filter(record -> new String(record.value(), ISO_8859_1).contains("secret"))
        .count();
  }

  @Test
  void namesAreToldApartWhateverTheirLength() {
    List<String> names = IntStream.range(1, 40).mapToObj("x"::repeat).toList();
    write(false, names.stream().map(name -> receipt(name, NOW + name.length())).toList());

    for (String name : names) {
      assertThat(find(name, NOW).id()).isEqualTo(new RequestId(name, 0, 0, NOW + name.length()));
      assertThat(find(name + "y", NOW)).isNull();
    }
  }

  @Test
  void eachReceiptIsFoundUntilTheHorizonPassesItAndFewPeriodsAreLeft() {
    List<Receipt> all = new ArrayList<>();
    for (long passed = 0; passed < 4 * RETENTION_MILLIS; passed += 5000) {
      all.add(receipt("order-" + passed, NOW + passed));
      write(false, all.subList(all.size() - 1, all.size()));
      cluster.pass(5000);
      for (Receipt receipt : all) {
        Store.Lookup found = cluster.findReceipt(key, receipt.id()).join();
        assertThat(found.receipt() == null)
            .isEqualTo(receipt.id().issuedAtMillis() <= found.horizonMillis());
      }
    }

    assertThat(shard.count(ReceiptLayout.START, ReceiptLayout.END)).isBetween(12, 20);
  }

  @Test
  void wildTimesLeaveFewPeriodsToSearch() {
    write(
        false,
        LongStream.range(0, 5000).mapToObj(i -> receipt("n" + i, NOW + i * 86_400_000)).toList());
    write(false, List.of(receipt("last", Long.MAX_VALUE)));

    assertThat(shard.roles.get(0).state().keepers.get(Archive.class).periods.ends())
        .hasSizeLessThan(35);
    assertThat(find("n4999", NOW)).isNotNull();
    assertThat(find("last", NOW)).isNotNull();
  }

  @Test
  void thePeriodsFollowASnapshotAndAMove(@TempDir Path folder) throws IOException {
    write(false, List.of(receipt("early", NOW), receipt("late", NOW + RETENTION_MILLIS)));
    shard.changeLeaderBySnapshot(folder);
    assertThat(Arrays.asList(find("early", NOW + 1), find("late", NOW))).doesNotContainNull();

    new HistoryCluster(cluster).move(0, 1);
    cluster.pass(2000);

    assertThat(Arrays.asList(find("early", NOW + 1), find("late", NOW))).doesNotContainNull();
    assertThat(secretsIn(shard)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"alone", "under a new leader", "after a move"})
  void anErasureTakesTheDataOutOfEveryEarlierRecord(String how) {
    write(false, IntStream.range(0, 700).mapToObj(i -> receipt("n" + i, NOW + 100L * i)).toList());
    write(true, List.of(receipt("alongside", NOW)));
    if (how.equals("under a new leader")) {
      shard.changeLeader(false);
    } else if (how.equals("after a move")) {
      new HistoryCluster(cluster).move(0, 1);
    }
    cluster.pass(3000);

    assertThat(secretsIn(shard) + secretsIn(cluster.shards.get(1)))
        .isEqualTo(shard.storages.size());
    assertThat(find("n699", NOW)).isEqualTo(receipt("n699", NOW + 69_900).erased());
    assertThat(find("alongside", NOW).result()).isNotNull();
  }

  @Test
  void aReceiptThatCameAfterTheSearchIsNotErasedWithItsNamesake() {
    write(false, List.of(receipt("order", NOW)));
    byte[] record =
        shard.storages.get(0).scan(ReceiptLayout.START, ReceiptLayout.END).join().get(0).key();
    write(true, List.of());
    write(false, List.of(receipt("order", NOW + 1)));

    shard.roles.forEach(role -> role.state().keepers.erase(record));

    assertThat(find("order", NOW + 1).result()).isNotNull();
  }

  /** Little memory makes the records pass through the buffers, the shared family and their own. */
  @Test
  void aProbeSeesEveryRecordThatWasWrittenBeforeIt(@TempDir Path folder) throws IOException {
    try (Storage rocks = new RocksStorage(folder, 256 << 10, 1 << 20)) {
      List<CompletableFuture<BitSet>> probes = new ArrayList<>();
      IntFunction<byte[]> place =
          i -> ReceiptLayout.receiptKey(i / 5000, key, receipt("n" + i, 1).id());
      for (int i = 0; i < 30_000; i++) {
        rocks.put(place.apply(i), new byte[40]);
        if (i % 10 == 0) {
          probes.add(
              rocks.whichMayExist(
                  IntStream.of(i, Math.max(0, i - 50), Math.max(0, i - 2000), i / 2, i + 1)
                      .mapToObj(place)
                      .toList()));
        }
      }
      assertThat(probes).map(probe -> probe.join().toString()).containsOnly("{0, 1, 2, 3}");
    }
  }
}
