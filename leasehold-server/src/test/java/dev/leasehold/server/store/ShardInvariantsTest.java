package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A shard whose state contradicts itself throws, which stops its replica, instead of answering. */
class ShardInvariantsTest {
  private static final Key KEY = new Key("bank", "north");

  private final TestShards cluster = new TestShards(1);
  private final MemoryStorage storage = new MemoryStorage();
  private final ShardState state = new ShardState(storage, cluster.env(), Audit.NONE, 4096);

  @BeforeEach
  void writeOnce() {
    state.apply(1, new ClaimKey(KEY, 1));
    state.apply(2, new CommitWrites(commit(1)));
  }

  @Test
  void aRowThatMissedItsLastWriteIsNeitherReadNorClaimed() {
    byte[] rowKey = Records.rowKey(Records.claimKey(KEY));
    byte[] older = storage.get(rowKey);
    state.apply(3, new CommitWrites(commit(2)));
    storage.put(rowKey, older);

    assertThatThrownBy(() -> state.rows.read(KEY)).hasMessageContaining("a key's last commit");
    assertThatThrownBy(() -> state.rows.claimed(new ClaimKey(KEY, 1), 0))
        .hasMessageContaining("a key's last commit");
  }

  @Test
  void aSnapshotInWhichTwoAttemptsLockOneKeyIsNotTakenUp() {
    state.summary.prepared.put(new Attempt(0, 1, 1), commit(2));
    state.summary.prepared.put(new Attempt(0, 1, 2), commit(2));
    state.saveSummary();

    assertThatThrownBy(() -> new ShardState(storage, cluster.env(), Audit.NONE, 4096))
        .hasMessageContaining("one attempt locks a key");
  }

  private static Commit commit(long version) {
    Row row = new Row(version, 0, new byte[0], new byte[] {1});
    return new Commit(1, version, 50, List.of(new Commit.Write(KEY, 1, row, List.of())));
  }
}
