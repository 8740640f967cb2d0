package dev.leasehold.internal.feed;

import dev.leasehold.internal.feed.RangeReader.Waiting;
import dev.leasehold.internal.feed.Recipient.Ending;
import dev.leasehold.internal.feed.Recipient.Portion;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.FeedQuery;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Reads the parts that a worker holds, and gives their entries to its recipient. It reads only a
 * little ahead, so a slow recipient costs the store and this process little more.
 */
final class Delivery {
  /** It bounds what a cursor lists as {@link Finished}. */
  private static final int PAGE_ENTRIES = 250;

  private static final int BATCH_ENTRIES = 500;
  private static final long MOST_BYTES_AHEAD = 16 << 20;

  /** A handler that reads a key must not find it older than the change that it was given. */
  static final long HOLD_BACK_NANOS =
      Timing.surelyAfter(Timing.SHOW_OLD_VALUE_MILLIS * Timing.MILLISECOND_NANOS);

  /** A call is taken to hang after this long, or some times as long as any that was handled. */
  private static final long HUNG_NANOS = 30 * Timing.SECOND_NANOS;

  private static final int TIMES_THE_LONGEST = 4;

  private final String feed;
  private final FeedCalls calls;
  private final Recipient recipient;

  /**
   * In the order of their turns. A turn lasts until a page has been handled, has had a whole call
   * to itself, or has failed.
   */
  private final List<RangeReader> readers = new ArrayList<>();

  /** The member under whose lease the parts are held. */
  private long member;

  private boolean busy;
  private boolean interrupted;
  private long busySinceNanos;
  private long patienceNanos = HUNG_NANOS;
  private long lastCallNanos;
  private boolean off;
  private long batches;

  Delivery(String feed, FeedCalls calls, Recipient recipient) {
    this.feed = feed;
    this.calls = calls;
    this.recipient = recipient;
  }

  void begin(List<Cursor> cursors, long holder) {
    member = holder;
    cursors.forEach(cursor -> readers.add(new RangeReader(cursor)));
  }

  void drop(int part) {
    of(part).forEach(reader -> reader.asked = null);
    readers.removeIf(reader -> reader.part() == part);
  }

  /** Stops or resumes a part's batches. A call that has begun goes on. */
  void setLeaving(int part, boolean leaving) {
    of(part).forEach(reader -> reader.leaving = leaving);
  }

  void setSuspect(int part, boolean suspect) {
    of(part).forEach(reader -> reader.suspect = suspect);
  }

  boolean hangs() {
    return busy && calls.clock().nanos() - busySinceNanos > patienceNanos;
  }

  /** Interrupts, once, a call that hangs and whose parts have all gone to others. */
  void interruptIfVoid() {
    if (hangs() && !interrupted && readers.stream().noneMatch(reader -> reader.taken > 0)) {
      interrupted = true;
      recipient.interrupt();
    }
  }

  boolean isBusy() {
    return busy;
  }

  boolean isBusyWith(int part) {
    return of(part).anyMatch(reader -> reader.taken > 0);
  }

  /** Returns how far a part has been handled. */
  List<Cursor> cursors(int part) {
    return of(part)
        .map(reader -> reader.handled)
        .sorted(Comparator.comparingLong(Cursor::from))
        .toList();
  }

  private Stream<RangeReader> of(int part) {
    return readers.stream().filter(reader -> reader.part() == part);
  }

  /** Counts the calls that the recipient has finished. */
  long batches() {
    return batches;
  }

  /** Whether a range's first batch waits for its cursor to be saved. */
  boolean awaitsSave() {
    return readers.stream().anyMatch(reader -> reader.awaitsSave);
  }

  /** Whether one does so, or will once the store has answered. */
  boolean isStarting() {
    return awaitsSave() || (!off && readers.stream().anyMatch(reader -> !reader.read.isPinned()));
  }

  /** Returns what to run once the present {@link #cursors} have been saved. */
  Runnable beginSave() {
    List<RangeReader> waiting = readers.stream().filter(reader -> reader.awaitsSave).toList();
    return () -> waiting.forEach(reader -> reader.awaitsSave = false);
  }

