package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each replica's memory holds the heads of a few dozen keys. */
class ColdKeysTest {
  private final List<Disk> disks = new ArrayList<>();
  private final TestShards cluster = new TestShards(1, 0, this::onDisk);
  private final TestShards.Shard shard = cluster.shards.get(0);
  private final List<Key> keys =
      IntStream.range(0, 300).mapToObj(i -> new Key("table", "k" + i)).toList();

  private static final class Disk {
    int reads;
    long nanosPerRead;
    List<Runnable> hung;
  }

  private Storage onDisk(Storage storage) {
    Disk disk = new Disk();
    disks.add(disk);
    // The two forget at different moments.
    long headBytes = disks.size() == 1 ? 5000 : 2500;
    return (Storage)
        Proxy.newProxyInstance(
            Storage.class.getClassLoader(),
            new Class<?>[] {Storage.class},
            (proxy, method, arguments) -> {
              if (method.getName().equals("headBytes")) {
                return headBytes;
              } else if (method.getName().equals("prefetch") && disk.hung != null) {
                disk.hung.add((Runnable) arguments[2]);
                return null;
              } else if (method.getName().equals("get") && Records.isClaim((byte[]) arguments[0])) {
                disk.reads++;
                if (disk.nanosPerRead > 0) {
                  cluster.spend(disk.nanosPerRead);
                }
              }
              return method.invoke(storage, arguments);
            });
  }

  private void writeAll() {
    for (Key key : keys) {
      cluster.claim(key, 1).join();
      assertThat(cluster.commit(1, key).join()).isTrue();
    }
  }

  @Test
  void onlyTheLeaderReadsAColdKeysHead() {
    writeAll();
    keys.forEach(key -> assertThat(cluster.commit(2, key).join()).isTrue());
    keys.forEach(key -> assertThat(cluster.claim(key, 2).join().row().version()).isEqualTo(2));
    assertThat(disks.get(0).reads).isGreaterThan(2 * keys.size());
    assertThat(disks.get(1).reads).isZero();

    shard.changeLeader(false);
    assertThat(keys).allMatch(key -> cluster.value(key).equals("v2"));
    assertThat(keys).noneMatch(key -> cluster.commit(3, key).join());
  }

  @Test
  void aReplicaThatHasLoadedASnapshotReadsNoHeadForTheEntriesAfterIt(@TempDir Path folder)
      throws IOException {
    writeAll();
    shard.roles.get(0).snapshot().writeTo(folder);
    shard.roles.get(1).restore(folder);
    cluster.commit(2, keys.get(0)).join();
    disks.get(1).reads = 0;

    keys.subList(1, 300).forEach(key -> assertThat(cluster.commit(2, key).join()).isTrue());
    assertThat(disks.get(1).reads).isZero();
  }

  @Test
  void aWarmKeysCommitPassesThoseThatWaitForTheDisk() {
    writeAll();
    Disk leaders = disks.get(0);
    leaders.nanosPerRead = 1_000_000;
    leaders.hung = new ArrayList<>();
    leaders.reads = 0;
    var cold = keys.subList(0, 20).stream().map(key -> cluster.commit(2, key)).toList();

    assertThat(cluster.commit(2, keys.get(299)).reply).isTrue();
    assertThat(leaders.reads).isEqualTo(1);
    assertThat(leaders.hung).hasSize(19);

    List<Runnable> fetched = leaders.hung;
    leaders.hung = null;
    fetched.forEach(Runnable::run);
    assertThat(cold).allMatch(commit -> commit.join());
  }

  /** While the log stands still, the heads that its entries carry grow old. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void theReplicasAgreeHoweverOldTheLoggedHeadsAre(int seed) {
    Random random = new Random(seed);
    writeAll();
    long[] epochs = keys.stream().mapToLong(key -> 1).toArray();
    for (int round = 0; round < 40; round++) {
      long[] versions = keys.stream().mapToLong(this::storedVersion).toArray();
      shard.pause();
      for (int left = random.nextInt(400); left > 0; left--) {
        int at = random.nextInt(keys.size());
        boolean stale = random.nextInt(4) == 0;
        if (random.nextInt(4) == 0) {
          cluster.claim(keys.get(at), stale ? 1 : ++epochs[at]);
        } else {
          byte[] value = random.nextInt(5) == 0 ? null : new byte[] {(byte) left};
          Row row = new Row(stale ? versions[at] : ++versions[at], 0, new byte[0], value);
          Commit.Write write = new Commit.Write(keys.get(at), epochs[at], row, List.of());
          cluster.commit(new Commit(7, 1000L * (round + 1) + left, 0, List.of(write)));
        }
      }
      if (random.nextInt(4) == 0) {
        shard.changeLeader(random.nextBoolean());
      }
      shard.resume();
      cluster.pass(100);
      assertThat(records(1)).as("round %d", round).isEqualTo(records(0));
    }
    assertThat(keys.stream().mapToLong(this::storedVersion).sum()).isGreaterThan(3000);
  }

  private long storedVersion(Key key) {
    byte[] rowKey = Records.rowKey(Records.claimKey(key));
    return Records.RowRecord.versionOf(shard.storages.get(0).get(rowKey));
  }

  private List<String> records(int replica) {
    return shard.storages.get(replica).scan(Records.KEYS, Records.RECEIPTS).join().stream()
        .map(e -> HexFormat.of().formatHex(e.key()) + "=" + HexFormat.of().formatHex(e.value()))
        .toList();
  }
}
