package dev.leasehold.internal.call;

import dev.leasehold.internal.lease.ExpiryMessages.SweepTurn;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.store.Scan;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Scans a table over and over while that is this member's turn, since a {@link ScanCall} removes
 * the keys that it finds due. Two sweepers at once would only waste work. Its timer starts a page.
 */
final class Sweeper extends Timer {
  private static final int LONGEST_PAGE = 1024;

  private final Router router;
  private final Context context;
  private final String table;
  private SweepTurn terms = new SweepTurn(false, 0);
  private @Nullable Page out;
  private @Nullable String after;
  private int limit = ScanCall.MOST_DUE;

  /** How many keys it removes at once. That grows while it is behind and meets no queue. */
  private int mostDue = ScanCall.MOST_DUE;

  /** What this pass has added to the rest after it. A slow store must not, so it counts pages. */
  private long gapNanos;

  /** Until when it lets its turn lapse, since a page has failed; 0 if none has. */
  private long asideUntilNanos;

  Sweeper(Router router, String table) {
    this.router = router;
    this.table = table;
    context = router.context;
  }

  /**
   * Whether it must not ask to keep its turn, so that a member which can reach the store gets it.
   * It goes on trying meanwhile, since there may be no such member.
   */
  boolean standsAside(long nowNanos) {
    return asideUntilNanos != 0 && nowNanos < asideUntilNanos;
  }

  /** Whether it is somewhere in its table, and so must keep its turn. */
  boolean isInPass() {
    return terms.sweeps() && (out != null || after != null);
  }

  void heard(SweepTurn newest) {
    terms = newest;
    asideUntilNanos = 0;
    if (out == null && !isSet()) {
      due(context.now());
    }
  }

  @Override
  protected void due(long nowNanos) {
    if (terms.sweeps() && router.host.member() != 0) {
      Page page = new Page();
      out = page;
      // One wrong clock must not empty the table.
      page.call.latestMillis = terms.nowMillis();
      page.call.mostDue = mostDue;
      router.start(page.call, nowNanos + Tuning.SWEEP_PAGE_NANOS);
    }
  }

  private final class Page implements Completion<Scan.Page> {
    final ScanCall call =
        new ScanCall(router, new Scan(table, "", after, limit, true), false, this);

    /**
     * It rests for as long as the page took, so a busy cluster slows it down. While it is behind,
     * and its removals meet no long queue, it rests only for as long as they queued.
     */
    @Override
    public boolean succeed(Scan.Page page) {
      long restNanos = context.now() - call.startNanos;
      asideUntilNanos = 0;
      after = page.next();
      boolean behind = call.due >= ScanCall.MOST_DUE;
      long queuedNanos = call.queuedNanos + context.env.queuedNanos();
      if (queuedNanos > Tuning.QUEUE_NANOS || !behind) {
        mostDue = Math.max(ScanCall.MOST_DUE, mostDue / 2);
      } else {
        mostDue = Math.min(LONGEST_PAGE, 2 * mostDue);
        restNanos = queuedNanos;
      }
      // The rest of a page that was cut short is read again.
      limit = call.due == call.mostDue ? mostDue : Math.min(LONGEST_PAGE, 2 * limit);
      gapNanos += behind ? 0 : Tuning.SWEEP_GAP_PER_PAGE_NANOS;
      if (after == null) {
        restNanos =
            Math.min(Tuning.LONGEST_SWEEP_GAP_NANOS, Math.max(Tuning.SWEEP_NANOS, gapNanos));
        gapNanos = 0;
        return rest(Math.max(restNanos, router.expiry.spreadNanos()));
      }
      return rest(restNanos);
    }

    /** Each of the page's removals may report a failure. */
    @Override
    public boolean fail(RuntimeException failure) {
      if (Objects.equals(out, this)) {
        // It may have had more removals than fit in a page's time.
        mostDue = ScanCall.MOST_DUE;
      }
      if (Objects.equals(out, this) && asideUntilNanos == 0) {
        // One such time ends its turn, and every other member offers within the next.
        asideUntilNanos = context.now() + 2 * Tuning.SWEEP_OFFER_NANOS + Tuning.SWEEP_NANOS;
      }
      return Objects.equals(out, this)
          && rest(Math.max(Tuning.SWEEP_NANOS, router.expiry.spreadNanos()));
    }

    private boolean rest(long nanos) {
      out = null;
      context.timers.set(Sweeper.this, context.now() + nanos);
      return true;
    }
  }
}