  boolean isOff() {
    return off && !readers.isEmpty();
  }

  boolean isFailing() {
    return readers.stream().anyMatch(reader -> reader.pauseNanos > 0);
  }

  long lagMillis() {
    return lagMillis(readers.stream());
  }

  /** Whether a part has been handled beyond any item that is old enough to have hung a handler. */
  boolean hasCaughtUp(int part) {
    return lagMillis(of(part)) < HUNG_NANOS / 2 / Timing.MILLISECOND_NANOS;
  }

  private long lagMillis(Stream<RangeReader> ranges) {
    long nowMillis = calls.clock().historyMillis();
    return ranges.mapToLong(reader -> nowMillis - reader.handled.upToMillis()).reduce(0, Math::max);
  }

  /** Has the ranges that were at their end ask again, all at once, which a store can batch. */
  void poll() {
    readers.forEach(reader -> reader.more = true);
  }

  /** Does all that can be done now. */
  void advance() {
    long nowNanos = calls.clock().nanos();
    if (!busy && isLeased()) {
      rereadStale(nowNanos);
    }
    boolean readsAhead = lastCallNanos <= RangeReader.FRESH_NANOS;
    long bytes = 0;
    for (RangeReader reader : readers) {
      for (Waiting page : reader.pages) {
        bytes += page.bytes();
      }
    }
    for (RangeReader reader : readers) {
      boolean hasRoom =
          reader.pages.isEmpty()
              || reader.rereads
              || (readsAhead && reader.hasRoom() && bytes < MOST_BYTES_AHEAD);
      PageRead asked = reader.asked;
      if (asked != null && nowNanos - reader.askedNanos > FeedCalls.PATIENCE_NANOS) {
        reader.askedNanos = nowNanos;
        calls.read(asked);
      } else if (asked == null && hasRoom && reader.isDue(nowNanos)) {
        ask(reader, nowNanos);
      }
    }
    if (!busy && isLeased()) {
      deliver(nowNanos);
    }
  }

  /** Reads only so many stale pages again as the recipient will reach while they are fresh. */
  private void rereadStale(long nowNanos) {
    long wanted = BATCH_ENTRIES * Math.max(1, RangeReader.FRESH_NANOS / Math.max(1, lastCallNanos));
    for (RangeReader reader : readers) {
      if (wanted <= 0 || reader.leaving || reader.awaitsSave || reader.pages.isEmpty()) {
        continue;
      }
      if (!reader.rereads && reader.isStale(nowNanos)) {
        reader.reread(nowNanos);
      } else if (reader.rereads && !reader.keepsTurn(nowNanos)) {
        // Its shard is silent. Others may be too, and are not to be waited for one by one.
        wanted = Long.MAX_VALUE;
      }
      wanted -= reader.pages.element().step().entries().size();
    }
  }

  private void endTurn(RangeReader reader) {
    if (readers.remove(reader)) {
      readers.add(reader);
    }
  }

  /** Others take this worker's parts unasked only once its lease has ended. */
  private boolean isLeased() {
    return calls.isLeased() && calls.member() == member;
  }

  @SuppressWarnings("ReferenceEquality") // A question after a failure may equal the stale one.
  private void ask(RangeReader reader, long nowNanos) {
    FeedQuery query = reader.next().query(feed, PAGE_ENTRIES);
    long askedMillis = calls.clock().historyMillis();
    Consumer<FeedQuery.Page> reply =
        page -> {
          if (reader.asked != null && reader.asked.query == query) {
            reader.asked = null;
            reader.more = false;
            heard(reader, page, askedMillis);
            advance();
          }
        };
    reader.asked = new PageRead(query, reader.isBehind, reply);
    reader.askedNanos = nowNanos;
    calls.read(reader.asked);
  }

  private void heard(RangeReader reader, FeedQuery.Page page, long askedMillis) {
    off = !page.setting().isOn();
    long heardMillis = calls.clock().historyMillis();
    if (off
        || (reader.rereads
            && !reader.yieldsTo(
                reader.handled.step(page, askedMillis, heardMillis), calls.clock().nanos()))) {
      return;
    }
    boolean isNarrower = page.to() < reader.read.to();
    // The pages that wait are of the whole range, so it is split only after them.
    if (isNarrower && !reader.pages.isEmpty()) {
      return;
    }
    if (isNarrower) {
      readers.add(reader.splitAt(page.to()));
    }
    Cursor.Step step = reader.read.step(page, askedMillis, heardMillis);
    reader.add(step, calls.clock().nanos() + HOLD_BACK_NANOS);
  }

