package dev.leasehold.server.store;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Shows from the heap that most records of receipts do not exist, at a fiftieth of what the
 * database takes for that. It covers the periods that this replica has seen from their beginning,
 * as far as they fit. It is no part of the replicated state.
 *
 * <p>A receipt that it had not heard of would let its request run twice. So every record that is
 * added to a period must pass through {@link #add}.
 */
final class ReceiptFilters {
  private static final int FIRST_WORDS = 16;

  /** So small a period may hold only wrong dates, and is not given the room of a usual one. */
  private static final int SMALL_WORDS = 1024;

  private final long mostWords;
  private final NavigableMap<Long, ReceiptFilter> byPeriod = new TreeMap<>();
  private long words;

  /** The last period that was asked for, and its filter. */
  private long lastPeriod = Long.MIN_VALUE;

  private @Nullable ReceiptFilter last;

  ReceiptFilters(long mostBytes) {
    this.mostWords = mostBytes / Long.BYTES;
  }

  long bytes() {
    return words * Long.BYTES;
  }

  /** Hears of a period that has no record yet. */
  void begin(long period) {
    forget(period);
    byPeriod.put(period, new ReceiptFilter());
  }

  void dropUpTo(long period) {
    List.copyOf(byPeriod.headMap(period, true).keySet()).forEach(this::forget);
  }

  private void forget(long period) {
    ReceiptFilter gone = byPeriod.remove(period);
    words -= gone == null ? 0 : gone.words();
    lastPeriod = Long.MIN_VALUE;
    last = null;
  }

  void add(byte[] receiptKey) {
    long period = ReceiptLayout.periodOf(receiptKey);
    if (period != lastPeriod) {
      last = byPeriod.get(period);
      lastPeriod = period;
    }
    ReceiptFilter filter = last;
    if (filter != null && (!filter.isFull() || grow(period, filter))) {
      filter.add(hash(receiptKey));
    }
  }

  /** Earlier periods make room, since the database has merged each into one run. */
  private boolean grow(long period, ReceiptFilter filter) {
    long wanted = Math.max(FIRST_WORDS, 3 * filter.words());
    if (filter.words() >= SMALL_WORDS) {
      long usual = byPeriod.values().stream().mapToLong(ReceiptFilter::count).max().orElse(0);
      long expected = (usual + usual / 8) / ReceiptFilter.HASHES_IN_WORD - filter.words();
      wanted = usual > filter.count() ? Math.max(expected, filter.words() / 2) : wanted;
      wanted = Math.min(wanted, Math.max(expected, mostWords / 8));
    }
    while (words + wanted > mostWords && byPeriod.firstKey() < period) {
      forget(byPeriod.firstKey());
    }
    long granted = Math.min(wanted, mostWords - words);
    if (granted < FIRST_WORDS) {
      forget(period);
      return false;
    }
    filter.grow(Math.toIntExact(granted));
    words += granted;
    return true;
  }

  /** Returns the positions of those of these records that may exist, in order. */
  List<Integer> candidates(List<byte[]> recordKeys) {
    long[] hashes = new long[recordKeys.size()];
    @Nullable ReceiptFilter[] filters = new ReceiptFilter[hashes.length];
    for (int i = 0; i < hashes.length; i++) {
      byte[] key = recordKeys.get(i);
      filters[i] = ReceiptLayout.holds(key) ? byPeriod.get(ReceiptLayout.periodOf(key)) : null;
      hashes[i] = hash(key);
    }
    // A short loop of its own, so that the waits for memory overlap.
    List<Integer> left = new ArrayList<>();
    for (int i = 0; i < hashes.length; i++) {
      ReceiptFilter filter = filters[i];
      if (filter == null || filter.mayContain(hashes[i])) {
        left.add(i);
      }
    }
    return left;
  }

  /** Keys that were chosen to collide would only be looked up in the database. */
  private static long hash(byte[] receiptKey) {
    return RecordTable.hash(1, receiptKey);
  }
}
