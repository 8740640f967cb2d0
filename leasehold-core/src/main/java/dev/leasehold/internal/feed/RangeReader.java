package dev.leasehold.internal.feed;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One range that a worker holds: what has been handled of it, and the pages that come next. */
final class RangeReader {
  private static final long FIRST_PAUSE_NANOS = 100 * Timing.MILLISECOND_NANOS;
  private static final long LONGEST_PAUSE_NANOS = 10 * Timing.SECOND_NANOS;

  /**
   * A page that has waited for longer is read again, since one of its keys may have been erased.
   */
  static final long FRESH_NANOS = Timing.SECOND_NANOS;

  private static final int MOST_PAGES_AHEAD = 16;

  /** A page that waits for the handler, which may have it from {@code readyNanos} on. */
  record Waiting(Cursor.Step step, long bytes, long readyNanos) {}

  final Deque<Waiting> pages = new ArrayDeque<>();

  /** All before this has been handled. */
  Cursor handled;

  /** All before this has been handled, or is in {@link #pages}. */
  Cursor read;

  /** The question that is out. The answer to any other is stale. */
  @Nullable PageRead asked;

  long askedNanos;

  /** Whether the store may have more right now, so that the next question need not wait. */
  boolean more = true;

  /** Whether its last page has left more to read, or it has had none. */
  boolean isBehind = true;

  /** Whether another worker has asked for its part, so that no further batch may begin. */
  boolean leaving;

  /**
   * Whether {@link #handled} has been pinned since it was last saved. No batch begins meanwhile, or
   * a successor would not be told if that batch left the store.
   */
  boolean awaitsSave;

  /** Whether another worker's handler has hung on its part. */
  boolean suspect;

  /** How many of its first pages the handler has now. */
  int taken;

  /** The pause after its last batch, which is 0 unless that failed, and when the pause ends. */
  long pauseNanos;

  long resumeNanos = Long.MIN_VALUE;

  /** Whether its pages are being read again, and may not be handled meanwhile. */
  boolean rereads;

  /** Until when it keeps its turn for pages that are read again. */
  private long turnEndNanos = Long.MIN_VALUE;

  /** When the store last said that it cannot give its pages again. */
  private long keptNanos = Long.MIN_VALUE;

  /** It grows with each page that is handled, so little is read in vain for a slow handler. */
  private int pagesAhead = MOST_PAGES_AHEAD;

  RangeReader(Cursor start) {
    handled = start;
    read = start;
  }

  int part() {
    return Feeds.partOf(handled.from());
  }

  /** Keeps the keys below a position, and returns a reader of the rest. No page may be waiting. */
  RangeReader splitAt(long position) {
    RangeReader rest = new RangeReader(read.within(position, read.to()));
    moveTo(read);
    rest.leaving = leaving;
    rest.suspect = suspect;
    rest.awaitsSave = awaitsSave;
    read = read.within(read.from(), position);
    handled = read;
    return rest;
  }

  void add(Cursor.Step step, long readyNanos) {
    read = step.next();
    more = step.more();
    isBehind = more;
    if (step.missed() || !step.entries().isEmpty()) {
      pages.add(new Waiting(step, bytesOf(step.entries()), readyNanos));
      pin();
    } else if (pages.isEmpty()) {
      moveTo(read);
      // What the handler failed on has been erased.
      pauseNanos = more ? pauseNanos : 0;
    }
  }

  static long bytesOf(List<FeedQuery.Entry> entries) {
    return entries.stream().mapToLong(entry -> entry.body().length).sum();
  }

  /**
   * Moves past the first entries that the handler has, and the first items of the next. Returns how
   * many entries the pages had that it has passed.
   */
  int finish(int entries, int items) {
    if (entries == 0 && items == 0 && !pages.element().step().entries().isEmpty()) {
      return 0;
    }
    pauseNanos = 0;
    turnEndNanos = Long.MIN_VALUE;
    int passed = 0;
    for (; taken > 0; taken--) {
      List<FeedQuery.Entry> page = pages.element().step().entries();
      if (entries - passed < page.size()) {
        handled = handled.with(handled.finished().with(page, entries - passed, items));
        break;
      }
      passed += page.size();
      pagesAhead = Math.min(MOST_PAGES_AHEAD, pagesAhead + 1);
      handled = pages.remove().step().next();
      pin();
    }
    return passed;
  }

  /** Whether its next page should be asked for. */
  boolean isDue(long nowNanos) {
    return more && !leaving && nowNanos >= resumeNanos;
  }

  boolean hasRoom() {
    return pages.size() < pagesAhead;
  }

  /** Returns where its next question starts. */
  Cursor next() {
    return rereads ? handled : read;
  }

  boolean isStale(long nowNanos) {
    return !pages.isEmpty()
        && nowNanos > Math.max(pages.element().readyNanos(), keptNanos) + FRESH_NANOS;
  }

  void reread(long nowNanos) {
    rereads = true;
    asked = null;
    more = true;
    turnEndNanos = nowNanos + FeedCalls.PATIENCE_NANOS;
  }

  /**
   * Whether later ranges must wait for it. Otherwise, under a slow handler, a range whose answers
   * come later than others' would be stale at each of its turns.
   */
  boolean keepsTurn(long nowNanos) {
    return nowNanos < turnEndNanos
        && (rereads || (!pages.isEmpty() && pages.element().readyNanos() > nowNanos));
  }

  /**
   * Takes the answer to {@link #reread}, and returns whether that replaces its pages. If entries
   * have left the store for their age, these pages may be their last copy, and so they stay.
   */
  boolean yieldsTo(Cursor.Step again, long nowNanos) {
    rereads = false;
    if (again.missed() && again.next().era() == handled.era()) {
      keptNanos = nowNanos;
      return false;
    }
    pagesAhead = 1;
    dropPages();
    return true;
  }

  private void dropPages() {
    pages.clear();
    read = handled;
  }

  private void pin() {
    if (!handled.isPinned() && !pages.isEmpty()) {
      moveTo(pages.element().step().start());
    }
  }

  private void moveTo(Cursor cursor) {
    awaitsSave |= cursor.isPinned() && !handled.isPinned();
    handled = cursor;
  }

  /** Its pages are read anew after a pause, so that they take no room and show no erased key. */
  void failed(long nowNanos) {
    taken = 0;
    dropPages();
    asked = null;
    more = true;
    pauseNanos = Math.min(LONGEST_PAUSE_NANOS, Math.max(FIRST_PAUSE_NANOS, 2 * pauseNanos));
    resumeNanos = nowNanos + pauseNanos;
  }
}
