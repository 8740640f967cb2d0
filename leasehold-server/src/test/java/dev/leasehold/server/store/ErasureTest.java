package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.server.store.SpanMessages.Finish;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What erasing a key removes, besides what the store's contract can see. */
class ErasureTest {
  private static final RequestId ID =
      RequestId.of(1, Instant.ofEpochMilli(TestShards.START_MILLIS));
  private static final Receipt RECEIPT =
      new Receipt(ID, 5, Receipt.Outcome.APPLIED, bytes("secret result"));

  private final TestShards cluster = new TestShards(2);
  private final Key a = cluster.claimed(0, "a");
  private final Key b = cluster.claimed(1, "b");

  @TempDir Path folder;

  @Test
  void aNewBackupHoldsNoByteOfAnErasedKeyAndStillKnowsItsRequests() throws IOException {
    cluster.commit(cluster.commitOf(row(1, "secret value"), List.of(RECEIPT), a, b));
    cluster.commit(cluster.patchOf(2, "secret patch", a, b));
    assertThat(cluster.commit(erasure(3, a, b)).join()).isTrue();

    assertThat(backUp()).doesNotContain("secret");
    try (TestShards restored = new TestShards(1)) {
      restored.backups("new").restore(folder.resolve("backup"));
      assertThat(restored.findReceipt(b, ID).join().receipt()).isEqualTo(RECEIPT.erased());
      RequestId rounded = new RequestId(ID.name(), 0, 0, ID.issuedAtMillis() + 1);
      assertThat(restored.findReceipt(b, rounded).join().receipt()).isEqualTo(RECEIPT.erased());
      assertThat(restored.value(b)).isEqualTo("blank");
    }
  }

  @Test
  void aNewBackupHoldsNoByteThatWasReplaced() throws IOException {
    cluster.commit(cluster.commitOf(row(1, "(secret value)"), List.of(), a, b));
    cluster.commit(cluster.patchOf(2, "patch", a));
    cluster.commit(cluster.patchOf(2, "secret patch", b));
    cluster.commit(3, b);
    assertThat(backUp()).doesNotContain("secret").contains("(patch)");
  }

  @Test
  void aPreparedErasureSurvivesASnapshot() throws IOException {
    cluster.commit(cluster.commitOf(row(1, "value"), List.of(RECEIPT), b));
    cluster.commit(1, a);
    cluster.stop(Finish.class::isInstance);
    cluster.commit(erasure(2, a, b));
    cluster.shards.get(1).changeLeaderBySnapshot(folder);
    cluster.resume();
    assertThat(cluster.findReceipt(b, ID).join().receipt()).isEqualTo(RECEIPT.erased());
  }

  @Test
  void thePurgeOfAnErasedKeyLeavesNoRecord() {
    Commit.Write write =
        new Commit.Write(a, 1, new Row(1, 0, new byte[0], null), List.of(), Margins.NONE, true);
    cluster.commit(new Commit(8, 1, 0, List.of(write)));
    cluster.pass(TestShards.RETENTION.toMillis() + 10_000);
    assertThat(cluster.shards.get(0).count(Records.KEYS, Kinds.END)).isZero();
  }

  private static Commit erasure(long version, Key... keys) {
    return new Commit(
        8,
        version,
        0,
        Stream.of(keys)
            .map(
                key ->
                    new Commit.Write(key, 1, row(version, "blank"), List.of(), Margins.NONE, true))
            .toList());
  }

  private String backUp() throws IOException {
    cluster.backups("old").write(folder.resolve("backup"));
    return TestShards.textOf(folder.resolve("backup"));
  }

  private static Row row(long version, String value) {
    return new Row(version, ID.issuedAtMillis(), new byte[0], bytes(value));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
