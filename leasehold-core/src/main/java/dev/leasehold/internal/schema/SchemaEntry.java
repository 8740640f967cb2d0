package dev.leasehold.internal.schema;

import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import dev.leasehold.internal.version.Versions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of all builds that have opened one table. It is a graph, since a class may hold
 * itself. Each place in a value has its lines, and the first place has the one line that leads to
 * the whole value.
 *
 * @param codecs the {@link CodecKinds} that may open the table. It is empty if only JSON ever has
 * @param versions the declared ones. The places are those of version 0
 */
public record SchemaEntry(
    List<List<Line>> places, Rollout rollout, Set<String> codecs, Versions versions) {
  /** The reserved table that holds each entry under its table's name. */
  public static final String TABLE = "leasehold.schemas";

  /** The entry of a table that no build has opened. */
  public static final SchemaEntry NONE = new SchemaEntry(List.of(List.of()), Rollout.NONE);

  static final int TOP = 0;

  /** The place below a number, a text or any other leaf. */
  static final int NOTHING = -1;

  /** One that names no kinds of codec. */
  public SchemaEntry(List<List<Line>> places, Rollout rollout) {
    this(places, rollout, Set.of(), Versions.NONE);
  }

  /**
   * A line, and the first path that leads to it.
   *
   * @param like the path under which the place that it leads to has been listed already, or null
   */
  public record Listed(String path, Line line, @Nullable String like) {}

  /**
   * Reads a stored entry, or returns {@link #NONE} for null.
   *
   * @throws dev.leasehold.CodecException if the bytes are no entry of a known format
   */
  public static SchemaEntry of(byte @Nullable [] bytes) {
    return bytes == null ? NONE : EntryFormat.read(bytes);
  }

  public byte[] toBytes() {
    return EntryFormat.write(this);
  }

  /** Whether only builds of 0.8.0 have opened the table. They have recorded less. */
  boolean isOfRelease08() {
    return places.stream()
        .flatMap(List::stream)
        .noneMatch(line -> line.step().isNewerThan08() && line.step() != Step.ACCEPTED);
  }

  List<Line> at(int place) {
    return place == NOTHING ? List.of() : places.get(place);
  }

  @Nullable Line find(int place, Step step, String name) {
    for (Line line : at(place)) {
      if (line.is(step, name)) {
        return line;
      }
    }
    return null;
  }

  /** Returns each line once. */
  public List<Listed> list() {
    List<Listed> listed = new ArrayList<>();
    list(TOP, "", new HashMap<>(), listed);
    return listed;
  }

  private void list(int place, String above, Map<Integer, String> seen, List<Listed> listed) {
    for (Line line : at(place)) {
      String path = line.pathBelow(above);
      String like = line.holds() == NOTHING ? null : seen.putIfAbsent(line.holds(), path);
      listed.add(new Listed(path, line, like));
      if (like == null) {
        list(line.holds(), path, seen, listed);
      }
    }
  }

  /** Returns the field that a path leads to, or null if no build has one there. */
  public @Nullable Line field(String path) {
    return field(TOP, "", path);
  }

  private @Nullable Line field(int place, String above, String wanted) {
    for (Line line : at(place)) {
      String path = line.pathBelow(above);
      if (path.equals(wanted) && line.isField()) {
        return line;
      }
      Line below = wanted.startsWith(path) ? field(line.holds(), path, wanted) : null;
      if (below != null) {
        return below;
      }
    }
    return null;
  }

  /** Whether a field is one that a build has done without, under any name. */
  public static boolean mayRetire(Line line) {
    return line.notes().contains(Note.ADDED) || line.notes().contains(Note.RETIRED);
  }

  /** Returns this entry with the field at that path retired, if it has one. */
  @SuppressWarnings("ReferenceEquality") // Two classes may have equal lines.
  public SchemaEntry retiring(String path) {
    Line ended = field(path);
    return new SchemaEntry(
        places.stream()
            .map(
                lines ->
                    lines.stream()
                        .map(each -> each == ended ? each.with(Note.RETIRED) : each)
                        .toList())
            .toList(),
        rollout.retiring(path).holding(ended == null ? List.of() : List.of(path)),
        codecs,
        versions);
  }

  /** Returns it with a field held, if any build has that. */
  public SchemaEntry holding(String path) {
    return field(path) == null ? this : with(rollout.holding(List.of(path)));
  }

  /** Whether JSON of any type has set something with the name or the place of a field. */
  public boolean maySetAnywhere(String path, byte[] json) {
    Line field = field(path);
    Line line =
        field != null ? field : Line.bare(Step.FIELD, path.substring(path.lastIndexOf('.') + 1));
    return Stream.ofNullable(StoredFields.parse(json))
        .flatMap(Span::all)
        .flatMap(
            holder ->
                line.step() == Step.COLUMN
                    ? holder.parts().stream()
                        .skip(Integer.parseInt(line.name()))
                        .limit(1)
                        .filter(part -> part.name().isEmpty())
                    : holder.parts().stream()
                        .filter(
                            part ->
                                part.name().equals(line.name())
                                    || line.aliases().contains(part.name())))
        .anyMatch(part -> part.start() < 0 || !line.asGuest().isUnsetAs(part.json(json)));
  }

  public SchemaEntry with(Rollout changed) {
    return new SchemaEntry(places, changed, codecs, versions);
  }

  public SchemaEntry with(Versions changed) {
    return new SchemaEntry(places, rollout, codecs, changed);
  }

  SchemaEntry with(List<List<Line>> changed) {
    return new SchemaEntry(changed, rollout, codecs, versions);
  }

  /** Whether a build has opened the table with {@code Codecs.json}. */
  public boolean hasFields() {
    return find(TOP, Step.VALUE, "") != null;
  }
}
