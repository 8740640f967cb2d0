package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.value.ScratchCells;
import dev.leasehold.internal.value.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a member's writes from setting the fields that a table's entry {@linkplain Rollout holds}.
 * A build that lacks such a field would read the value in part, and then store nothing of its
 * class. So this spares that build refusals, and no data rests on it.
 */
public final class HeldFields {
  private final String table;
  private final Map<String, String> obstacles = new ConcurrentHashMap<>();
  private volatile SchemaEntry entry = SchemaEntry.NONE;

  HeldFields(String table) {
    this.table = table;
  }

  void learn(SchemaEntry newest) {
    entry = newest;
  }

  /** Returns the entry to which this member holds its writes. */
  public SchemaEntry entry() {
    return entry;
  }

  /** Hears that this member has had the entry allow a field. */
  public void allowed(String path) {
    entry = entry.with(entry.rollout().allowing(path));
    obstacles.remove(path);
  }

  /** Notes why a field is still held, and returns whether refusals will say something new. */
  public boolean blame(String path, String obstacle) {
    return !obstacle.equals(obstacles.put(path, obstacle));
  }

  /** Throws {@link CodecException} if a write has set a held field in a key that had it unset. */
  public void requireUnset(ScratchCells cells, int index) {
    SchemaEntry known = entry;
    for (String path : known.rollout().held()) {
      if (sets(known, path, cells.original(index), cells.value(index))
          && !isMoved(known, path, cells)) {
        throw refusal(cells, index, path);
      }
    }
  }

  /** Whether a run has only moved among its keys what a returned field held before its removal. */
  private static boolean isMoved(SchemaEntry entry, String path, ScratchCells cells) {
    List<String> before = returnedIn(entry, path, all(cells, cells::original));
    List<String> after = returnedIn(entry, path, all(cells, cells::value));
    return !after.isEmpty() && after.stream().allMatch(before::remove);
  }

  /** Whether a payload only repeats what such a field holds in the run's keys. */
  boolean isLeftOver(String path, Value payload, ScratchCells cells) {
    List<String> sent = returnedIn(entry, path, Stream.of(payload));
    return !sent.isEmpty()
        && returnedIn(entry, path, all(cells, cells::original)).containsAll(sent);
  }

  private static Stream<Value> all(ScratchCells cells, IntFunction<Value> value) {
    return IntStream.range(0, cells.size()).mapToObj(value);
  }

  /** It goes by the field's name, since the values may be of other tables. */
  private static List<String> returnedIn(SchemaEntry entry, String path, Stream<Value> values) {
    Line field = entry.field(path);
    List<String> set = new ArrayList<>();
    if (field != null && ReturnedFields.has(entry, path)) {
      values
          .flatMap(value -> Stream.ofNullable(value.bare().bytes()))
          .forEach(
              bytes ->
                  Stream.ofNullable(StoredFields.parse(bytes))
                      .flatMap(Span::all)
                      .filter(part -> part.name().equals(field.name()))
                      .map(part -> part.json(bytes))
                      .filter(json -> !field.asGuest().isUnsetAs(json))
                      .forEach(set::add));
    }
    return set;
  }

  boolean holds(String path) {
    return entry.rollout().held().contains(path);
  }

  CodecException refusal(ScratchCells cells, int index, String path) {
    String obstacle = obstacles.getOrDefault(path, "a member may lack it");
    return cells.refusalOfHeld(refusal(table, path, obstacle), table, path, index);
  }

  public static CodecException refusal(String table, String path, String obstacle) {
    return new CodecException(
        ("The new field %s cannot be set yet, since %s. Repeat the call once every member that"
                + " uses the table has the field, or see `leasehold schema %s --allow`")
            .formatted(path, obstacle, table),
        null);
  }

  /**
   * Whether a write sets a field. A key may still have what a returned field held before, and a
   * change to that would be dropped.
   */
  public static boolean sets(SchemaEntry entry, String path, Value before, Value after) {
    StoredFields now = fieldsOf(entry, after);
    if (!now.maySet(path)) {
      return false;
    }
    StoredFields earlier = fieldsOf(entry, before);
    if (!earlier.maySet(path)) {
      return true;
    }
    List<String> left = new ArrayList<>(earlier.setAt(path));
    return ReturnedFields.has(entry, path) && !now.setAt(path).stream().allMatch(left::remove);
  }

  private static StoredFields fieldsOf(SchemaEntry entry, Value value) {
    return new StoredFields(entry, Objects.requireNonNullElse(value.bare().bytes(), new byte[0]));
  }
}
