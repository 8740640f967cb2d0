package dev.leasehold.internal.mirror;

import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Ranking.Place;
import dev.leasehold.internal.index.ClassView;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.index.SortedEntries;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a ranking. Its lock is taken for a few updates at a time, so no reader waits for a
 * page of them. While the table is read again, readers go on with the entries from before.
 */
public final class Board implements Sink {
  private final Definition order;
  private final ClassView view;
  private final EntryMaker maker;
  private @Nullable SortedEntries shown;
  private @Nullable SortedEntries written;

  /** Takes the order with the best first. */
  public Board(Definition order, ClassView view) {
    this.view = view;
    this.order = order;
    this.maker = new EntryMaker(List.of(order));
  }

  @Override
  public synchronized void loading() {
    written = new SortedEntries(ThreadLocalRandom.current().nextLong());
  }

  @Override
  public void take(List<State> states) {
    List<SortedEntries.Change> changes = new ArrayList<>();
    for (State state : states) {
      byte[] sortKey = sortKeyOf(state);
      changes.add(
          new SortedEntries.Change(
              state.name().getBytes(StandardCharsets.UTF_8),
              sortKey != null && order.startsWithNumber(sortKey) ? sortKey : null,
              0));
      if (changes.size() == SortedEntries.AT_ONCE) {
        put(changes);
        changes.clear();
      }
    }
    put(changes);
  }

  private byte @Nullable [] sortKeyOf(State state) {
    try {
      return view.sortKey(maker, state.stored());
    } catch (CodecException unreadable) {
      return null;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void put(List<SortedEntries.Change> changes) {
    SortedEntries entries = written;
    boolean isShown = entries == shown;
    if (entries != null) {
      // A full heap may leave them half changed, and nobody must read them then.
      written = null;
      shown = isShown ? null : shown;
      entries.putAll(changes, change -> {});
      written = entries;
      shown = isShown ? entries : shown;
    }
  }

  @Override
  public synchronized boolean isIntact() {
    return written != null;
  }

  public synchronized boolean isShown() {
    return shown != null;
  }

  @Override
  public synchronized void loaded() {
    shown = written;
  }

  public synchronized void clear() {
    shown = null;
    written = null;
  }

  private SortedEntries shown() {
    if (shown == null) {
      throw new NotAppliedException(
          "The ranking of '" + order.table() + "' is still reading the table");
    }
    return shown;
  }

  public synchronized long size() {
    return shown().size();
  }

  public List<Place> from(long rank, int count) {
    List<byte[]> entries;
    synchronized (this) {
      entries = entriesFrom(shown().at(rank - 1), count);
    }
    return places(rank, entries);
  }

  public List<Place> around(String key, int neighbours) {
    byte[] name = key.getBytes(StandardCharsets.UTF_8);
    long first;
    List<byte[]> entries;
    synchronized (this) {
      SortedEntries.Cursor at = shown().find(name);
      if (at == null) {
        return List.of();
      }
      long before = at.before();
      int above = (int) Math.min(before, neighbours);
      for (int i = 0; i < above; i++) {
        at.step(-1);
      }
      first = before - above + 1;
      entries = entriesFrom(at, above + 1 + neighbours);
    }
    return places(first, entries);
  }

  private static List<byte[]> entriesFrom(SortedEntries.Cursor at, int count) {
    List<byte[]> entries = new ArrayList<>();
    for (; at.hasEntry() && entries.size() < count; at.step(1)) {
      entries.add(at.entry());
    }
    return entries;
  }

  private List<Place> places(long firstRank, List<byte[]> entries) {
    Place[] places = new Place[entries.size()];
    for (int i = 0; i < places.length; i++) {
      places[i] =
          new Place(
              firstRank + i, order.nameIn(entries.get(i)), order.firstNumberIn(entries.get(i)));
    }
    return List.of(places);
  }
}
