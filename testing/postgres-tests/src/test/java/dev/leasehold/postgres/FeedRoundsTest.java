package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestFeed.emitting;
import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A feed's reader misses no entry, in whatever order transactions end, and on whatever server. */
@Timeout(180)
class FeedRoundsTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private TestMember owner;
  private TestFeed feed;

  @BeforeEach
  void emitOnce() throws Exception {
    owner = SERVER.member("owner");
    feed = new TestFeed(SERVER.member("reader"));
    emit(owner, "ada", 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderDoesNotPassACommitThatLaterOnesHaveOvertaken(boolean anotherReaderDied)
      throws Exception {
    CompletableFuture<TestFeed> read;
    try (Connection slow = SERVER.transaction(filingByHand(1))) {
      if (anotherReaderDied) {
        // It ended the commit's round, unless the purge has done that, and did not wait.
        SERVER.sql(
            "set leasehold.entered = yes; update leasehold.feed_round set previous = round, round = round + 1"
                + " where not pg_try_advisory_xact_lock(1818583412, leasehold.round_lock(round))");
      }
      emit(owner, "ada", 2);
      read = beside(feed::drain);
      String waits =
          "select 1 from pg_stat_activity where wait_event = 'advisory' and query like 'CALL%read_feed%'";
      TestServer.await(() -> read.isDone() || !SERVER.sql(waits).isEmpty());

      emit(owner, "ada", 3);
      slow.commit();
    }

    assertThat(read.get().drain().versionsOf("slow")).containsExactly(1L);
    assertThat(feed.versionsOf("ada")).containsExactly(1L, 2L, 3L);
  }

  @Test
  void anUnrelatedLongTransactionHoldsUpNoEntry() throws Exception {
    try (Connection report =
        SERVER.transaction(
            "set transaction isolation level repeatable read;"
                + " create table report as select * from leasehold.feed_entries")) {
      emit(owner, "ada", 2);

      assertThat(feed.drain().versionsOf("ada")).containsExactly(1L, 2L);
      report.rollback();
    }
  }

  @Test
  void eachEntryComesOnceAndInOrderThroughARestartAndAPromotion() throws Exception {
    AtomicBoolean stop = new AtomicBoolean();
    AtomicLong drains = new AtomicLong();
    List<String> names = List.of("bo", "cy", "di");
    List<CompletableFuture<Long>> writers =
        names.stream().map(name -> emitUntil(stop, name)).toList();
    CompletableFuture<TestFeed> reader =
        beside(
            () -> {
              while (!stop.get()) {
                feed.drain();
                drains.incrementAndGet();
              }
              return feed;
            });

    awaitMore(drains);
    SERVER.postgres.restart();
    awaitMore(drains);
    SERVER.postgres.promoteStandby();
    awaitMore(drains);
    stop.set(true);

    for (int i = 0; i < names.size(); i++) {
      List<Long> written = LongStream.rangeClosed(1, writers.get(i).get()).boxed().toList();
      assertThat(reader.get().drain().versionsOf(names.get(i))).isNotEmpty().isEqualTo(written);
    }
    assertThat(feed.missed).isFalse();
  }

  @Test
  void noEntryIsShownThatTheStandbyLacks() throws Exception {
    SERVER.postgres.stopStandby();
    var commit = owner.commit(emitting(write("ada", 1, 2, "axe")));
    CompletableFuture<TestFeed> read;
    try {
      // The owner cancels its wait after a few seconds, which makes the commit visible.
      TestServer.await(() -> entries() == 2);
      read = beside(feed::drain);
      feed.member.expectNoAnswer(read);
    } finally {
      SERVER.postgres.promoteStandby();
    }

    assertThat(commit.get()).isTrue();
    assertThat(read.get().drain().versionsOf("ada")).containsExactly(1L, 2L);
  }

  @Test
  void aCursorOfDataThatARestoreLostHidesNoLaterEntry() throws Exception {
    Path backup = SERVER.folder.resolve("backup");
    SERVER.postgres.backUp(backup);
    emit(owner, "ada", 2);
    feed.drain();
    feed.member.client().store().close();
    owner.client().store().close();

    SERVER.postgres.restore(backup);
    SERVER.sql("call leasehold.after_restore()");
    SERVER.sql(filingByHand(1));

    feed.member = SERVER.member("fresh");
    assertThat(feed.drain().versionsOf("slow")).containsExactly(1L);
  }

  @Test
  void moreEntriesLeaveThanOneStepTakesAndOnlyAReaderBehindThemIsTold() throws Exception {
    TestFeed behind = new TestFeed(owner).drain();
    SERVER.sql(filingByHand(2 * HistoryRemovals.STEP_RECORDS + 1));
    assertThat(feed.drain().versionsOf("slow"))
        .hasSize(2 * HistoryRemovals.STEP_RECORDS + 1)
        .isSorted();

    owner.client().setHistory(new HistorySetting(TestFeed.NAME, 1, 1, 1, 0));
    TestServer.await(() -> entries() == 0);

    assertThat(behind.drain().missed).isTrue();
    assertThat(feed.drain().missed).isFalse();
  }

  /** Files so many versions of the key "slow", as the last step of a commit does. */
  private static String filingByHand(int versions) {
    return """
        select leasehold.file_entries('{}', array['%s'::bytea], array_agg(n), array_agg(1::bigint),
          array_agg(%s::bigint), array_agg('players\\377slow'::bytea), array_agg(n), array_agg(n),
          array_agg('bought'::bytea))
        from generate_series(1::bigint, %s) n
        """
        .formatted(TestFeed.NAME, TestMember.key("slow").slot(Feeds.PARTS), versions);
  }

  private static int entries() throws Exception {
    return Integer.parseInt(
        SERVER.sql("select count(*) from leasehold.feed_entries where feed_id > 0").get(0));
  }

  private static void emit(TestMember member, String name, long version) {
    assertThat(member.commit(emitting(write(name, 1, version, "sword")).claiming()).join())
        .isTrue();
  }

  private static CompletableFuture<Long> emitUntil(AtomicBoolean stop, String name) {
    TestMember member = SERVER.member(name);
    return beside(
        () -> {
          long version = 0;
          do {
            emit(member, name, ++version);
          } while (!stop.get());
          return version;
        });
  }

  private static void awaitMore(AtomicLong count) throws Exception {
    long before = count.get();
    TestServer.await(() -> count.get() > before + 50);
  }

  private static <T> CompletableFuture<T> beside(Supplier<T> work) {
    return CompletableFuture.supplyAsync(work, task -> new Thread(task).start());
  }
}