  private void deliver(long nowNanos) {
    List<RangeReader> from = new ArrayList<>();
    List<Portion> entries = new ArrayList<>();
    long missedMillis = Long.MAX_VALUE;
    // A step that threw may have left pages counted, which the end of this batch would pass over.
    readers.forEach(reader -> reader.taken = 0);
    for (RangeReader reader : readers) {
      // One that has failed goes alone, so that a bad item holds up no other range.
      boolean alone = reader.pauseNanos > 0 || reader.suspect;
      if (reader.leaving || reader.awaitsSave || (alone && !from.isEmpty())) {
        continue;
      } else if (from.isEmpty() && reader.keepsTurn(nowNanos)) {
        return;
      } else if (reader.rereads || reader.isStale(nowNanos)) {
        continue;
      }
      for (Waiting page : reader.pages) {
        List<FeedQuery.Entry> next = page.step().entries();
        if (page.readyNanos() > nowNanos || entries.size() + next.size() > BATCH_ENTRIES) {
          break;
        }
        if (page.step().missed()) {
          // A recipient catches up when it hears of a gap. Entries from before it would undo that.
          if (reader.taken > 0) {
            break;
          }
          missedMillis = Math.min(missedMillis, reader.handled.upToMillis());
        }
        next.forEach(
            entry -> entries.add(new Portion(entry, reader.handled.finished().itemsOf(entry))));
        reader.taken++;
      }
      if (reader.taken > 0) {
        from.add(reader);
        if (alone) {
          break;
        }
      }
    }
    if (!from.isEmpty()) {
      busy = true;
      interrupted = false;
      busySinceNanos = nowNanos;
      try {
        recipient.take(
            missedMillis == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(missedMillis),
            entries,
            new Batch(from, missedMillis != Long.MAX_VALUE));
      } catch (RuntimeException | Error e) {
        busy = false;
        throw e;
      }
    }
  }

  /** The batch that the recipient has. */
  private final class Batch implements Recipient.Progress {
    /** The ranges that it has yet to finish, in its order. */
    private final List<RangeReader> from;

    /** Counts the entries of its pages that cursors have passed. */
    private int passed;

    /**
     * Such a batch is not stopped for its age, or its recipient would catch up before each call.
     */
    private final boolean hasGap;

    Batch(List<RangeReader> from, boolean hasGap) {
      this.from = from;
      this.hasGap = hasGap;
    }

    @Override
    public boolean reached(int entries, int items) {
      long nowNanos = calls.clock().nanos();
      batches++;
      lastCallNanos = nowNanos - busySinceNanos;
      patienceNanos = Math.max(patienceNanos, TIMES_THE_LONGEST * lastCallNanos);
      busySinceNanos = nowNanos;
      boolean hadWholeCall = entries > 0 || items > 0;
      while (!from.isEmpty()) {
        RangeReader reader = from.get(0);
        int taken = reader.taken;
        passed += reader.finish(entries - passed, items);
        if (hadWholeCall || reader.taken < taken) {
          endTurn(reader);
        }
        hadWholeCall = false;
        if (reader.taken > 0) {
          break;
        }
        from.remove(0);
      }
      return isLeased()
          && (hasGap || from.stream().noneMatch(reader -> reader.isStale(nowNanos)))
          && from.stream().allMatch(reader -> !reader.leaving && readers.contains(reader));
    }

    @Override
    public void ended(Ending ending) {
      busy = false;
      switch (ending) {
        case HANDLED -> reached(Integer.MAX_VALUE, 0);
        case STOPPED -> from.forEach(reader -> reader.taken = 0);
        case FAILED -> {
          from.forEach(reader -> reader.failed(calls.clock().nanos()));
          from.forEach(Delivery.this::endTurn);
        }
      }
      advance();
    }
  }
}
