package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.EntryMerge.Pair;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The retired fields that an earlier build moves into others, and that one build would drop. That
 * build is admitted only once a scan has found them in no value. If such a value comes back later,
 * the build fails to read it.
 */
public final class MovedFields {
  private record Moved(int place, String name) {}

  private final SchemaEntry entry;
  private final List<Moved> unscanned = new ArrayList<>();

  MovedFields(SchemaEntry entry, BuildFields build) {
    this.entry = entry;
    for (Pair pair : Guests.pairs(entry, build)) {
      droppedAt(entry, build, pair)
          .filter(name -> entry.find(pair.known(), Step.DRAINED, name) == null)
          .forEach(name -> unscanned.add(new Moved(pair.known(), name)));
    }
  }

  static Stream<String> droppedAt(SchemaEntry entry, BuildFields build, Pair pair) {
    Outline outline = build.outline(pair.own());
    return entry.at(pair.known()).stream()
        .filter(line -> line.step() == Step.MOVED)
        .map(Line::name)
        .filter(name -> build.entry.find(pair.own(), Step.DROPPED, name) != null)
        .filter(name -> outline != null && !outline.moved().contains(name));
  }

  /** Returns an entry that has a build's fields, with the marks of those that it moves. */
  static SchemaEntry marked(SchemaEntry entry, BuildFields build) {
    List<Moved> own = new ArrayList<>();
    for (Pair pair : Guests.pairs(entry, build)) {
      Outline outline = build.outline(pair.own());
      if (outline != null && pair.known() != SchemaEntry.NOTHING) {
        outline.moved().stream().sorted().forEach(name -> own.add(new Moved(pair.known(), name)));
      }
    }
    return with(entry, Step.MOVED, own);
  }

  public boolean needScan() {
    return !unscanned.isEmpty();
  }

  /** Names one of them that a value has. */
  public Optional<String> oneIn(byte[] value) {
    StoredFields stored = new StoredFields(entry, value);
    return unscanned.stream().flatMap(moved -> stored.named(moved.place, moved.name)).findFirst();
  }

  /** Whether a scan for these has also been one for some others. */
  public boolean cover(MovedFields others) {
    return entry.places().equals(others.entry.places());
  }

  /** Returns the entry with the news that no value has any of them. */
  public SchemaEntry drained() {
    return with(entry, Step.DRAINED, unscanned);
  }

  private static SchemaEntry with(SchemaEntry entry, Step step, List<Moved> fields) {
    List<List<Line>> places = new ArrayList<>(entry.places());
    for (Moved moved : fields) {
      Stream<Line> mark = Stream.of(Line.remark(step, moved.name, "field"));
      places.set(
          moved.place, Stream.concat(places.get(moved.place).stream(), mark).distinct().toList());
    }
    return entry.with(places);
  }
}
