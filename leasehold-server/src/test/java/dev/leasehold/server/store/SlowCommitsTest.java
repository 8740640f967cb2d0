package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.reshape.Move;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Moves and backups on shards whose logs take long for each round, amid transfers. */
class SlowCommitsTest extends ThreeShards {
  private long version;
  private TestShards.Pending<Boolean> transfer;

  /** Lets each log commit what it has, and keeps a transfer to {@code a} under way. */
  private void round(long millis) {
    if (transfer == null || transfer.reply != null) {
      version += transfer != null && transfer.reply ? 1 : 0;
      transfer = cluster.commit(version + 1, c, a);
    }
    cluster.pass(millis);
    List<Integer> waiting =
        cluster.shards.stream().map(shard -> shard.uncommittedSizes().size()).toList();
    for (int i = 0; i < waiting.size(); i++) {
      for (int left = waiting.get(i); left > 0; left--) {
        cluster.shards.get(i).commitOne();
      }
    }
    cluster.settle();
  }

  @AfterEach
  void endSlowness() {
    cluster.shards.forEach(TestShards.Shard::resume);
  }

  @Test
  void aSealThatTransfersOutlastGetsMoreTime() {
    Holdings source = home.roles.get(0).state().holdings;
    for (int seals = 0; seals < 5 && source.has(a); seals++) {
      // A transfer has locked the key, and ends 300 ms after the seal.
      cluster.stop(
          body -> body instanceof SpanMessages.Finish || body instanceof SpanMessages.Resolve);
      assertThat(cluster.commit(seals + 1, c, a).join()).isTrue();
      if (seals == 0) {
        cluster.order(Move.of(cluster.map(), 0, 1, cluster.map().share(0)));
      }
      while (!source.isSealed()) {
        cluster.pass(10);
      }
      cluster.pass(300);
      cluster.resume();
    }

    assertThat(source.has(a)).isFalse();
  }

  @Test
  void aBackupsHoldNeedsFewRoundsAndIsLongerIfOneHasRunOut(@TempDir Path folder)
      throws IOException {
    cluster.shards.forEach(TestShards.Shard::pause);
    Backups.Shards slowly =
        requests -> {
          Map<Integer, TestShards.Pending<Message>> calls = new HashMap<>();
          requests.forEach((shard, request) -> calls.put(shard, cluster.call(shard, request)));
          while (calls.values().stream().anyMatch(call -> call.reply == null)) {
            round(400);
          }
          Map<Integer, Message> answers = new HashMap<>();
          calls.forEach((shard, call) -> answers.put(shard, call.reply));
          return answers;
        };
    round(400);

    long rows =
        new Backups("old", cluster.map(), slowly, cluster.env().clock(), cluster.env().random())
            .write(folder.resolve("backup"));

    assertThat(rows).isEqualTo(2);
  }
}
