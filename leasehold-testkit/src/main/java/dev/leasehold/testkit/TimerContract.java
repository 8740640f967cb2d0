package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The part of {@link StoreContract} about timers. It is skipped for a store that keeps none. */
@SuppressWarnings("NullAway") // It misses the annotation of an array in another module.
abstract class TimerContract extends FeedContract {
  private static final long POSITIONS = 1L << 32;

  @Test
  void aTimerComesBackWholeIfItsCommitLandsAndOtherwiseNever() throws Exception {
    StoreClient store = timekeeper();
    Key odd = key("z\0'\u00e9");
    Timer full =
        new Timer(
            odd, "close\0'\u00e9", Long.MIN_VALUE, Long.MAX_VALUE, 0, "end", new byte[] {0, -1});
    Timer bare = new Timer(odd, "", -1, 0, 3, "", new byte[0]);
    Write write = putting(firstWrite(store, odd, "lot"), full, bare, timer(ada, "sent", 5));
    assertThat(store.commit(commit(write, write(key("unclaimed"), epoch, 1, "x")))).isFalse();
    assertThat(due(store, false, Long.MAX_VALUE, 10)).isEmpty();

    assertThat(store.commit(commit(write))).isTrue();
    assertThat(timersOf(connect(LONG), odd, 1))
        .usingRecursiveFieldByFieldElementComparator()
        .containsExactlyInAnyOrder(full, bare);
    assertThat(due(store, false, Long.MAX_VALUE, 10)).containsExactly("sent", full.name());
    assertThat(due(store, true, Long.MAX_VALUE, 10)).containsExactly("");
    assertThat(timersOf(store, key("z"), 10)).isEmpty();
  }

  @Test
  void aTimerIsReplacedOrRemovedByItsName() throws Exception {
    StoreClient store = timekeeper();
    Write first =
        putting(
            firstWrite(store, ada, "v"),
            timer(ada, "a", 10),
            timer(ada, "b", 20),
            timer(ada, "c", 30));
    assertThat(store.commit(commit(first))).isTrue();
    Timer failed = new Timer(ada, "c", 7, 5, 1, "end", new byte[0]);
    Write second =
        next(first, "v")
            .with(
                new Attachment.Timers(
                    List.of(), List.of("b", "absent"), List.of(timer(ada, "a", 40), failed)));
    assertThat(store.commit(commit(second))).isTrue();
    assertThat(timersOf(store, ada, 10)).map(Timer::dueMillis).containsExactlyInAnyOrder(5L, 40L);
    assertThat(due(store, false, 39, 10)).isEmpty();
    assertThat(due(store, false, 40, 10)).containsExactly("a");
    assertThat(due(store, true, 40, 10)).containsExactly("c");
  }

  @Test
  void aCommitLandsOnlyIfEachRequiredTimerIsStillThatVeryOne() throws Exception {
    StoreClient store = timekeeper();
    Timer timer = timer(ada, "close", 10);
    Write first = putting(firstWrite(store, ada, "open"), timer);
    assertThat(store.commit(commit(first))).isTrue();
    List<Write> others = firstWrites(store, "other", 6);
    for (Timer wrong : List.of(timer(ada, "close", 11), timer(ada, "other", 10))) {
      Write run = running(next(first, "wrong"), wrong);
      assertThat(store.commit(commit(run))).isFalse();
      assertThat(store.commit(commit(Stream.concat(others.stream(), Stream.of(run)).toList())))
          .isFalse();
    }
    assertThat(store.commit(commit(running(others.get(0), timer)))).isFalse();

    Write run = running(next(first, "closed"), timer);
    Commit once = commit(run);
    assertThat(store.commit(once)).isTrue();
    assertThat(store.commit(once)).isTrue();
    assertThat(store.commit(commit(running(next(run, "twice"), timer)))).isFalse();
    assertThat(valueOf(store, ada)).isEqualTo("closed");
    assertThat(timersOf(store, ada, 10)).isEmpty();
  }

  @Test
  void noCopyOfItsCommitBringsBackASentTimerThatHasRun() throws Exception {
    StoreClient store = timekeeper();
    Timer[] sent =
        IntStream.range(0, 12)
            .mapToObj(i -> timer(key("member" + i), "pay", 0))
            .toArray(Timer[]::new);
    Commit sending = commit(putting(firstWrite(store, ada, "guild"), sent));
    assertThat(store.commit(sending)).isTrue();
    for (Timer timer : sent) {
      assertThat(store.commit(commit(running(firstWrite(store, timer.key(), "paid"), timer))))
          .isTrue();
    }
    assertThat(store.commit(sending)).isTrue();
    assertThat(due(store, false, Long.MAX_VALUE, 10)).isEmpty();
  }

