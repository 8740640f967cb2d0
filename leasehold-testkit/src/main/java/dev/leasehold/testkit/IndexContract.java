package dev.leasehold.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.Selection;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.State;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The part of {@link StoreContract} about indexes. */
abstract class IndexContract extends ScanContract {
  private final Definition byPrice = Definition.of(table, "price");
  private final Selection all = Selection.all(byPrice);

  @Test
  void anIndexFollowsEveryCommitThatLandsWhoeverSendsIt() throws Exception {
    StoreClient unaware = indexer();
    Write first = firstWrite(unaware, ada, lot(5));
    unaware.commit(commit(first));
    StoreClient store = indexer();
    awaitReady(store, toggle(store, HistorySetting.none(byPrice.name())));

    Write odd = firstWrite(unaware, key("z\0'\u00e9"), lot(1));
    Write other = firstWrite(unaware, new Key(table + "2", "other"), lot(2));
    Write plain = firstWrite(unaware, key("plain"), "no JSON");
    assertThat(unaware.commit(commit(odd, other, plain))).isTrue();
    assertThat(names(store, all, 10)).containsExactly(odd.key().name(), "ada");

    assertThat(store.commit(commit(next(first, lot(0)), write(key("unclaimed"), epoch, 1, lot(3)))))
        .isFalse();
    assertThat(names(store, all, 10)).containsExactly(odd.key().name(), "ada");

    Write cheap = next(first, lot(0));
    store.commit(commit(cheap, next(plain, lot(7))));
    assertThat(names(store, all, 1)).containsExactly("ada", odd.key().name(), "plain");
    assertThat(names(store, all.descending(), 2)).containsExactly("plain", odd.key().name(), "ada");
    assertThat(names(store, all.bounded(0, true, false).bounded(7, false, false), 2))
        .containsExactly(odd.key().name());

    store.commit(commit(next(odd, null)));
    store.commit(
        commit(store.store().canErase() ? erasing(store, next(cheap, null)) : next(cheap, "{}")));
    assertThat(names(store, all, 10)).containsExactly("plain");
  }

  @Test
  void aPatchIsIndexedByItsWholeValue() throws Exception {
    StoreClient store = indexer();
    assumeTrue(store.store().takesPatches());
    Write whole = firstWrite(store, ada, lot(25));
    Write earlier = firstWrite(store, key("earlier"), lot(25));
    store.commit(commit(whole, earlier));
    store.commit(commit(patch(earlier, "3")));
    awaitReady(store, toggle(store, HistorySetting.none(byPrice.name())));

    Write patch = patch(whole, "1");
    assertThat(store.commit(commit(patch))).isTrue();
    assertThat(store.commit(commit(patch(whole, "9")))).isFalse();
    assertThat(names(store, all.where(15), 10)).containsExactly("ada");
    assertThat(names(store, all.where(35), 10)).containsExactly("earlier");
    assertThat(names(store, all, 10)).hasSize(2);
  }

  /** Replaces the first of a price's two digits. */
  private static Write patch(Write last, String digit) {
    Margins margins = new Margins("{\"price\":".length(), "5}".length());
    return new Write(last.key(), last.epoch(), next(last, digit).row(), List.of(), margins);
  }

  @Test
  void anIndexIsBuiltWhileItsTableIsWrittenAndAgainAfterADrop() throws Exception {
    StoreClient store = indexer();
    StoreClient writer = indexer();
    Random random = new Random(1);
    List<Write> writes = new ArrayList<>(firstWrites(writer, "lot", 3500));
    writes.replaceAll(
        first -> write(first.key(), epoch, first.row().version(), lot(random.nextInt(500))));
    for (int from = 0; from < writes.size(); from += 500) {
      assertThat(writer.commit(commit(writes.subList(from, from + 500)))).isTrue();
    }
    HistorySetting setting = HistorySetting.none(byPrice.name());
    for (int round = 0; round < 2; round++) {
      assertThat(store.readIndex(all.query(null, 1)).state()).isEqualTo(State.ABSENT);
      change(writer, writes, random);
      setting = toggle(store, setting);
      do {
        change(writer, writes, random);
      } while (store.readIndex(all.query(null, 1)).state() == State.BUILDING);
      assertThat(names(store, all, 300))
          .isEqualTo(
              writes.stream()
                  .filter(write -> write.row().value() != null)
                  .sorted(Comparator.comparingInt(IndexContract::priceOf).thenComparing(Write::key))
                  .map(write -> write.key().name())
                  .toList());
      setting = toggle(store, setting);
    }
  }

  private void change(StoreClient writer, List<Write> writes, Random random) {
    int[] places =
        IntStream.generate(() -> random.nextInt(writes.size())).distinct().limit(60).toArray();
    for (int place : places) {
      writes.set(
          place, next(writes.get(place), random.nextInt(3) == 0 ? null : lot(random.nextInt(500))));
    }
    assertThat(writer.commit(commit(IntStream.of(places).mapToObj(writes::get).toList()))).isTrue();
  }

  private static int priceOf(Write write) {
    return Integer.parseInt(
        new String(Objects.requireNonNull(write.row().value()), UTF_8).replaceAll("\\D", ""));
  }

  private StoreClient indexer() throws Exception {
    StoreClient store = connect(LONG);
    assumeTrue(store.store().keepsIndexes());
    return store;
  }

  private static String lot(int price) {
    return "{\"price\":" + price + "}";
  }

  private static HistorySetting toggle(StoreClient store, HistorySetting present) {
    return store.setHistory(Definition.toggled(present));
  }

  private void awaitReady(StoreClient store, HistorySetting setting) throws InterruptedException {
    assertThat(store.historySettings()).contains(setting);
    while (store.readIndex(all.query(null, 1)).state() == State.BUILDING) {
      Thread.sleep(10);
    }
  }

  private List<String> names(StoreClient store, Selection selection, int limit) {
    List<String> names = new ArrayList<>();
    for (@Nullable IndexQuery query = selection.query(null, limit); query != null; ) {
      IndexQuery.Page page = store.readIndex(query);
      assertThat(page.state()).isEqualTo(State.READY);
      assertThat(page.entries()).hasSizeLessThanOrEqualTo(limit);
      for (IndexQuery.Entry entry : page.entries()) {
        names.add(byPrice.nameIn(entry.bytes()));
      }
      byte[] next = page.next();
      query = next == null ? null : query.after(next, limit);
    }
    return names;
  }
}
