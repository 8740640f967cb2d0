package dev.leasehold.internal.index;

import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.IndexQuery.Entry;
import dev.leasehold.store.IndexQuery.Page;
import dev.leasehold.store.IndexQuery.State;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Joins the pages that the parts of an index give for one query. */
public final class Pages {
  private Pages() {}

  /** The result ends where the first of them stopped looking. */
  public static Page merge(List<Page> parts, IndexQuery query) {
    State worst = State.READY;
    byte[] end = null;
    for (Page part : parts) {
      worst = part.state().compareTo(worst) > 0 ? part.state() : worst;
      byte[] next = part.next();
      end = next != null && (end == null || precedes(next, end, query)) ? next : end;
    }
    if (worst != State.READY) {
      return Page.of(worst);
    }
    List<Entry> merged = new ArrayList<>(query.limit());
    int[] taken = new int[parts.size()];
    while (true) {
      Entry first = null;
      int source = 0;
      for (int i = 0; i < taken.length; i++) {
        List<Entry> entries = parts.get(i).entries();
        Entry head = taken[i] < entries.size() ? entries.get(taken[i]) : null;
        if (head != null && (first == null || precedes(head.bytes(), first.bytes(), query))) {
          first = head;
          source = i;
        }
      }
      if (first == null || (end != null && precedes(end, first.bytes(), query))) {
        return new Page(worst, merged, end);
      } else if (merged.size() == query.limit()) {
        return new Page(worst, merged, merged.get(merged.size() - 1).bytes());
      }
      merged.add(first);
      taken[source]++;
    }
  }

  private static boolean precedes(byte[] one, byte[] other, IndexQuery query) {
    int order = Arrays.compareUnsigned(one, other);
    return query.backwards() ? order > 0 : order < 0;
  }
}
