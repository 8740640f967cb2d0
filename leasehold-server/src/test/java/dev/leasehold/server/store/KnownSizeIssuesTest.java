package dev.leasehold.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.shard.HistoryMessages.ListHistory;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Open bugs of the known issues. Each says what should hold, and is expected to fail. */
class KnownSizeIssuesTest {
  @Test
  void theListOfSettingsThatKeepForAsksForFitsIntoAMessage() {
    try (TestShards cluster = new TestShards(1)) {
      ShardHistory history =
          cluster.shards.get(0).roles.get(0).state().keepers.get(ShardHistory.class);
      // Each stands for some hundreds of topics.
      for (int i = 0; i < 1200; i++) {
        history.keep(new HistorySetting(Feeds.eventsOf(i + "x".repeat(60_000)), 1, 1, 60_000, 0));
      }

      Message answer = cluster.call(0, new ListHistory(cluster.map())).join();

      assertThat(Wire.toBytes(out -> Messages.put(out, answer)).length)
          .as("This now holds, so take it off the known issues")
          .isGreaterThan(Message.MAX_BYTES);
    }
  }

  @Test
  void aTopicIsForgottenLongAfterItsLastEventHasBeenDropped() {
    HistoryTables tables = new HistoryTables();
    TableHistory topic = tables.open(Feeds.eventsOf("match-1"));
    topic.file(TestShards.START_MILLIS, 0, 1);
    long dayMillis = Duration.ofDays(1).toMillis();
    try (TestShards cluster = new TestShards(1)) {
      ShardState state = cluster.shards.get(0).roles.get(0).state();
      state.summary.history.merge(tables);

      for (long days = 1; days <= 100; days++) {
        state.apply(
            days,
            new HistorySteps.Age(dayMillis, TestShards.START_MILLIS + days * dayMillis, true));
      }

      assertThat(state.summary.history.of(topic.setting().table()).drops()).isOne();
      assertThat(state.summary.history.all())
          .as("This now holds, so take it off the known issues")
          .isNotEmpty();
    }
  }
}
