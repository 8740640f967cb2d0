package dev.leasehold.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.leasehold.Limits;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

/** The part of {@link StoreContract} about scans. */
abstract class ScanContract extends ReceiptContract {
  @Test
  void aScanShowsEachKeyThatHasAValueOnceWithItsNewestRow() throws Exception {
    StoreClient store = connect(LONG);
    List<Write> writes = firstWrites(store, "key", 300);
    store.commit(commit(writes));
    assertThat(scanAll(store, "", 1000, true)).hasSize(300);

    store.commit(commit(next(writes.get(7), null), next(writes.get(8), "second")));
    store.commit(commit(firstWrite(store, ada, "")));
    store.claim(key("only claimed"), epoch);
    store.commit(commit(firstWrite(store, new Key(table + "2", "key-7"), "another table's")));
    Map<String, String> expected = new HashMap<>(Map.of("ada", ""));
    writes.forEach(write -> expected.put(write.key().name(), "first"));
    expected.put("key-8", "second");
    expected.remove("key-7");
    for (int limit : new int[] {7, 299, 300, Scan.MOST_KEYS}) {
      assertThat(scanAll(store, "", limit, true)).isEqualTo(expected);
    }
    assertThat(scanAll(store, "", 50, false).keySet()).isEqualTo(expected.keySet());
    assertThat(store.commit(commit(next(writes.get(0), "still owned")))).isTrue();
  }

  @Test
  void aScansPrefixIsPlainTextAndMatchesNamesOfAnyLength() throws Exception {
    StoreClient store = connect(LONG);
    List<String> names =
        new ArrayList<>(List.of("a", "b", "a%", "a_", "a\\", "a\0", "a\0b", "ab", "A"));
    names.addAll(
        List.of(
            "\u00e9", "\u00e9a", "\u00ea", "\uffff", "\uffffa", "\ud83d\ude00", "\udbff\udfff"));
    for (int length : new int[] {126, 127, 128, 129, 255, 256, 257, Limits.MAX_KEY_BYTES}) {
      names.addAll(List.of("a".repeat(length), "b".repeat(length), "0".repeat(length)));
    }
    store.commit(commit(names.stream().map(name -> firstWrite(store, key(name), "v")).toList()));
    List<String> prefixes = new ArrayList<>(names);
    prefixes.addAll(List.of("", "aa", "%", "_", "c", "'"));
    for (String prefix : prefixes) {
      assertThat(scanAll(store, prefix, 3, false).keySet())
          .containsExactlyInAnyOrderElementsOf(
              names.stream().filter(name -> name.startsWith(prefix)).toList());
    }
  }

  @Test
  void aScanResumesAfterAKeyThatIsGoneAndTakesLargeValuesAFewAtATime() throws Exception {
    StoreClient store = connect(LONG);
    List<Write> writes = firstWrites(store, "key", 40);
    store.commit(commit(writes));
    String large = "x".repeat(Scan.PAGE_BYTES / 2);
    Map<String, Write> byName = new HashMap<>();
    writes.forEach(write -> byName.put(write.key().name(), next(write, large)));
    byName.values().forEach(write -> store.commit(commit(write)));

    String after = null;
    do {
      Scan.Page page = scan(store, new Scan(table, "", after, 1000, true));
      assertThat(page.items()).hasSizeLessThan(20);
      for (Scan.Item item : page.items()) {
        Write write = Objects.requireNonNull(byName.remove(item.name()), "A key came twice");
        assertThat(item.row()).usingRecursiveComparison().isEqualTo(write.row());
        store.commit(commit(next(write, null)));
      }
      after = page.next();
    } while (after != null);
    assertThat(byName).isEmpty();
  }

  private Map<String, String> scanAll(StoreClient store, String prefix, int limit, boolean values) {
    Map<String, String> found = new HashMap<>();
    String after = null;
    do {
      Scan.Page page = scan(store, new Scan(table, prefix, after, limit, values));
      assertThat(page.items()).hasSizeLessThanOrEqualTo(limit);
      for (Scan.Item item : page.items()) {
        String value = new String(Objects.requireNonNull(item.row().value()), UTF_8);
        assertThat(found.put(item.name(), value)).as("an earlier %s", item.name()).isNull();
      }
      after = page.next();
    } while (after != null);
    return found;
  }

  /** Skips the test if the store cannot scan. */
  private static Scan.Page scan(StoreClient store, Scan scan) {
    try {
      return store.scan(scan);
    } catch (CompletionException e) {
      assumeTrue(!(e.getCause() instanceof UnsupportedOperationException));
      throw e;
    }
  }
}
