package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Three replicas start on an earlier release's snapshots, of which some lack a write. */
class ReplicaComparisonTest {
  private static final List<Address> ADDRESSES =
      Stream.of(0, 1, 2).map(i -> new Address("shard" + i, 1)).toList();

  @TempDir Path folder;

  private final List<Replica> replicas = new ArrayList<>();
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nanos;
  private long index;

  private final class Replica implements Env, Clock, ReplicatedLog<ShardRole.Batch> {
    final Address self = ADDRESSES.get(replicas.size());
    final Storage storage = new MemoryStorage();
    final ShardRole role =
        new ShardRole(this, this, List.of(ADDRESSES), 0, TestShards.RETENTION, storage, Audit.NONE);
    boolean hasStopped;
    boolean isCutOff;

    void load(boolean isDamaged) throws IOException {
      Storage old = new MemoryStorage();
      ShardState state = new ShardState(old, this, Audit.NONE, 4096);
      for (int i = 0; i < Storage.PAGE_RECORDS; i++) {
        Key key = new Key("table", "key" + i);
        state.apply(1, new ClaimKey(key, 1));
        Row row = new Row(1, 0, new byte[0], new byte[] {(byte) (isDamaged && i == 999 ? 1 : 2)});
        state.apply(
            1,
            new CommitWrites(
                new Commit(1, i, 0, List.of(new Commit.Write(key, 1, row, List.of())))));
      }
      state.summary.isCompared = false;
      state.saveSummary();
      Path snapshot = Files.createDirectory(folder.resolve(self.host()));
      old.snapshot().writeTo(snapshot);
      role.restore(snapshot);
    }

    boolean isCompared() {
      role.snapshot();
      return Summary.of(storage.get(Records.SUMMARY)).isCompared;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(
          () -> {
            try {
              if (!hasStopped) {
                task.run();
              }
            } catch (UncheckedIOException e) {
              assertThat(e).hasMessageContaining("differ");
              hasStopped = true;
            }
          });
    }

    @Override
    public void send(Address to, Message message) {
      Replica other = replicas.get(ADDRESSES.indexOf(to));
      if (!isCutOff) {
        other.execute(() -> other.role.receive(self, message));
      }
    }

    @Override
    public void append(byte[] entry, ShardRole.Batch attachment) {
      long at = ++index;
      replicas.forEach(
          each -> each.execute(() -> each.role.apply(at, entry, equals(each) ? attachment : null)));
    }

    @Override
    public void confirm(Runnable then) {
      execute(then);
    }

    @Override
    public Address leader() {
      return ADDRESSES.get(0);
    }

    @Override
    public List<Address> replicas() {
      return ADDRESSES;
    }

    @Override
    public Address self() {
      return self;
    }

    @Override
    public Clock clock() {
      return this;
    }

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return TestShards.START_MILLIS + nanos / Timing.MILLISECOND_NANOS;
    }

    @Override
    public RandomGenerator random() {
      return new SplittableRandom(1);
    }
  }

  private void start(Integer... damaged) throws IOException {
    for (int i = 0; i < ADDRESSES.size(); i++) {
      replicas.add(new Replica());
      replicas.get(i).load(List.of(damaged).contains(i));
    }
    replicas.get(0).role.startedLeading();
  }

  /** Returns which replicas have stopped. */
  private List<Integer> pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      nanos += Timing.SECOND_NANOS;
      replicas.forEach(each -> each.execute(each.role::endTurn));
      while (!tasks.isEmpty()) {
        tasks.remove().run();
      }
    }
    return Stream.of(0, 1, 2).filter(i -> replicas.get(i).hasStopped).toList();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void theOneThatDiffersStops(int damaged) throws IOException {
    start(damaged);

    assertThat(pass(5)).containsExactly(damaged);
    assertThat(replicas).noneMatch(Replica::isCompared);
  }

  @Test
  void itGoesOnUntilAllHaveAgreed() throws IOException {
    start();
    replicas.get(2).isCutOff = true;
    assertThat(pass(5)).isEmpty();
    assertThat(replicas).noneMatch(Replica::isCompared);

    replicas.get(2).isCutOff = false;

    assertThat(pass(600)).isEmpty();
    assertThat(replicas).allMatch(Replica::isCompared);
  }

  /** An open bug of the known issues, which is expected to show. */
  @Test
  void damageThatMostReplicasHaveCopied() throws IOException {
    start(0, 1);

    assertThat(pass(5))
        .as("This now holds, so take it off the known issues: no sound replica is outvoted")
        .containsExactly(2);
  }
}
