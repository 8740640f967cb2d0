package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.EnumConstant;
import dev.leasehold.internal.codec.json.FieldDefault;
import dev.leasehold.internal.codec.json.Form;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.codec.json.Takes;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One codec's fields, as the entry of a table that only this build has opened. */
final class BuildFields {
  /** The kind of a field that each write replaces with a getter's result. */
  static final String COMPUTED = Outline.COMPUTED;

  /** A field that is read. */
  record Field(Defaults lines, FieldDefault missing) {}

  final SchemaEntry entry;

  private final List<List<Line>> places = new ArrayList<>();
  private final IdentityHashMap<Outline, Integer> numbers = new IdentityHashMap<>();
  private final Map<Integer, Outline> outlines = new HashMap<>();

  private final Map<List<Object>, Field> fields = new HashMap<>();
  private final Map<List<EnumConstant>, Integer> enums = new HashMap<>();
  private volatile @Nullable ArgumentFields asArgument;

  /** It may run the constructors of the codec's classes. */
  BuildFields(JsonCodec<?> codec) {
    List<Line> top = new ArrayList<>();
    places.add(top);
    Outline root = codec.outline();
    top.add(new Line(Step.VALUE, "", place(root), Set.of(root.kind()), Set.of(), null, Set.of()));
    top.addAll(Forms.linesOf("", codec.form()));
    top.add(takes("", root.takes(), Takes.reads(codec, "null")));
    entry = new SchemaEntry(places, Rollout.NONE);
  }

  ArgumentFields asArgument() {
    ArgumentFields known = asArgument;
    if (known == null) {
      known = new ArgumentFields(this);
      asArgument = known;
    }
    return known;
  }

  @Nullable Outline outline(int place) {
    return outlines.get(place);
  }

  /** Returns the build's field with a line's step and name, or null if it reads none. */
  @Nullable Field field(int place, Line line) {
    return fields.get(List.of(place, line.step(), line.name()));
  }

  /** Whether a value names all that it holds, so that no build can take it in another sense. */
  boolean spellsAllOut(byte[] value) {
    boolean isComplete = new StoredFields(entry, value).isComplete();
    return places.stream()
        .flatMap(List::stream)
        .noneMatch(
            line ->
                (line.notes().contains(Note.LEFT_OUT) && !isComplete)
                    || line.step() == Step.COLUMN
                    || (line.step() == Step.FORM && !Forms.isPlain(line))
                    || line.isCode());
  }

  /** Names a field by the class at a place, as a read that has missed it does. */
  Setting fieldOfClass(int place, String name) {
    Outline outline = outlines.get(place);
    Class<?> type = outline == null ? null : outline.type();
    return new Setting(name, "", type == null ? "" : type.getName());
  }

  Collection<Outline> outlines() {
    return outlines.values();
  }

  Set<String> retired(int place) {
    Outline outline = outlines.get(place);
    return outline == null ? Set.of() : outline.retired();
  }

  /** Whether it lacks a place of an array, and has retired every name which that has had. */
  boolean dropsColumn(int place, Line known) {
    return known.step() == Step.COLUMN
        && entry.find(place, Step.COLUMN, known.name()) == null
        && !known.aliases().isEmpty()
        && retired(place).containsAll(known.aliases());
  }

  private int place(Outline outline) {
    Integer known = numbers.get(outline);
    if (known != null) {
      return known;
    }
    List<Outline.Member> members = outline.members();
    List<EnumConstant> constants = outline.constants();
    int place = places.size();
    if (members.isEmpty() && outline.type() == null && !outline.open()) {
      Integer same =
          constants.isEmpty() ? (Integer) SchemaEntry.NOTHING : enums.putIfAbsent(constants, place);
      if (same != null) {
        return same;
      }
    }
    List<Line> lines = new ArrayList<>();
    places.add(lines);
    numbers.put(outline, place);
    outlines.put(place, outline);
    Step step = stepInto(outline);
    for (int i = 0; i < members.size(); i++) {
      add(place, step, step == Step.COLUMN ? "" + i : members.get(i).name(), members.get(i));
      Class<?> type = members.get(i).value().type();
      if (step == Step.SUBTYPE && type != null) {
        lines.add(Line.remark(Step.CLASS, members.get(i).name(), type.getSimpleName()));
      }
    }
    Stream.ofNullable(outline.further()).forEach(further -> add(place, Step.FURTHER, "", further));
    for (EnumConstant each : constants) {
      lines.add(
          new Line(
              Step.CONSTANT,
              each.text(),
              SchemaEntry.NOTHING,
              Set.of(each.name()),
              each.aliases(),
              null,
              Set.of()));
    }
    outline.tolerated().stream().sorted().forEach(name -> lines.add(Line.bare(Step.IGNORED, name)));
    outline.retired().stream()
        .filter(name -> members.stream().noneMatch(member -> member.name().equals(name)))
        .sorted()
        .forEach(name -> lines.add(Line.bare(Step.DROPPED, name)));
    Stream.ofNullable(outline.outerTypeProperty())
        .forEach(name -> lines.add(Line.remark(Step.OUTER_ID, name, "text")));
    Stream.ofNullable(outline.entryValue())
        .forEach(name -> lines.add(Line.remark(Step.ENTRY_VALUE, name, "converted")));
    String typeProperty = outline.typeProperty();
    if (typeProperty != null) {
      lines.add(Line.bare(Step.TYPE_ID, typeProperty));
    }
    if (outline.isPartial() || (step == Step.SUBTYPE && typeProperty == null)) {
      lines.add(Line.bare(Step.ANY, ""));
    }
    return place;
  }

  private void add(int place, Step step, String name, Outline.Member member) {
    FieldDefault missing = member.missing();
    Line line =
        new Line(
            step,
            name,
            place(member.value()),
            Set.of(member.kind()),
            step == Step.COLUMN ? Set.of(member.name()) : member.aliases(),
            missing == null ? null : missing.constant(),
            member.leftOut() ? Set.of(Note.LEFT_OUT) : Set.of());
    places.get(place).add(line);
    Outline holder = Objects.requireNonNull(outlines.get(place));
    if (line.isStored()) {
      places.get(place).add(takes(name, holder, member));
    }
    Form form = holder.formOf(member);
    if (form != null) {
      places.get(place).addAll(Forms.linesOf(name, form));
    }
    if (missing != null) {
      missing.findForEntry();
      Line remark = Defaults.remarkOn(name, missing.initialJson(), missing.code());
      places.get(place).add(remark);
      fields.put(List.of(place, step, name), new Field(new Defaults(line, remark), missing));
    }
  }

  private static Line takes(String name, Outline holder, Outline.Member member) {
    String word =
        holder.retired().contains(member.name()) ? Takes.CONVERTS : member.value().takes();
    return takes(name, word, holder.takesNullAs(member));
  }

  private static Line takes(String name, String word, boolean takesNull) {
    Set<String> words = takesNull ? Set.of(word, Takes.NULL) : Set.of(word);
    return new Line(Step.TAKES, name, SchemaEntry.NOTHING, words, Set.of(), null, Set.of());
  }

  private static Step stepInto(Outline outline) {
    return switch (outline.kind()) {
      case "row" -> Step.COLUMN;
      case "list", "set" -> Step.ELEMENT;
      case "map", "unordered-map" -> Step.MAP_VALUE;
      case "one-of" -> Step.SUBTYPE;
      case "converted" -> Step.PART;
      default -> Step.FIELD;
    };
  }
}
