package dev.leasehold.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.store.Attachment;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The part of {@link StoreContract} about feeds. It is skipped for a store that keeps none. */
@SuppressWarnings("NullAway") // It misses the annotation of an array in another module.
abstract class FeedContract extends HistoryContract {
  private final String changes = Feeds.changesOf(table);
  private final String events = Feeds.eventsOf(table);
  private final HistorySetting changesOn = new HistorySetting(changes, 1, 1, LONG.toMillis(), 0);

  @Test
  void eventsNeedNoSettingAndAreFiledOnceIfTheirCommitLands() throws Exception {
    StoreClient store = publisher();
    Key bank = new Key(table + "2", "z\0'\u00e9");
    Write first = publishing(firstWrite(store, ada, "sword"), events, "bought");
    Commit both = commit(first, publishing(firstWrite(store, bank, "gold"), events, "sold"));
    assertThat(store.commit(both)).isTrue();
    assertThat(store.commit(both)).isTrue();
    assertThat(store.commit(commit(publishing(next(next(first, "x"), "x"), events, "x"))))
        .isFalse();

    Reader reader = new Reader(connect(LONG), events).drain(100);
    assertThat(reader.entries).hasSize(2);
    assertThat(reader.bodiesOf(ada)).containsExactly("bought");
    assertThat(reader.bodiesOf(bank)).containsExactly("sold");
    assertThat(reader.entries)
        .anyMatch(entry -> entry.key().equals(ada) && entry.version() == first.row().version());
    assertThat(reader.drain(100).entries).hasSize(2);
    assertThat(settingOf(store, events)).isEqualTo(Feeds.firstSetting(events));
    assertThat(new Reader(store, events + "2").drain(100).entries).isEmpty();
  }

  @Test
  void noCommitWritesAroundATablesChanges() throws Exception {
    StoreClient store = publisher();
    Write first = publishing(firstWrite(store, ada, "sword"), changes, "too early");
    assertThat(store.commit(commit(first))).isTrue();
    assertThat(settingOf(store, changes).isOn()).isFalse();
    Write second = next(first, "axe");
    Commit earlier = commit(second);
    assertThat(store.commit(earlier)).isTrue();

    connect(LONG).setHistory(changesOn);
    assertThat(settingOf(store, changes)).isEqualTo(changesOn);
    assertThat(store.commit(earlier)).isTrue();
    Write third = next(second, "bow");
    assertThat(store.commit(commit(third))).isFalse();
    assertThat(store.commit(commit(publishing(third, events, "other feed")))).isFalse();
    assertThat(store.commit(commit(publishing(third, changes, "")))).isTrue();
    assertThat(store.commit(commit(publishing(next(third, "cap"), changes, "cap")))).isTrue();
    assertThat(new Reader(store, changes).drain(100).bodiesOf(ada)).containsExactly("cap");
  }

  @Test
  void aFeedThatWasTurnedOffStartsEmpty() throws Exception {
    StoreClient store = publisher();
    store.setHistory(changesOn);
    Write first = publishing(firstWrite(store, ada, "sword"), changes, "old");
    assertThat(store.commit(commit(first))).isTrue();
    store.setHistory(new HistorySetting(changes, 2, 2, 0, 0));
    assertThat(new Reader(store, changes).poll(100)).isFalse();
    Write second = next(first, "axe");
    assertThat(store.commit(commit(second))).isTrue();
    store.setHistory(new HistorySetting(changes, 3, 3, LONG.toMillis(), 0));
    assertThat(store.commit(commit(publishing(next(second, "bow"), changes, "new")))).isTrue();
    assertThat(new Reader(store, changes).drain(100).bodiesOf(ada)).containsExactly("new");
  }

  @Test
  void aReaderBesideTheWritersGetsEachKeysEntriesOnceAndInOrder() throws Exception {
    StoreClient store = publisher();
    List<Write> first = firstWrites(store, "key", 40);
    List<String> rounds = IntStream.range(0, 10).mapToObj(String::valueOf).toList();
    Reader reader = new Reader(connect(LONG), events);
    CompletableFuture<Void> writers =
        CompletableFuture.runAsync(
            () -> {
              List<Write> writes = first;
              for (String round : rounds) {
                commitInPairs(store, writes, round);
                writes = writes.stream().map(write -> next(write, round)).toList();
              }
            });
    while (!writers.isDone()) {
      reader.poll(3);
    }
    writers.join();
    reader.drain(3);
    first.forEach(write -> assertThat(reader.bodiesOf(write.key())).isEqualTo(rounds));
    assertThat(reader.missed).isFalse();
  }

  private void commitInPairs(StoreClient store, List<Write> writes, String body) {
    List<Function<Consumer<Boolean>, Call>> calls = new ArrayList<>();
    for (int i = 0; i < writes.size(); i += 2) {
      Commit pair =
          commit(
              publishing(writes.get(i), events, body), publishing(writes.get(i + 1), events, body));
      calls.add(done -> store.store().commit(pair, done));
    }
    assertThat(store.together(calls)).containsOnly(true);
  }

  @Test
  void aLimitOfZeroGivesTheCursorOfThePresent() throws Exception {
    StoreClient store = publisher();
    Write first = publishing(firstWrite(store, ada, "sword"), events, "before");
    assertThat(store.commit(commit(first))).isTrue();
    Reader reader = new Reader(store, events);
    reader.poll(0);
    assertThat(store.commit(commit(publishing(next(first, "axe"), events, "after")))).isTrue();
    assertThat(reader.drain(100).bodiesOf(ada)).containsExactly("after");
  }

