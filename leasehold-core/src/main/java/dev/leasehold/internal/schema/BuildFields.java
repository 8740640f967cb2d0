package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One codec's fields, as the entry of a table that only this build has opened. */
final class BuildFields {
  /** The kind of a field that each write replaces with a getter's result. */
  static final String COMPUTED = "computed";

  final SchemaEntry entry;

  private final List<List<Line>> places = new ArrayList<>();
  private final IdentityHashMap<Outline, Integer> numbers = new IdentityHashMap<>();
  private final Map<Integer, Outline> outlines = new HashMap<>();

  /** It may run the constructors of the codec's classes. */
  BuildFields(JsonCodec<?> codec) {
    List<Line> top = new ArrayList<>();
    places.add(top);
    Outline root = codec.outline();
    top.add(new Line(Step.VALUE, "", place(root), Set.of(root.kind()), Set.of(), null, Set.of()));
    entry = new SchemaEntry(places, Rollout.NONE);
  }

  @Nullable Outline outline(int place) {
    return outlines.get(place);
  }

  Set<String> retired(int place) {
    Outline outline = outlines.get(place);
    return outline == null ? Set.of() : outline.retired();
  }

  private int place(Outline outline) {
    Integer known = numbers.get(outline);
    if (known != null) {
      return known;
    }
    List<Outline.Member> members = outline.members();
    if (members.isEmpty() && outline.type() == null && !outline.open()) {
      return SchemaEntry.NOTHING;
    }
    int place = places.size();
    List<Line> lines = new ArrayList<>();
    places.add(lines);
    numbers.put(outline, place);
    outlines.put(place, outline);
    Step step = stepInto(outline);
    for (Outline.Member member : members) {
      lines.add(line(step, step == Step.COLUMN ? "" + lines.size() : member.name(), member));
    }
    outline.tolerated().stream().sorted().forEach(name -> lines.add(Line.bare(Step.IGNORED, name)));
    outline.retired().stream()
        .filter(name -> members.stream().noneMatch(member -> member.name().equals(name)))
        .sorted()
        .forEach(name -> lines.add(Line.bare(Step.DROPPED, name)));
    String typeProperty = outline.typeProperty();
    if (typeProperty != null) {
      lines.add(Line.bare(Step.TYPE_ID, typeProperty));
    }
    if (outline.open() || (step == Step.SUBTYPE && typeProperty == null)) {
      lines.add(Line.bare(Step.ANY, ""));
    }
    return place;
  }

  private Line line(Step step, String name, Outline.Member member) {
    boolean stored = !member.computed();
    return new Line(
        step,
        name,
        place(member.value()),
        Set.of(stored ? member.value().kind() : COMPUTED),
        step == Step.COLUMN ? Set.of(member.name()) : member.aliases(),
        stored ? member.defaultJson() : null,
        stored && member.leftOut() ? Set.of(Note.LEFT_OUT) : Set.of());
  }

  private static Step stepInto(Outline outline) {
    return switch (outline.kind()) {
      case "row" -> Step.COLUMN;
      case "list", "set" -> Step.ELEMENT;
      case "map", "unordered-map" -> Step.MAP_VALUE;
      case "one-of" -> Step.SUBTYPE;
      default -> Step.FIELD;
    };
  }
}
