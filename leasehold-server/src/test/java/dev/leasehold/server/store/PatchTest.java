package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PatchTest {
  private final TestShards cluster = new TestShards(2);
  private final Key a = cluster.claimed(0, "a");
  private final Key b = cluster.claimed(1, "b");

  @Test
  void eachPatchFillsInTheLastWholeValue() {
    cluster.commit(1, a);
    cluster.commit(cluster.patchOf(2, "long", a));
    assertThat(cluster.value(a)).isEqualTo("vlong1");
    cluster.commit(cluster.patchOf(3, "", a));
    assertThat(cluster.value(a)).isEqualTo("v1");
    cluster.commit(4, a);
    assertThat(cluster.value(a)).isEqualTo("v4");
    cluster.commit(cluster.patchOf(5, "-", a));
    assertThat(cluster.claim(a, 2).join().row().value()).asString(UTF_8).isEqualTo("v-4");
  }

  @Test
  void aResentPatchHasLandedAndAnotherOfItsVersionHasNot() {
    cluster.commit(1, a);
    Commit patch = cluster.patchOf(2, "-", a);
    cluster.commit(patch);
    assertThat(cluster.commit(patch).join()).isTrue();
    assertThat(cluster.commit(cluster.patchOf(2, "+", a)).join()).isFalse();
  }

  @Test
  void aSnapshotKeepsPatchesThatAreWrittenOrPrepared(@TempDir Path one, @TempDir Path other)
      throws IOException {
    cluster.commit(1, a, b);
    cluster.stop(Finish.class::isInstance);
    assertThat(cluster.commit(cluster.patchOf(2, "-", a, b)).reply).isTrue();
    cluster.shards.get(0).changeLeaderBySnapshot(one);
    cluster.shards.get(1).changeLeaderBySnapshot(other);
    cluster.resume();
    assertThat(List.of(cluster.value(a), cluster.value(b))).containsOnly("v-1");
    assertThat(cluster.commit(3, a, b).join()).isTrue();
  }

  @Test
  void aHeadThatIsLoadedHasItsPatchsVersion() {
    cluster.commit(1, a);
    cluster.commit(cluster.patchOf(2, "-", a));
    Storage storage = cluster.shards.get(0).storages.get(1);
    assertThat(new ShardState(storage, cluster.env(), Audit.NONE, 4096).rows.head(a).version())
        .isEqualTo(2);
  }

  @Test
  void aDeletionTakesThePatchToo() {
    cluster.commit(1, a);
    cluster.commit(cluster.patchOf(2, "-", a));
    cluster.commit(cluster.commitOf(new Row(3, 0, new byte[0], null), List.of(), a));
    assertThat(cluster.shards.get(0).count(Records.KEYS, Records.RECEIPTS)).isEqualTo(2);
    cluster.pass(2 * TestShards.RETENTION.toMillis());
    assertThat(cluster.shards.get(0).count(Records.KEYS, Records.RECEIPTS)).isZero();
  }
}
