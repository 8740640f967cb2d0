package dev.leasehold.internal.call;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Asks the store for a page of a table. It takes no key, and no owner hears of it, except that keys
 * which are due are removed before the page leaves them out.
 *
 * <p>A commit may have landed just before the store answered, and its owner may still be showing
 * the value before it. So the page is held back until no owner can be.
 */
public final class ScanCall extends Inquiry<Scan.Page> {
  /** A page ends after so many due keys, so that their removal holds up no other call. */
  static final int MOST_DUE = 128;

  /** For how long a page is held back. */
  public static final long HOLD_NANOS =
      Timing.surelyAfter(Timing.SHOW_OLD_VALUE_MILLIS * Timing.MILLISECOND_NANOS);

  /** The heap that an item's objects take, besides their contents. */
  private static final int ITEM_BYTES = 128;

  private final Scan scan;

  private final boolean holdsBack;

  private Scan.@Nullable Page held;
  private long showsNanos = Long.MAX_VALUE;

  /** No key that expires later is removed, whatever this member's clock says. */
  long latestMillis = Long.MAX_VALUE;

  /** Its page ends after so many due keys. */
  int mostDue = MOST_DUE;

  /** How many keys of its page were due. */
  int due;

  private int removed;

  /** {@code holdsBack} may be false if nobody sees the page for {@link #HOLD_NANOS}. */
  public ScanCall(Router router, Scan scan, boolean holdsBack, Completion<Scan.Page> completion) {
    super(router, new Key(scan.table(), scan.prefix() + "*"), Waits.STORE, completion);
    this.scan = scan;
    this.holdsBack = holdsBack;
  }

  @Override
  long bytes() {
    return Scan.PAGE_BYTES;
  }

  @Override
  void attempt() {
    if (!router.context.hasStore()) {
      router.backOff(this);
      return;
    }
    try {
      asked = router.context.store().scan(scan, this::found);
    } catch (UnsupportedOperationException e) {
      router.end(this);
      completion.fail(e);
    }
  }

  private void found(Scan.Page page) {
    if (router.context.isAbandoned()) {
      return;
    }
    asked = null;
    if (holdsBack) {
      held = page;
      showsNanos = router.context.now() + HOLD_NANOS;
      router.setTimer(this);
      if (ticket != null) {
        ticket.holdsAnswer(bytesOf(page));
      }
    } else {
      removeDue(page);
    }
  }

  private static long bytesOf(Scan.Page page) {
    long bytes = 0;
    for (Scan.Item item : page.items()) {
      byte[] value = item.row().value();
      bytes +=
          ITEM_BYTES
              + item.name().length()
              + item.row().ledger().length
              + (value == null ? 0 : value.length);
    }
    return bytes;
  }

  @Override
  long lookNanos() {
    return showsNanos;
  }

  @Override
  void look(long nowNanos) {
    removeDue(Objects.requireNonNull(held));
  }

  private void removeDue(Scan.Page page) {
    long byMillis = Math.min(latestMillis, router.context.env.clock().expiryMillis());
    List<Integer> places = new ArrayList<>();
    int end = 0;
    for (; end < page.items().size() && places.size() < mostDue; end++) {
      if (ExpiryHeader.millis(page.items().get(end).row().value()) <= byMillis) {
        places.add(end);
      }
    }
    due = places.size();
    if (due == 0) {
      succeed(page);
      return;
    }
    router.end(this);
    List<Scan.@Nullable Item> items = new ArrayList<>(page.items().subList(0, end));
    String next = end < page.items().size() ? page.items().get(end - 1).name() : page.next();
    for (int place : places) {
      Scan.Item item = page.items().get(place);
      ExpireCall.start(
          this,
          new Key(scan.table(), item.name()),
          byMillis,
          completion,
          value -> {
            items.set(place, holding(item, value));
            if (++removed == due) {
              completion.succeed(
                  new Scan.Page(items.stream().filter(Objects::nonNull).toList(), next));
            }
          });
    }
  }

  private static Scan.@Nullable Item holding(Scan.Item item, Value value) {
    return value.bytes() == null
        ? null
        : new Scan.Item(item.name(), new Row(0, 0, new byte[0], value.bytes()));
  }
}
