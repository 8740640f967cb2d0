package dev.leasehold.internal.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Scan;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ChangesTest implements StoreCalls, Clock {
  private final Changes changes = new Changes(this, this, "score");

  /** The places after which pages were asked for. Each answer moves its range on by one. */
  private final List<Integer> asked = new ArrayList<>();

  private boolean isLate;

  @Test
  void aLatePageIsUsedAndNotAskedForAgain() throws Exception {
    changes.settle();
    asked.clear();
    isLate = true;
    for (int i = 0; i < 3; i++) {
      assertThatThrownBy(() -> changes.read(states -> {})).isInstanceOf(NotAppliedException.class);
    }
    assertThat(asked).hasSize(Feeds.PARTS).containsOnly(1);

    asked.clear();
    isLate = false;
    changes.read(states -> {});

    // The late pages are older than this reading, so it needs one more of each range.
    assertThat(asked).hasSize(Feeds.PARTS).containsOnly(2);
  }

  @Override
  public Answer<FeedQuery.Page> readFeed(FeedQuery query, boolean isBehind) {
    int place = query.after() == null ? 0 : query.after()[0];
    asked.add(place);
    HistorySetting on = new HistorySetting(query.feed(), 1, 1, 1000, 1);
    byte[] next = {(byte) (place + 1)};
    return untilNanos -> {
      if (isLate) {
        throw new NotAppliedException("No answer yet");
      }
      return new FeedQuery.Page(on, query.to(), List.of(), next, next, false, false);
    };
  }

  @Override
  public Answer<Scan.Page> scan(Scan scan) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Answer<HistorySetting> confirm(HistorySetting setting) {
    throw new UnsupportedOperationException();
  }

  @Override
  public boolean isOpen() {
    return true;
  }

  @Override
  public long nanos() {
    return 0;
  }

  @Override
  public long wallMillis() {
    return 0;
  }
}