  @Test
  void dueTimersComeEarliestFirstInPagesOfAnySizeAndByRange() throws Exception {
    StoreClient store = timekeeper();
    List<Timer> timers =
        IntStream.range(0, 30).mapToObj(i -> timer(key("k" + i), "t" + i, 1000L * i)).toList();
    Write first = putting(firstWrite(store, ada, "v"), timers.toArray(Timer[]::new));
    assertThat(store.commit(commit(first))).isTrue();
    List<String> names = timers.stream().map(Timer::name).toList();
    for (int limit : new int[] {1, 7, 30, 100}) {
      assertThat(due(store, false, Long.MAX_VALUE, limit)).isEqualTo(names);
      assertThat(due(store, false, 9000, limit)).isEqualTo(names.subList(0, 10));
    }
    long border = timers.get(0).key().position();
    for (long[] range : new long[][] {{0, border}, {border, border + 1}, {border + 1, POSITIONS}}) {
      TimerQuery.Due query = new TimerQuery.Due(false, range[0], range[1], 20_000, null, 4);
      assertThat(due(store, query))
          .isEqualTo(timers.stream().filter(query::matches).map(Timer::name).toList());
    }
  }

  @Test
  void aTimerThatIsPutBeforeThoseWhichHaveBeenReadIsFound() throws Exception {
    StoreClient store = timekeeper();
    Write write = firstWrite(store, ada, "v");
    for (long dueMillis : new long[] {900_000, 500_000, 499_999, 0, 700_000}) {
      Timer timer = timer(ada, "next", dueMillis);
      assertThat(store.commit(commit(putting(write, timer)))).isTrue();
      assertThat(due(store, false, Long.MAX_VALUE, 10)).containsExactly("next");
      write = next(write, "v");
      assertThat(store.commit(commit(running(write, timer)))).isTrue();
      assertThat(due(store, false, Long.MAX_VALUE, 10)).isEmpty();
      write = next(write, "v");
    }
  }

  @Test
  void aTimerOutlivesItsKeysDeletionButNotItsErasure() throws Exception {
    StoreClient store = timekeeper();
    assumeTrue(store.store().canErase());
    Write first =
        putting(firstWrite(store, ada, "v"), timer(ada, "own", 1), timer(key("bo"), "sent", 2));
    Write deletion = next(first, null);
    assertThat(store.commit(commit(first))).isTrue();
    assertThat(store.commit(commit(deletion))).isTrue();
    assertThat(due(store, false, Long.MAX_VALUE, 10)).containsExactly("own", "sent");

    Write erasure = erasing(store, next(deletion, null));
    Write sender = putting(firstWrite(store, key("cy"), "v"), timer(ada, "together", 3));
    assertThat(store.commit(commit(erasure, sender))).isTrue();
    assertThat(due(store, false, Long.MAX_VALUE, 10)).containsExactly("sent");
    assertThat(store.commit(commit(putting(next(erasure, "v"), timer(ada, "own", 4))))).isTrue();
    assertThat(due(store, false, Long.MAX_VALUE, 10)).containsExactly("sent", "own");
  }

  /** Connects, and skips the test if the store keeps no timers. */
  private StoreClient timekeeper() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().keepsTimers());
    store.expectTimers();
    return store;
  }

  /** Its token is its time. */
  private static Timer timer(Key key, String name, long dueMillis) {
    return new Timer(key, name, dueMillis, dueMillis, 0, "command", bytes("body"));
  }

  private static Write putting(Write write, Timer... timers) {
    return write.with(new Attachment.Timers(List.of(), List.of(), List.of(timers)));
  }

  private static Write running(Write write, Timer timer) {
    return write.with(
        new Attachment.Timers(List.of(timer.ref()), List.of(timer.name()), List.of()));
  }

  private static List<Timer> timersOf(StoreClient store, Key key, int limit) {
    List<Timer> all = new ArrayList<>();
    byte[] after = null;
    do {
      after = readInto(all, store, new TimerQuery.OfKey(key, after, limit));
    } while (after != null);
    return all;
  }

  private List<String> due(StoreClient store, boolean failing, long untilMillis, int limit) {
    return due(store, new TimerQuery.Due(failing, 0, POSITIONS, untilMillis, null, limit));
  }

  /** Returns the names of this test's timers in all pages of a query. */
  private List<String> due(StoreClient store, TimerQuery.Due first) {
    List<Timer> all = new ArrayList<>();
    byte[] after = null;
    do {
      after =
          readInto(
              all,
              store,
              new TimerQuery.Due(
                  first.failing(),
                  first.fromPosition(),
                  first.toPosition(),
                  first.untilMillis(),
                  after,
                  first.limit()));
    } while (after != null);
    return all.stream()
        .filter(timer -> timer.key().table().equals(table))
        .map(Timer::name)
        .toList();
  }

  private static byte @Nullable [] readInto(List<Timer> all, StoreClient store, TimerQuery query) {
    TimerQuery.Page page = store.readTimers(query);
    assertThat(page.timers()).hasSizeLessThanOrEqualTo(query.limit()).allMatch(query::matches);
    all.addAll(page.timers());
    return page.next();
  }
}
