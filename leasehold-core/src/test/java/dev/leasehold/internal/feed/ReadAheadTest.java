package dev.leasehold.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.feed.ScriptedFeed.Member;
import dev.leasehold.store.Feeds;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadAheadTest {
  private static final String NOW_HOLDS =
      "This now holds, so take it off the known issues: no later call has erased items";

  private final ScriptedFeed feed = new ScriptedFeed();
  private final Member member = feed.start(1);

  /** Has the handler begin its first call, and stay in it. */
  private void block(int entries, int seconds) {
    member.hangs = true;
    feed.publish(entries);
    feed.runSeconds(seconds);
  }

  private void eraseAllAndGoOn() {
    feed.erased.addAll(feed.entries);
    member.hangs = false;
    member.finish.run();
    feed.runSeconds(2);
  }

  @Test
  void pagesThatHaveWaitedAreReadAgain() {
    block(5000, 2);
    eraseAllAndGoOn();
    assertThat(member.calls).isEqualTo(1);
    assertThat(member.worker.lagMillis()).isLessThan(500);
  }

  @Test
  void soIsTheRestOfABatch() {
    feed.itemsPerEntry = 1234;
    block(1, 2);
    eraseAllAndGoOn();
    assertThat(member.calls).isEqualTo(1);
  }

  @Test
  void aSlowHandlerGetsEachItemOnceAndLittleIsReadInVain() {
    feed.itemsPerEntry = 3;
    block(20_000, 2);
    int readAtFirst = member.read;
    while (member.count < 60_000) {
      int countBefore = member.count;
      member.finish.run();
      feed.runSeconds(2);
      assertThat(member.count).isGreaterThan(countBefore);
    }
    assertThat(member.count).isEqualTo(60_000);
    assertThat(feed.handled.stream().distinct()).hasSize(20_000);
    assertThat(member.calls).isLessThan(150);
    assertThat(member.read - readAtFirst).isLessThan(member.calls * (Feeds.PARTS + 2) * 250);
  }

  private void finishSlowCalls(int calls) {
    for (int i = 0; i < calls; i++) {
      member.finish.run();
      feed.runSeconds(2);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7})
  void aSlowHandlerServesThePartsInTurn(int itemsPerEntry) {
    feed.itemsPerEntry = itemsPerEntry;
    block(100_000, 2);
    finishSlowCalls(2 * Feeds.PARTS * itemsPerEntry);
    IntSummaryStatistics shares = Arrays.stream(itemsByPart()).summaryStatistics();
    assertThat(shares.getMin()).isPositive();
    assertThat(shares.getMax() - shares.getMin()).isLessThanOrEqualTo(500 * itemsPerEntry);
  }

  @Test
  void onlyThePagesOfASlowHandlersNextCallAreReadAgain() {
    block(100_000, 2);
    int readAtFirst = member.read;
    finishSlowCalls(32);
    assertThat(member.count).isEqualTo(32 * 500);
    assertThat(member.read - readAtFirst).isLessThanOrEqualTo(2 * member.count);
  }

  @Test
  void rangesThatGetNoAnswerAreNotWaitedForOneByOne() {
    block(20_000, 2);
    member.latePages = new ArrayDeque<>();
    member.finish.run();
    Runnable earlier = member.finish;
    feed.runSeconds(5);
    Runnable ofLastRange = new ArrayDeque<>(member.latePages).removeLast();
    assertThat(member.latePages).hasSizeGreaterThanOrEqualTo(Feeds.PARTS);
    feed.runSeconds(5);

    ofLastRange.run();
    feed.runSeconds(1);
    assertThat(member.finish).isNotSameAs(earlier);
  }

  /** Runs calls that take 2 s, and returns the longest wait for the next, in whole seconds. */
  private int longestWaitIn(int calls) {
    int longest = 0;
    for (int i = 0; i < calls; i++) {
      Runnable earlier = member.finish;
      earlier.run();
      int seconds = 0;
      for (; member.finish.equals(earlier); seconds++) {
        assertThat(seconds).isLessThan(60);
        feed.runSeconds(1);
      }
      longest = Math.max(longest, seconds);
      feed.runSeconds(2);
    }
    return longest;
  }

  private int[] itemsByPart() {
    int[] items = new int[Feeds.PARTS];
    feed.handled.forEach(entry -> items[Feeds.partOf(entry.key().position())]++);
    return items;
  }

  @Test
  void aRangeWhoseAnswersComeLateKeepsItsTurn() {
    block(20_000, 2);
    member.latePages = new ArrayDeque<>();
    member.finish.run();
    Runnable earlier = member.finish;
    Runnable ofFirstRange = member.latePages.remove();
    List<Runnable> others = new ArrayList<>(member.latePages);
    member.latePages = null;
    others.forEach(Runnable::run);
    feed.runSeconds(3);
    assertThat(member.finish).isSameAs(earlier);

    ofFirstRange.run();
    feed.runSeconds(1);
    assertThat(member.finish).isNotSameAs(earlier);
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 700, 1500, 3000, 4500})
  void aRangeWhoseAnswersAlwaysComeLateGetsItsShare(int millis) {
    block(100_000, 2);
    member.delayMillis = part -> part == 5 ? millis : 0;
    longestWaitIn(5 * Feeds.PARTS / 2);
    assertThat(itemsByPart()[5]).isGreaterThanOrEqualTo(4 * 250);
  }

  /** Has the pages of half of the parts come one after another. */
  private void narrowOneShardsLink(int millisPerPage) {
    long[] linkFreeMillis = {0};
    member.delayMillis =
        part -> {
          if (part >= Feeds.PARTS / 2) {
            return 0;
          }
          linkFreeMillis[0] = Math.max(linkFreeMillis[0], feed.wallMillis()) + millisPerPage;
          return (int) (linkFreeMillis[0] - feed.wallMillis());
        };
  }

  @ParameterizedTest
  @ValueSource(ints = {700, 1000, 1200, 1500})
  void aShardOnANarrowLinkIsNotTakenForSilent(int millisPerPage) {
    block(100_000, 2);
    narrowOneShardsLink(millisPerPage);
    assertThat(longestWaitIn(3 * Feeds.PARTS)).isLessThanOrEqualTo(2);
    assertThat(itemsByPart()).doesNotContain(0);
  }

  /** An open bug, which is expected to fail. */
  @ParameterizedTest
  @ValueSource(ints = {1700, 2000})
  void aShardOnAStillNarrowerLink(int millisPerPage) {
    block(100_000, 2);
    narrowOneShardsLink(millisPerPage);
    assertThat(longestWaitIn(3 * Feeds.PARTS))
        .as("This now holds, so take it off the known issues: the handler waits for a page or two")
        .isGreaterThan(5);
  }

  /** An open bug, which is expected to fail. */
  @Test
  void aSilentShardBesideAHealthyOne() {
    block(100_000, 2);
    member.delayMillis = part -> part < Feeds.PARTS / 2 ? 30_000 : 0;
    assertThat(longestWaitIn(Feeds.PARTS / 2))
        .isLessThanOrEqualTo(11)
        .as("This now holds, so take it off the known issues: the others wait only briefly")
        .isGreaterThan(2);
  }

  @Test
  void aPageOfManyCallsLetsTheOtherPartsTakeTheirTurns() {
    feed.itemsPerEntry = 100_000;
    block(200, 2);
    finishSlowCalls(Feeds.PARTS + 1);
    assertThat(itemsByPart()).doesNotContain(0);
  }

  @Test
  void rangesThatGetNoAnswerHoldUpAnotherOnlyForAWhile() {
    block(20_000, 2);
    member.latePages = new ArrayDeque<>();
    member.finish.run();
    Runnable earlier = member.finish;
    Runnable ofLastRange = new ArrayDeque<>(member.latePages).removeLast();
    feed.runSeconds(5);

    ofLastRange.run();
    feed.runSeconds(1);
    assertThat(member.finish).isNotSameAs(earlier);
  }

  /** An open bug, which is expected to fail. */
  @Test
  void aPageOfManyCallsAfterAGap() {
    feed.itemsPerEntry = 100_000;
    feed.runSeconds(1);
    feed.publish(200);
    feed.dropped = 200;
    block(200, 2);
    finishSlowCalls(2 * Feeds.PARTS);
    assertThat(member.count).isGreaterThanOrEqualTo(Feeds.PARTS * 500);
    assertThat(itemsByPart())
        .as("This now holds, so take it off the known issues: every part has had a turn")
        .contains(0);
  }

  /** An open bug, which is expected to fail. */
  @Test
  void anErasureJustAfterAPageWasRead() {
    block(5000, 1);
    eraseAllAndGoOn();
    assertThat(member.calls).as(NOW_HOLDS).isGreaterThan(1);
  }

  /** An open bug, which is expected to fail. The store cannot tell why these entries have gone. */
  @Test
  void anErasureOfItemsThatHaveAlsoLeftForTheirAge() {
    block(5000, 2);
    feed.dropped = 5000;
    eraseAllAndGoOn();
    assertThat(feed.handled).as(NOW_HOLDS).hasSize(5000);
  }
}
