package dev.leasehold.server.index;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.Pages;
import dev.leasehold.internal.index.SortedEntries;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.IndexQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica's entries of one index. Only the role's thread uses it. */
public final class LayeredIndex {
  /** An overlay's page ends once the entries that it has passed take this much. */
  static final int PAGE_BYTES = 64 << 10;

  /** About how much of the heap an overlay takes for each key. */
  private static final int LIKELY_ENTRY_BYTES = 70;

  public final Definition definition;

  /** The record of the row from which its build goes on, or null once it is built. */
  public byte @Nullable [] unbuiltFrom = {};

  private final Shelf shelf;
  private final long seed;
  private Base base;
  private Overlay recent;
  private @Nullable Merge merge;
  private boolean isFetching;
  private boolean isClosed;

  /** How much memory the recent overlay may take before it is merged. */
  private long roomBytes = Long.MAX_VALUE / 2;

  /** Makes an index that has yet to be built. */
  public LayeredIndex(Definition definition, Shelf shelf, long seed) {
    this.definition = definition;
    this.shelf = shelf;
    this.seed = seed;
    this.base = newBase();
    this.recent = newOverlay();
  }

  private Base newBase() {
    return new Base(new Run(shelf), new Run(shelf));
  }

  private Overlay newOverlay() {
    return new Overlay(seed, List.of(new Run(shelf)));
  }

  /** Sets about how much of the heap it may take. */
  public void allow(long heapBytes) {
    roomBytes = heapBytes / 2;
  }

  public long heapBytes() {
    return recent.heapBytes() + (merge == null ? 0 : merge.overlay.heapBytes());
  }

  /** Whether it is still reading back what a snapshot held. */
  public boolean isLoading() {
    return merge != null && !merge.hasReplayed();
  }

  public boolean isReady() {
    return unbuiltFrom == null && !isLoading();
  }

  /** Whether it is due for a merge. A long journal would make a restart slow. */
  public boolean isFull() {
    return !recent.isEmpty()
        && Math.max(recent.heapBytes(), 2 * recent.journals.get(0).bytes()) >= roomBytes;
  }

  /** Replaces a key's entry, or removes it if there is no sort key. */
  public void put(byte[] name, byte @Nullable [] sortKey, long expiresMillis) {
    recent.put(name, sortKey, expiresMillis);
    if (merge != null) {
      merge.wrote(1 + roomBytes / LIKELY_ENTRY_BYTES);
    }
    // Writes have outrun the merge, and now wait for it, so that memory stays bounded.
    while (recent.heapBytes() >= roomBytes + roomBytes / 2 && !recent.isEmpty()) {
      if (merge == null) {
        beginMerge();
      } else {
        step(merge);
      }
    }
  }

  /** Begins a merge, unless one is under way or nothing has changed. */
  public void beginMerge() {
    if (merge == null && !recent.isEmpty()) {
      recent.sortIn();
      merge = new Merge(base, recent, newBase(), List.of());
      recent = newOverlay();
    }
  }

  /** Does background work. Call it in each turn. */
  public void work() {
    if (isFull()) {
      beginMerge();
    }
    if (merge != null && !isFetching) {
      isFetching = true;
      shelf.fetch(
          merge.needs(),
          () -> {
            isFetching = false;
            if (merge != null && !isClosed) {
              step(merge);
            }
          });
    }
  }

  private void step(Merge running) {
    if (running.step()) {
      base.drop();
      running.overlay.journals.forEach(Run::drop);
      base = running.target;
      merge = null;
    }
  }

  /** Returns the blocks that {@link #page} would read now. */
  public List<Shelf.Place> needs(IndexQuery query) {
    return isReady() ? base.blocksFor(query).stream().map(base.entries::place).toList() : List.of();
  }

  /** Reads a page of the entries whose names pass a test, or of all. */
  public IndexQuery.Page page(IndexQuery query, @Nullable Predicate<byte[]> shown) {
    return Objects.requireNonNull(page(query, shown, shelf::get));
  }

  /** The same if that takes no I/O. Otherwise it returns null. */
  public IndexQuery.@Nullable Page pageAtHand(IndexQuery query, @Nullable Predicate<byte[]> shown) {
    return page(query, shown, shelf::atHand);
  }

  private IndexQuery.@Nullable Page page(
      IndexQuery query,
      @Nullable Predicate<byte[]> shown,
      Function<Shelf.Place, byte @Nullable []> blocks) {
    if (!isReady()) {
      return IndexQuery.Page.of(IndexQuery.State.BUILDING);
    }
    SortedEntries newest = recent.entries();
    IndexQuery.Page merged =
        base.page(
            query,
            blocks,
            merge == null ? List.of(newest) : List.of(newest, merge.overlay.entries()),
            shown);
    if (merged == null) {
      return null;
    }
    // The page ends where the base's does, at the latest.
    IndexQuery near = merged.next() == null ? query : upTo(query, merged.next());
    List<IndexQuery.Page> layers = new ArrayList<>(List.of(merged, recent.page(near, shown)));
    if (merge != null) {
      Predicate<byte[]> current = name -> !newest.has(name, 0, name.length);
      layers.add(merge.overlay.page(near, shown == null ? current : current.and(shown)));
    }
    return Pages.merge(layers, query);
  }

  private static IndexQuery upTo(IndexQuery query, byte[] last) {
    byte[] from = query.backwards() ? last : query.from();
    byte[] to = query.backwards() ? query.to() : Arrays.copyOf(last, last.length + 1);
    return new IndexQuery(query.index(), from, to, query.backwards(), query.limit());
  }

  /** Ends its background work, since its shelf is about to be replaced or closed. */
  public void close() {
    isClosed = true;
  }

  /** Removes all that it has on the shelf. */
  public void drop() {
    close();
    base.drop();
    journals().forEach(Run::drop);
    if (merge != null) {
      merge.target.drop();
    }
  }

  private List<Run> journals() {
    return Stream.concat(
            merge == null ? Stream.of() : merge.overlay.journals.stream(), recent.journals.stream())
        .toList();
  }

  /** Brings the shelf up to date, and writes what {@link #read} needs besides. */
  public void write(Buffer out) {
    recent.sortIn();
    Wire.putString(out, definition.name());
    Wire.putOptionalBytes(out, unbuiltFrom);
    Run.put(out, base.entries);
    Run.put(out, base.directory);
    Wire.putList(out, journals(), Run::put);
    List<Run> unfinished =
        merge == null ? List.of() : List.of(merge.target.entries, merge.target.directory);
    Wire.putList(out, unfinished, (to, run) -> Wire.putNumber(to, run.id));
  }

  /** Takes up an index from a snapshot. It can be written at once, and read a little later. */
  public static LayeredIndex read(Buffer in, Shelf shelf, long seed) {
    Definition definition = Objects.requireNonNull(Definition.named(Wire.getString(in)));
    LayeredIndex index = new LayeredIndex(definition, shelf, seed);
    index.unbuiltFrom = Wire.getOptionalBytes(in);
    index.base = new Base(Run.get(in, shelf), Run.get(in, shelf));
    List<Run> journals = Wire.getList(in, from -> Run.get(from, shelf));
    Wire.getList(in, Wire::getNumber).forEach(shelf::drop);
    List<Run> replayed = Stream.concat(Stream.of(index.base.directory), journals.stream()).toList();
    index.merge = new Merge(index.base, new Overlay(seed, journals), index.newBase(), replayed);
    return index;
  }
}