  @Test
  void anEntryMayBeLargerThanAPage() throws Exception {
    StoreClient store = publisher();
    String large = "x".repeat(2 * FeedQuery.PAGE_BYTES);
    Write first = publishing(firstWrite(store, ada, "sword"), events, large);
    assertThat(store.commit(commit(first))).isTrue();
    assertThat(store.commit(commit(publishing(next(first, "axe"), events, "small")))).isTrue();
    assertThat(new Reader(store, events).drain(100).bodiesOf(ada))
        .map(String::length)
        .containsExactly(large.length(), 5);
  }

  @Test
  void anErasureTakesItsKeyOutOfEveryFeed() throws Exception {
    StoreClient store = publisher();
    assumeTrue(store.store().canErase());
    store.setHistory(changesOn);
    Key bo = key("bo");
    List<Write> first = new ArrayList<>();
    for (Key key : List.of(ada, bo)) {
      Write write = publishing(firstWrite(store, key, "sword"), changes, "changed");
      first.add(publishing(write, events, "emitted"));
    }
    assertThat(store.commit(commit(first))).isTrue();
    Write erasure = publishing(erasing(store, next(first.get(0), null)), changes, "erased");
    assertThat(store.commit(commit(erasure))).isTrue();

    Reader changed = new Reader(store, changes).drain(100);
    assertThat(changed.bodiesOf(ada)).containsExactly("erased");
    assertThat(changed.bodiesOf(bo)).containsExactly("changed");
    Reader emitted = new Reader(store, events).drain(100);
    assertThat(emitted.entries).map(FeedQuery.Entry::key).containsExactly(bo);
  }

  @Test
  void oldEntriesLeaveAndACursorBeforeThemIsTold() throws Exception {
    StoreClient store = publisher();
    store.setHistory(new HistorySetting(changes, 1, 1, SHORT.toMillis(), 0));
    Reader slow = new Reader(store, changes).drain(100);
    assertThat(store.commit(commit(publishing(firstWrite(store, ada, "sword"), changes, "brief"))))
        .isTrue();
    while (!new Reader(store, changes).drain(100).entries.isEmpty()) {
      Thread.sleep(50);
    }
    assertThat(slow.drain(100).entries).isEmpty();
    assertThat(slow.missed).isTrue();
  }

  @Test
  void aPagesStartLeadsBackToItsEntriesAndIsToldOnlyOfWhatLeavesLater() throws Exception {
    StoreClient store = publisher();
    store.setHistory(changesOn);
    assertThat(store.commit(commit(publishing(firstWrite(store, ada, "sword"), changes, "brief"))))
        .isTrue();
    long from = ada.position();
    FeedQuery oldest = new FeedQuery(changes, from, from + 1, null, 100);
    FeedQuery again = new FeedQuery(changes, from, from + 1, store.readFeed(oldest).start(), 100);
    assertThat(store.readFeed(again).entries()).hasSize(1);
    assertThat(store.readFeed(again).missed()).isFalse();

    store.setHistory(new HistorySetting(changes, 2, 1, SHORT.toMillis(), 0));
    while (!store.readFeed(oldest).entries().isEmpty()) {
      Thread.sleep(50);
    }
    assertThat(store.readFeed(again).missed()).isTrue();
    FeedQuery later = new FeedQuery(changes, from, from + 1, store.readFeed(oldest).start(), 100);
    assertThat(store.readFeed(later).missed()).isFalse();
  }

  private StoreClient publisher() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().keepsFeeds());
    return store;
  }

  private HistorySetting settingOf(StoreClient store, String feed) {
    return store
        .readFeed(new FeedQuery(feed, ada.position(), ada.position() + 1, null, 0))
        .setting();
  }

  private static Write publishing(Write write, String feed, String body) {
    return write.with(new Attachment.Published(feed, System.currentTimeMillis(), bytes(body)));
  }

  /** Reads a whole feed, with a cursor for each range that the store answers by itself. */
  private static final class Reader {
    final List<FeedQuery.Entry> entries = new ArrayList<>();
    boolean missed;

    private final StoreClient store;
    private final String feed;
    private List<FeedQuery> ranges = new ArrayList<>();

    Reader(StoreClient store, String feed) {
      this.store = store;
      this.feed = feed;
      for (int part = 0; part < Feeds.PARTS; part++) {
        ranges.add(new FeedQuery(feed, Feeds.startOf(part), Feeds.startOf(part + 1), null, 0));
      }
    }

    List<String> bodiesOf(Key key) {
      return entries.stream()
          .filter(entry -> entry.key().equals(key))
          .map(entry -> new String(entry.body(), UTF_8))
          .toList();
    }

    /** Reads all that was committed before this call. */
    Reader drain(int limit) {
      new Reader(store, feed).poll(0);
      while (poll(limit)) {}
      return this;
    }

    /** Reads a page of each range, and returns whether any had entries or has more. */
    boolean poll(int limit) {
      boolean more = false;
      List<FeedQuery> next = new ArrayList<>();
      for (FeedQuery range : ranges) {
        for (long from = range.from(); from < range.to(); ) {
          FeedQuery.Page page =
              store.readFeed(new FeedQuery(feed, from, range.to(), range.after(), limit));
          assertThat(page.to()).isBetween(from + 1, range.to());
          assertThat(page.entries()).hasSizeLessThanOrEqualTo(limit);
          for (FeedQuery.Entry entry : page.entries()) {
            assertThat(entry.key().position()).isBetween(from, page.to() - 1);
            entries.add(entry);
          }
          missed |= page.missed();
          more |= page.more() || !page.entries().isEmpty();
          next.add(new FeedQuery(feed, from, page.to(), page.next(), 0));
          from = page.to();
        }
      }
      ranges = next;
      return more;
    }
  }
}
