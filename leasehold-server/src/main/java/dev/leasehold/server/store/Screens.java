package dev.leasehold.server.store;

import dev.leasehold.server.store.Storage.Entry;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Keeps erased data out of the pages of one view of a shard. Any thread may use it. */
final class Screens {
  private final Map<Kind, Keeper.Screen> byKind;

  Screens(Map<Kind, Keeper.Screen> byKind) {
    this.byKind = byKind;
  }

  /** Returns the keys of the records that tell what may be shown of a page. */
  List<byte[]> marksFor(List<Entry> page) {
    Set<byte[]> marks = new TreeSet<>(Arrays::compareUnsigned);
    for (Entry record : page) {
      Keeper.Screen screen = byKind.get(Kinds.of(record.key()));
      byte[] mark = screen == null ? null : screen.markOf(record.key());
      if (mark != null) {
        marks.add(mark);
      }
    }
    return List.copyOf(marks);
  }

  /**
   * Returns a page as a backup may have it, with an empty value for each record that is gone.
   *
   * @param marks those of its {@link #marksFor} that the same view has. A later one may lack them,
   *     since a mark goes when its work is done or its key moves.
   */
  List<Entry> shown(List<Entry> page, List<Entry> marks) {
    Map<byte[], byte[]> found = new TreeMap<>(Arrays::compareUnsigned);
    marks.forEach(mark -> found.put(mark.key(), mark.value()));
    return page.stream().map(record -> shown(record, found)).toList();
  }

  private Entry shown(Entry record, Map<byte[], byte[]> marks) {
    Keeper.Screen screen = byKind.get(Kinds.of(record.key()));
    byte[] mark = screen == null ? null : screen.markOf(record.key());
    return screen == null || mark == null
        ? record
        : new Entry(record.key(), screen.shown(record, marks.get(mark)));
  }
}
