package dev.leasehold.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FeedScanTest {
  @Test
  void noEntryIsShownWhileItsOwnerMayShowTheValueBefore() {
    ScriptedFeed feed = new ScriptedFeed();
    Map<Long, Long> readMillis = new HashMap<>();
    Function<FeedQuery, FeedQuery.Page> store =
        query -> {
          FeedQuery.Page page = feed.page(query);
          page.entries().forEach(entry -> readMillis.put(entry.version(), feed.wallMillis()));
          return page;
        };
    FeedScan scan = new FeedScan(Feeds.eventsOf("sales"), store, feed, nanos -> feed.runSeconds(1));
    for (int count : new int[] {200_000, 1}) {
      feed.publish(count);
      scan.read(
          entries -> {
            long latestMillis = feed.wallMillis() - Timing.SHOW_OLD_VALUE_MILLIS;
            assertThat(
                    entries.stream()
                        .filter(e -> readMillis.get(e.version()) > latestMillis)
                        .count())
                .isZero();
            feed.handled.addAll(entries);
          });
    }
    assertThat(feed.handled).hasSameSizeAs(feed.entries);
  }

  @Test
  void everyPartsFirstPageIsReadBeforeTheActionRuns() {
    ScriptedFeed feed = new ScriptedFeed();
    feed.shardWidth = (1L << 32) / 37;
    feed.publish(200);
    new FeedScan(Feeds.eventsOf("sales"), feed::page, feed, nanos -> feed.runSeconds(1))
        .read(
            entries -> {
              feed.dropped = 200;
              feed.handled.addAll(entries);
            });
    assertThat(feed.handled).containsExactlyInAnyOrderElementsOf(feed.entries);
  }

  @Test
  void itemsThatLeaveAPartBeforeItsTurnAreReported() {
    ScriptedFeed feed = new ScriptedFeed();
    feed.publish(400_000);
    FeedScan scan =
        new FeedScan(Feeds.eventsOf("sales"), feed::page, feed, nanos -> feed.runSeconds(1));
    Consumer<List<FeedQuery.Entry>> outlastsAll = entries -> feed.dropped = 400_000;
    assertThatIllegalStateException()
        .isThrownBy(() -> scan.read(outlastsAll))
        .withMessageContaining("may have left the store");
  }
}
