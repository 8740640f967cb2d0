package dev.leasehold.internal.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.feed.ScriptedFeed.Member;
import dev.leasehold.internal.history.FeedBody;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkerTest {
  private final ScriptedFeed feed = new ScriptedFeed();
  private final Member first = feed.start(1);

  private void assertEachCameOnceAndInOrder() {
    assertThat(feed.handled.stream().collect(Collectors.groupingBy(FeedQuery.Entry::key)))
        .isEqualTo(feed.entries.stream().collect(Collectors.groupingBy(FeedQuery.Entry::key)));
  }

  @Test
  void workersThatComeAndGoShareThePartsEvenlyAndRepeatNothing() {
    List<Member> others = LongStream.rangeClosed(2, 20).mapToObj(this::startUnderLoad).toList();
    feed.runSeconds(5);
    assertThat(ConsumerState.of(feed.stored).workers()).hasSize(Feeds.PARTS);
    for (Member leaving : others.subList(0, 17)) {
      feed.publish(200);
      leaving.worker.leave(false);
      feed.runSeconds(2);
      assertThat(leaving.worker.hasLeft()).isTrue();
    }
    feed.runSeconds(15);
    ConsumerState state = ConsumerState.of(feed.stored);
    assertThat(state.workers()).map(state::shareOf).containsExactlyInAnyOrder(5L, 5L, 6L);
    assertEachCameOnceAndInOrder();
  }

  @Test
  void workersThatLeaveTogetherSaveTheirCursorsWithNoPause() {
    List<Member> all = new ArrayList<>(List.of(first));
    LongStream.rangeClosed(2, Feeds.PARTS).forEach(id -> all.add(startUnderLoad(id)));
    feed.runSeconds(15);
    feed.loadsLag = true;
    all.forEach(member -> member.runs = false);
    all.forEach(member -> member.worker.leave(false));
    feed.runSeconds(1);
    assertThat(all).allMatch(member -> member.worker.hasLeft());
    assertThat(ConsumerState.of(feed.stored).workers()).isEmpty();
  }

  @Test
  void noItemIsHandledWhileItsOwnerMayShowTheValueBefore() {
    List<Long> agesMillis = new ArrayList<>();
    first.hangsOn =
        entry -> {
          agesMillis.add(feed.wallMillis() - FeedBody.millisOf(entry));
          return false;
        };
    feed.runSeconds(5);
    feed.publishesAtEachTick = true;
    feed.runSeconds(5);
    assertThat(agesMillis).isNotEmpty().allMatch(millis -> millis >= Timing.SHOW_OLD_VALUE_MILLIS);
  }

  private Member startUnderLoad(long id) {
    feed.publish(200);
    feed.runSeconds(1);
    return feed.start(id);
  }

  @Test
  void aPartStaysWithAHandlerThatIsKnownToBeSlow() {
    first.hangs = true;
    feed.publish(200);
    feed.runSeconds(160);
    first.finish.run();
    feed.publish(200);
    feed.runSeconds(1);
    Member second = feed.start(2);
    feed.runSeconds(600);
    assertThat(second.count).isZero();
    assertThat(first.worker.lagMillis()).isGreaterThan(600_000);

    first.hangs = false;
    first.finish.run();
    feed.runSeconds(2);
    feed.publish(200);
    feed.runSeconds(1);
    assertThat(second.count).isPositive();
    assertThat(first.worker.lagMillis()).isLessThan(500);
    assertEachCameOnceAndInOrder();
  }

  @Test
  void aHungHandlersPartsLeaveAfterHalfAMinuteAndComeBackIfItReturns() {
    first.hangs = true;
    feed.publish(200);
    feed.runSeconds(1);
    Member second = feed.start(2);
    feed.runSeconds(28);
    assertThat(second.count).isZero();
    feed.runSeconds(4);
    assertThat(first.worker.hangs()).isTrue();
    assertThat(first.interrupts).isZero();
    assertEachCameOnceAndInOrder();

    first.hangs = false;
    first.finish.run();
    feed.runSeconds(3);
    ConsumerState state = ConsumerState.of(feed.stored);
    assertThat(state.workers()).map(state::shareOf).containsExactly(8L, 8L);
    assertThat(state.parts).noneMatch(part -> part.suspect);
    assertThat(feed.handled).hasSize(400);
  }

  @Test
  void anItemThatHangsEveryHandlerStopsOnlyTwoAndItsPart() {
    List<Member> all = List.of(first, feed.start(2), feed.start(3), feed.start(4));
    all.forEach(member -> member.hangsOn = entry -> entry.version() == 7);
    feed.runSeconds(5);
    feed.publish(1000);
    feed.runSeconds(600);

    int part = feed.entries.get(7).key().slot(Feeds.PARTS);
    assertThat(all).filteredOn(member -> member.worker.hangs()).hasSize(2);
    assertThat(feed.handled)
        .containsExactlyInAnyOrderElementsOf(
            feed.entries.stream().filter(entry -> entry.key().slot(Feeds.PARTS) != part).toList());
  }

  /** Runs two workers that both hang on one item, and returns the other parts' entries. */
  private List<FeedQuery.Entry> hangTwoOnOneItem(boolean heedInterrupts) {
    for (Member member : List.of(first, feed.start(2))) {
      member.hangsOn = entry -> entry.version() == 7;
      member.heedsInterrupts = heedInterrupts;
    }
    feed.runSeconds(5);
    feed.publish(1000);
    feed.runSeconds(120);
    feed.publish(1000);
    feed.runSeconds(600);
    int part = feed.entries.get(7).key().slot(Feeds.PARTS);
    return feed.entries.stream().filter(entry -> entry.key().slot(Feeds.PARTS) != part).toList();
  }

  @Test
  void ofOnlyTwoTheFirstIsInterruptedAndHandlesAllOtherParts() {
    List<FeedQuery.Entry> others = hangTwoOnOneItem(true);
    assertThat(feed.handled).containsExactlyInAnyOrderElementsOf(others);
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void twoHandlersThatIgnoreInterrupts() {
    List<FeedQuery.Entry> others = hangTwoOnOneItem(false);
    assertThat(feed.handled)
        .as("This now holds, so take it off the known issues: the other parts go on")
        .hasSizeLessThan(others.size());
  }

  @Test
  void handlersThatAreAllSlowAreNotInterrupted() {
    List<Member> both = List.of(first, feed.start(2));
    feed.runSeconds(5);
    both.forEach(member -> member.hangs = true);
    feed.publish(1000);
    feed.runSeconds(600);
    assertThat(both).allMatch(member -> member.worker.hangs() && member.interrupts == 0);
  }

  @Test
  void anOfferedPartGoesOnlyToAWorkerThatIsKnownToReachTheStore() {
    Member second = feed.start(2);
    feed.runSeconds(3);
    first.link = FeedCalls.Link.LOST;
    second.link = FeedCalls.Link.UNKNOWN;
    feed.publish(200);
    feed.runSeconds(20);
    ConsumerState state = ConsumerState.of(feed.stored);
    assertThat(state.workers()).map(state::shareOf).containsExactly(8L, 8L);

    second.link = FeedCalls.Link.ANSWERING;
    feed.runSeconds(7);
    assertThat(first.count).isZero();
    assertEachCameOnceAndInOrder();
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void anOutageForAllThatOnlyOneWorkerNoticesAsItEnds() {
    Member second = feed.start(2);
    feed.runSeconds(3);
    List<ConsumerState.Holder> before = holders();
    // Rounds wait for the store, and the first after them may still find its link lost.
    first.runs = false;
    second.runs = false;
    feed.runSeconds(20);
    first.link = FeedCalls.Link.LOST;
    first.runs = true;
    feed.runSeconds(1);
    first.link = FeedCalls.Link.ANSWERING;
    first.runs = false;
    second.runs = true;
    feed.runSeconds(1);
    first.runs = true;
    feed.publish(200);
    feed.runSeconds(1);

    assertThat(holders())
        .as("This now holds, so take it off the known issues: the parts stay")
        .isNotEqualTo(before);
    feed.runSeconds(5);
    ConsumerState state = ConsumerState.of(feed.stored);
    assertThat(state.workers()).map(state::shareOf).containsExactly(8L, 8L);
    assertEachCameOnceAndInOrder();
  }

  private List<ConsumerState.Holder> holders() {
    return ConsumerState.of(feed.stored).parts.stream().map(part -> part.holder).toList();
  }

  @Test
  void aWorkerWhosePartsWereTakenCannotMoveTheirCursors() {
    first.hangs = true;
    feed.publish(200);
    feed.runSeconds(1);
    first.runs = false;
    feed.living.remove(first.id);
    Member second = feed.start(2);
    feed.publish(200);
    feed.runSeconds(2);
    second.worker.leave(false);
    feed.runSeconds(1);
    assertThat(second.count).isEqualTo(400);

    first.runs = true;
    first.worker.leave(false);
    first.finish.run();
    feed.runSeconds(1);
    assertThat(first.worker.hasLeft()).isTrue();
    Member third = feed.start(3);
    feed.runSeconds(2);
    assertThat(third.count).isZero();
  }

  private void assertEachItemCameOnce() {
    assertThat(feed.handled.stream().collect(Collectors.groupingBy(e -> e, Collectors.counting())))
        .isEqualTo(
            feed.entries.stream()
                .collect(Collectors.toMap(e -> e, e -> (long) feed.itemsPerEntry)));
  }

  @Test
  void aFailureRepeatsOnlyItsOwnCallOfALongBatch() {
    feed.itemsPerEntry = 1234;
    first.failsCall = number -> number % 3 == 0;
    feed.publish(60);
    feed.runSeconds(60);
    assertEachItemCameOnce();
  }

  @Test
  void aWorkerLeavesInTheMiddleOfAnEntryAndItsSuccessorGoesOnThereThoughTheRangesSplit() {
    feed.itemsPerEntry = 1234;
    first.hangs = true;
    feed.publish(200);
    feed.runSeconds(1);
    for (int call = 0; call < 12; call++) {
      first.finish.run();
    }
    first.worker.leave(false);
    first.finish.run();
    feed.runSeconds(1);
    assertThat(first.worker.hasLeft()).isTrue();

    feed.shardWidth = (1L << 32) / 37;
    feed.start(2);
    feed.runSeconds(3);
    assertEachItemCameOnce();
    assertThat(ConsumerState.of(feed.stored).parts)
        .flatMap(part -> part.cursors)
        .allMatch(cursor -> cursor.finished().isEmpty());
  }

  /** Stores a cursor that has finished some entries of a page, and a part of the next. */
  private void leaveWithinAPage() {
    feed.itemsPerEntry = 1234;
    first.hangs = true;
    feed.publish(200);
    feed.runSeconds(1);
    for (int call = 0; call < 5; call++) {
      first.finish.run();
    }
    first.worker.leave(false);
    first.finish.run();
    feed.runSeconds(1);
    assertThat(ConsumerState.of(feed.stored).parts)
        .flatMap(part -> part.cursors)
        .anyMatch(cursor -> !cursor.finished().isEmpty());
  }

  @Test
  void finishedItemsThatAreErasedHideNoOthers() {
    leaveWithinAPage();
    feed.erased.addAll(feed.handled);
    feed.start(2);
    feed.runSeconds(3);

    feed.entries.removeAll(feed.erased);
    feed.handled.removeAll(feed.erased);
    assertEachItemCameOnce();
  }

  @Test
  void norDoThoseWhoseVersionsARestoreHasGivenOutAgain() {
    leaveWithinAPage();
    feed.entries.clear();
    feed.handled.clear();
    feed.clusterId = "restored";
    feed.publish(200);
    feed.start(2);
    feed.runSeconds(3);
    assertEachItemCameOnce();
  }

  @Test
  void noFurtherCallOfABatchBeginsWithoutALease() {
    feed.itemsPerEntry = 1234;
    first.hangs = true;
    feed.publish(1);
    feed.runSeconds(1);
    first.leased = false;
    first.hangs = false;
    first.finish.run();
    feed.runSeconds(1);
    assertThat(first.calls).isEqualTo(1);

    first.leased = true;
    feed.runSeconds(1);
    assertEachItemCameOnce();
  }

  @Test
  void aPageThatComesLateIsUsed() {
    feed.publish(200);
    first.latePages = new ArrayDeque<>();
    feed.runSeconds(1);
    List<Runnable> firstAnswers = List.copyOf(first.latePages);
    feed.runSeconds(20);
    firstAnswers.forEach(Runnable::run);
    feed.runSeconds(2);
    assertEachCameOnceAndInOrder();
  }

  @Test
  void noBatchBeginsWithoutALease() {
    feed.runSeconds(1);
    first.leased = false;
    feed.publish(200);
    feed.runSeconds(5);
    assertThat(feed.handled).isEmpty();
    first.leased = true;
    feed.runSeconds(1);
    assertEachCameOnceAndInOrder();
  }

  @Test
  void aBadItemHoldsUpOnlyItsPart() {
    first.isPoison = entry -> entry.version() == 7;
    feed.publish(1000);
    feed.runSeconds(30);
    int part = feed.entries.get(7).key().slot(Feeds.PARTS);
    assertThat(feed.handled)
        .containsExactlyInAnyOrderElementsOf(
            feed.entries.stream().filter(entry -> entry.key().slot(Feeds.PARTS) != part).toList());
    assertThat(first.worker.isFailing()).isTrue();

    first.isPoison = entry -> false;
    feed.runSeconds(11);
    assertThat(first.worker.isFailing()).isFalse();
    assertEachCameOnceAndInOrder();
  }

  @Test
  void aStuckHandlerReadsLittleAheadAndItsRangesSplitWithTheShards() {
    first.hangs = true;
    feed.publish(200_000);
    feed.runSeconds(5);
    assertThat(first.read).isLessThanOrEqualTo(64_000);

    feed.shardWidth = (1L << 32) / 37;
    first.hangs = false;
    first.finish.run();
    feed.runSeconds(5);
    assertEachCameOnceAndInOrder();
  }

  @Test
  void aHandlerThatNeverFinishedItsFirstBatchIsToldOnceThatHasLeft() {
    feed.setting = new HistorySetting(feed.setting.table(), 1, 1, 60_000, 0);
    first.isPoison = entry -> true;
    feed.publish(1);
    feed.runSeconds(50);
    assertThat(first.gaps).isZero();
    first.runs = false;
    feed.runSeconds(20);
    feed.dropped = 1;
    first.runs = true;
    feed.runSeconds(20);
    assertThat(first.gaps).isEqualTo(1);
  }

  @Test
  void whatWasReadAheadOfAGapComesBeforeTheNewsOfIt() {
    first.hangs = true;
    for (int page = 0; page < 3; page++) {
      feed.publish(1);
      feed.runSeconds(1);
    }
    feed.publish(1);
    feed.publish(1);
    feed.dropped = 4;
    feed.runSeconds(1);

    first.hangs = false;
    first.finish.run();
    feed.runSeconds(1);
    assertThat(feed.handled).map(FeedQuery.Entry::version).containsExactly(0L, 1L, 2L, 4L);
    assertThat(first.handledAtGap).isEqualTo(3);
  }

  private void leaveAGapBefore(int entries) {
    feed.runSeconds(1);
    feed.publish(200 + entries);
    feed.dropped = 200;
  }

  @Test
  void handlersThatAllCatchUpSlowlyGetEachItemOnceAndInOrder() {
    Member second = feed.start(2);
    feed.runSeconds(5);
    first.hangsInMissed = true;
    second.hangsInMissed = true;
    leaveAGapBefore(2000);
    for (int i = 0; i < 40; i++) {
      feed.runSeconds(45);
      for (Member member : List.of(first, second)) {
        if (member.isInMissed) {
          member.finish.run();
        }
      }
    }
    feed.entries.subList(0, 200).clear();
    assertEachCameOnceAndInOrder();
  }

  @Test
  void thePauseGrowsThoughMissedReturnsBeforeEachFailure() {
    List<FeedQuery.Entry> failures = new ArrayList<>();
    first.isPoison = failures::add;
    leaveAGapBefore(1);
    feed.runSeconds(60);
    assertThat(failures).hasSizeBetween(5, 15);
  }

  @Test
  void aNewConsumerIsToldIfItemsThatWereOldAtItsStartLeave() {
    first.isPoison = entry -> true;
    feed.publish(1);
    feed.runSeconds(2);
    feed.dropped = 1;
    feed.runSeconds(11);
    assertThat(first.gaps).isEqualTo(1);
  }

  @Test
  void theSuccessorOfOneThatDiedInItsFirstBatchIsToldIfThatHasLeft() {
    first.isPoison =
        entry -> {
          first.runs = false;
          return true;
        };
    feed.publish(1);
    feed.runSeconds(2);
    feed.living.remove(first.id);
    feed.dropped = 1;
    Member second = feed.start(2);
    feed.runSeconds(2);
    assertThat(second.gaps).isEqualTo(1);
  }

  @Test
  void aFeedThatWasOffInBetweenHasAGapAndIsReadFromItsStart() {
    feed.publish(200);
    feed.runSeconds(1);
    feed.entries.clear();
    feed.handled.clear();
    feed.setting = new HistorySetting(feed.setting.table(), 3, 3, 60_000, 0);
    feed.publish(100);
    feed.runSeconds(1);
    assertThat(first.gaps).isPositive();
    assertEachCameOnceAndInOrder();
  }

  @Test
  void aHolderFromBeforeARestoreIsNotTakenForTheNewMemberWithItsId() {
    feed.runSeconds(1);
    first.runs = false;
    feed.clusterId = "restored";
    feed.start(2);
    feed.publish(200);
    feed.runSeconds(2);
    assertEachCameOnceAndInOrder();
  }

  @Test
  void theFirstStoredFormOpens() {
    String part =
        "01" + "00" + "64" + "01" + "0102abcd" + "e807" + "0701" + "0902" + "0000000000000004";
    byte[] sample = HexFormat.of().parseHex("01" + "0000000000000005" + "026331" + part.repeat(16));
    ConsumerState state = ConsumerState.of(sample);
    assertThat(state.workers())
        .containsExactly(new ConsumerState.Holder(7, 1), new ConsumerState.Holder(9, 2));
    assertThat(state.upToMillis()).isEqualTo(1000);
    assertThat(state.parts.get(3).cursors.get(0).after()).asHexString().isEqualTo("ABCD");
    assertThat(state.toBytes()).isEqualTo(sample);
  }

  @Test
  void theStoredFormWithFinishedItemsOpens() {
    String part =
        "01" + "00" + "64" + "01" + "0102abcd" + "e807" + "0701" + "0902" + "0000000000000004";
    String finished = "01" + "dec1659a8b16858f" + "000001f4" + "00".repeat(15);
    byte[] sample =
        HexFormat.of().parseHex("01" + "0000000000000005" + "026331" + part.repeat(16) + finished);
    ConsumerState state = ConsumerState.of(sample);
    feed.publish(2);
    assertThat(feed.entries)
        .map(state.parts.get(0).cursors.get(0).finished()::itemsOf)
        .containsExactly(500, 0);
    assertThat(state.toBytes()).isEqualTo(sample);
  }
}
