package dev.leasehold.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PageReadsTest {
  private static final String FEED = Feeds.eventsOf("sales");

  private final ScriptedFeed clock = new ScriptedFeed();
  private final Deque<Consumer<FeedQuery.Page>> out = new ArrayDeque<>();
  private final PageReads reads =
      new PageReads(
          clock,
          (query, reply) -> {
            out.add(reply);
            return () -> out.remove(reply);
          });

  /** What asks again for each read that has no answer. */
  private final Map<Integer, Runnable> unanswered = new LinkedHashMap<>();

  private int asked;

  private void ask(int count, int shard, boolean isBehind) {
    for (int i = 0; i < count; i++) {
      int number = asked++;
      PageRead read =
          new PageRead(
              new FeedQuery(FEED, 0, 1, null, 250), isBehind, page -> unanswered.remove(number));
      unanswered.put(number, () -> reads.ask(read, shard, Runnable::run));
      unanswered.get(number).run();
    }
  }

  private void answer(int bytes) {
    byte[] cursor = {1};
    var entries = List.of(new FeedQuery.Entry(new Key("shop", "k"), 1, new byte[bytes]));
    out.remove().accept(new FeedQuery.Page(clock.setting, 1, entries, cursor, cursor, true, false));
  }

  private void waitAndAskAgain() {
    clock.runSeconds(5);
    unanswered.values().forEach(Runnable::run);
  }

  @Test
  void aboutFourMebibytesAreOutHoweverManyRangesAreBehind() {
    ask(640, 0, true);
    for (int i = 0; i < 20; i++) {
      answer(FeedQuery.PAGE_BYTES);
    }
    assertThat(out).hasSize(4);
    for (int i = 0; i < 4; i++) {
      answer(4_000_000);
    }
    answer(0);
    assertThat(out).hasSize(1);
  }

  /** A known issue: the assertion is that it still shows. */
  @Test
  void pollsThatAllMeetLargeValuesAtOnceCanBringMoreThanALinkHolds() {
    ask(64, 0, false);
    for (int i = 0; i < 20; i++) {
      answer(0);
    }
    assertThat(out.size() * (4L << 20))
        .as("If they fit now, take this off the known issues")
        .isGreaterThan(32L << 20);
  }

  @Test
  void overASlowLinkEachPageIsReadOnceAndOneAtATime() {
    ask(16, 0, true);
    for (int i = 0; i < 16; i++) {
      waitAndAskAgain();
      waitAndAskAgain();
      assertThat(out).hasSize(1);
      answer(1000);
    }
    assertThat(unanswered).isEmpty();
    assertThat(out).isEmpty();
  }

  @Test
  void aBacklogHoldsUpNeitherAnotherShardNorRangesThatKeepUp() {
    ask(100, 0, true);
    out.clear();
    ask(1, 1, true);
    ask(1, 0, false);
    assertThat(out).hasSize(2);
  }

  @Test
  void readsThatNobodyAsksForAgainAreDropped() {
    ask(100, 0, true);
    unanswered.clear();
    clock.runSeconds(11);
    ask(1, 0, true);
    answer(0);
    assertThat(unanswered).isEmpty();
    assertThat(out).isEmpty();
  }

  @Test
  void aReadThatTheStoreHasLostIsMadeAnew() {
    ask(1, 0, true);
    out.clear();
    for (int i = 0; i < 26; i++) {
      waitAndAskAgain();
    }
    answer(0);
    assertThat(unanswered).isEmpty();
  }

  @Test
  void aReadThatGetsNoAnswerLetsOthersPassAndStillCountsIfItDoes() {
    ask(2, 0, true);
    for (int i = 0; i < 7; i++) {
      waitAndAskAgain();
    }
    assertThat(out).hasSize(2);
    answer(0);
    assertThat(unanswered).containsOnlyKeys(1);
  }
}
