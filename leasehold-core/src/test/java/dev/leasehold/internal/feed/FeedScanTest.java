package dev.leasehold.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class FeedScanTest {
  @Test
  void everyPartsFirstPageIsReadBeforeTheActionRuns() {
    ScriptedFeed feed = new ScriptedFeed();
    feed.shardWidth = (1L << 32) / 37;
    feed.publish(200);
    new FeedScan(Feeds.eventsOf("sales"), feed::page, feed::wallMillis)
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
    FeedScan scan = new FeedScan(Feeds.eventsOf("sales"), feed::page, feed::wallMillis);
    Consumer<List<FeedQuery.Entry>> outlastsAll = entries -> feed.dropped = 400_000;
    assertThatIllegalStateException()
        .isThrownBy(() -> scan.read(outlastsAll))
        .withMessageContaining("may have left the store");
  }
}
