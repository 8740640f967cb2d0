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
    pauseNanos = 0;
    int passed = 0;
    for (; taken > 0; taken--) {
      List<FeedQuery.Entry> page = pages.element().step().entries();
      if (entries - passed < page.size()) {
        handled = handled.with(handled.finished().with(page, entries - passed, items));
        break;
      }
      passed += page.size();
      handled = pages.remove().step().next();
      pin();
    }
    return passed;
  }

  /** Whether its next page should be asked for. */
  boolean isDue(long nowNanos) {
    return more && !leaving && nowNanos >= resumeNanos;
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
    pages.clear();
    read = handled;
    asked = null;
    more = true;
    pauseNanos = Math.min(LONGEST_PAUSE_NANOS, Math.max(FIRST_PAUSE_NANOS, 2 * pauseNanos));
    resumeNanos = nowNanos + pauseNanos;
  }
}
