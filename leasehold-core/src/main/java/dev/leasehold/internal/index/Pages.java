package dev.leasehold.internal.index;

import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.Entry;
import dev.leasehold.store.IndexQuery.Page;
import dev.leasehold.store.IndexQuery.State;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Joins the pages that the parts of an index give for one query. */
public final class Pages {
  private Pages() {}

  /** The result ends where the first of them stopped looking. */
  public static Page merge(List<Page> parts, IndexQuery query) {
    Comparator<byte[]> order = query.order();
    State worst = State.READY;
    byte[] end = null;
    List<Entry> all = new ArrayList<>();
    for (Page part : parts) {
      worst = part.state().compareTo(worst) > 0 ? part.state() : worst;
      all.addAll(part.entries());
      byte[] next = part.next();
      end = next != null && (end == null || order.compare(next, end) < 0) ? next : end;
    }
    if (worst != State.READY) {
      return Page.of(worst);
    }
    all.sort(Comparator.comparing(Entry::bytes, order));
    int count = 0;
    while (count < all.size() && (end == null || order.compare(all.get(count).bytes(), end) <= 0)) {
      count++;
    }
    return count > query.limit()
        ? new Page(worst, all.subList(0, query.limit()), all.get(query.limit() - 1).bytes())
        : new Page(worst, all.subList(0, count), end);
  }
}
