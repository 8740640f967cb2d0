package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.schema.Line.Step;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fields in one value's JSON, each with its line in an entry. It needs no classes. */
public final class StoredFields {
  /**
   * One field of one object.
   *
   * @param above the object's path
   * @param line null if no build has it
   */
  record Field(int place, String above, @Nullable Line line, Span holder, int index) {
    Span span() {
      return holder.parts().get(index);
    }

    String path() {
      return above + "." + span().name();
    }

    boolean isColumn() {
      return holder.token() == JsonToken.START_ARRAY;
    }
  }

  final List<Field> fields = new ArrayList<>();

  /** The further ones that some build takes, although they are none of its fields. */
  private final List<Field> ignored = new ArrayList<>();

  /** The arrays that are lists or sets. */
  final List<Span> collections = new ArrayList<>();

  /** The lines of the fields that some object lacks, by the object's place. */
  final List<Lack> lacks = new ArrayList<>();

  record Lack(int place, Line line, String above, Span holder) {}

  /** A part of the value in which only a class could tell what stands where. */
  record Unclear(int place, String path, Span part) {
    boolean holds(String below) {
      return below.startsWith(path + "<");
    }
  }

  final List<Unclear> unclear = new ArrayList<>();
  private final SchemaEntry entry;
  private final byte[] bytes;

  private final @Nullable Visitor visitor;

  /** Is shown each part of the value that has a line. */
  interface Visitor {
    void see(Line line, String path, Span part);
  }

  /** Bytes that are not JSON have no fields. */
  public StoredFields(SchemaEntry entry, byte[] bytes) {
    this(entry, bytes, null);
  }

  StoredFields(SchemaEntry entry, byte[] bytes, @Nullable Visitor visitor) {
    this(entry, bytes, visitor, Span.Elements.ALL);
  }

  StoredFields(SchemaEntry entry, byte[] bytes, @Nullable Visitor visitor, Span.Elements elements) {
    this.visitor = visitor;
    this.entry = entry;
    this.bytes = bytes;
    Line root = entry.find(SchemaEntry.TOP, Step.VALUE, "");
    Span value = root == null ? null : parse(bytes, elements);
    if (value != null) {
      enter(root, "", value, List.of());
    }
  }

  static @Nullable Span parse(byte[] bytes) {
    return parse(bytes, Span.Elements.ALL);
  }

  private static @Nullable Span parse(byte[] bytes, Span.Elements elements) {
    try {
      return Span.of(bytes, elements);
    } catch (IOException notJson) {
      return null;
    }
  }

  /** Returns the paths of the fields that no build has had, and that none drops. */
  public List<String> strangers() {
    return fields.stream()
        .filter(each -> each.line == null && !isDropped(each))
        .map(Field::path)
        .distinct()
        .toList();
  }

  /** Returns the value without its retired fields, which a write may drop. */
  public byte[] withoutRetired() {
    return without(Stream.concat(fields.stream(), ignored.stream()).filter(this::isDropped));
  }

  /** Returns the paths of the unset fields that some build lacks, if they are empty too. */
  Set<String> unsetGuests() {
    return unset().map(Field::path).collect(Collectors.toSet());
  }

  byte[] withoutUnset(Set<String> paths) {
    return without(unset().filter(field -> paths.contains(field.path())));
  }

  private Stream<Field> unset() {
    return fields.stream()
        .filter(field -> field.line != null && field.line.notes().contains(Line.Note.LEFT_OUT))
        .filter(field -> !field.isColumn() || field.index + 1 == field.holder.parts().size())
        .filter(field -> !isSet(field) && Meanings.isEmpty(field.span()));
  }

  private byte[] without(Stream<Field> some) {
    BitSet cut = new BitSet();
    some.sorted(Comparator.comparingInt(Field::index)).forEach(field -> cut(field, cut));
    return cut.isEmpty() ? bytes : left(cut, Map.of());
  }

  private boolean isDropped(Field field) {
    return field.line == null
        ? entry.find(field.place, Step.DROPPED, field.span().name()) != null
        : field.line.notes().contains(Line.Note.RETIRED);
  }

  /** Whether a path leads through an object whose subtype only a class could tell. */
  public boolean hides(String path) {
    return unclear.stream().anyMatch(each -> each.holds(path));
  }

  /** Whether a field is set. Where it {@link #hides}, any field of its name counts. */
  boolean maySet(String path) {
    Line line = entry.field(path);
    return !setAt(path).isEmpty()
        || (line != null
            && unclear.stream()
                .filter(each -> each.holds(path))
                .flatMap(each -> each.part.all())
                .anyMatch(
                    part ->
                        part.name().equals(line.name())
                            && !line.asGuest().isUnsetAs(part.json(bytes))));
  }

  /** Returns the paths at which the objects of a place have a name, even if it holds 0 or null. */
  Stream<String> named(int place, String name) {
    return Stream.concat(
        Stream.concat(fields.stream(), ignored.stream())
            .filter(field -> field.place == place && field.span().name().equals(name))
            .map(Field::path),
        unclear.stream()
            .filter(each -> each.part.all().anyMatch(part -> part.name().equals(name)))
            .map(each -> each.path + "." + name));
  }

  /** Returns the paths of the fields that an object has under a second name. */
  Stream<String> repeated() {
    Set<List<Object>> met = new HashSet<>();
    return fields.stream()
        .filter(each -> each.line != null && !met.add(List.of(each.holder.start(), each.line)))
        .map(Field::path);
  }

  /** Whether each of its objects is known to have all of its fields. */
  boolean isComplete() {
    return lacks.isEmpty() && unclear.isEmpty();
  }

  boolean isSet(Field field) {
    return field.line == null || !field.line.asGuest().isUnsetAs(json(field));
  }

  String json(Field field) {
    return field.span().json(bytes);
  }

  /**
   * Returns the value without the field at that path wherever it is set, in every object of that
   * class. All other bytes stay as they are.
   */
  public byte[] without(String path) {
    BitSet cut = new BitSet();
    Map<Integer, String> fillers = new HashMap<>();
    for (Field field : fieldsSetAt(path).toList()) {
      if (field.isColumn() && field.index + 1 < field.holder.parts().size()) {
        // Later fields must keep their places.
        String unset = Objects.requireNonNull(field.line).asGuest().json();
        if (unset.isEmpty()) {
          throw new IllegalArgumentException(
              path + " has no constant default, and later places of its array are in use");
        }
        cut.set(field.span().start(), field.span().end());
        fillers.put(field.span().end(), unset);
      } else {
        cut(field, cut);
      }
    }
    return left(cut, fillers);
  }

  private byte[] left(BitSet cut, Map<Integer, String> fillers) {
    ByteArrayOutputStream left = new ByteArrayOutputStream(bytes.length);
    for (int i = cut.nextClearBit(0); i < bytes.length; i = cut.nextClearBit(i + 1)) {
      if (i > 0 && cut.get(i - 1)) {
        left.writeBytes(fillers.getOrDefault(i, "").getBytes(StandardCharsets.UTF_8));
      }
      left.write(bytes[i]);
    }
    return left.toByteArray();
  }

  /** Whether {@link #without} would make two elements equal in what may be a set. */
  public boolean mergesElementsWithout(String path) {
    return ElementForms.merge(this, fieldsSetAt(path).toList(), bytes);
  }

  /** Returns the JSON of what {@link #without} would remove. */
  public List<String> setAt(String path) {
    return fieldsSetAt(path).map(this::json).toList();
  }

  @SuppressWarnings("ReferenceEquality") // Two classes may have equal lines.
  private Stream<Field> fieldsSetAt(String path) {
    Line line = entry.field(path);
    return fields.stream()
        .filter(field -> field.line == line && (line != null || field.path().equals(path)))
        .filter(this::isSet);
  }

  /** A field goes with the comma before it, or with the one after it if nothing is left before. */
  private static void cut(Field field, BitSet cut) {
    List<Span> all = field.holder.parts();
    Span span = field.span();
    if (cut.nextClearBit(all.get(0).from()) < span.from()) {
      cut.set(all.get(field.index - 1).end(), span.end());
    } else {
      cut.set(
          span.from(), field.index + 1 < all.size() ? all.get(field.index + 1).from() : span.end());
    }
  }

  /** {@code typeIds} are the fields of this object that have chosen its class. */
  private void enter(@Nullable Line line, String above, Span value, List<String> typeIds) {
    if (line != null && visitor != null) {
      visitor.see(line, line.pathBelow(above), value);
    }
    if (line == null || line.holds() == SchemaEntry.NOTHING) {
      return;
    }
    int place = line.holds();
    String path = line.pathBelow(above);
    Line entryValue = first(place, Step.ENTRY_VALUE);
    if (entryValue != null
        && value.token() == JsonToken.START_OBJECT
        && value.parts().size() == 1) {
      enter(entry.find(place, Step.PART, entryValue.name()), path, value.parts().get(0), List.of());
      return;
    }
    if (!value.parts().isEmpty() && first(place, Step.PART) != null) {
      unclear.add(new Unclear(place, path, value));
    }
    Line typeId = first(place, Step.TYPE_ID);
    Line each =
        first(place, value.token() == JsonToken.START_ARRAY ? Step.ELEMENT : Step.MAP_VALUE);
    if (each != null) {
      if (each.step() == Step.ELEMENT) {
        collections.add(value);
      }
      value.parts().forEach(part -> enter(each, path, part, List.of()));
    } else if (typeId == null && first(place, Step.SUBTYPE) != null) {
      enterWrapper(place, path, value);
    } else if (value.token() == JsonToken.START_ARRAY) {
      for (int i = 0; i < value.parts().size(); i++) {
        Line column = entry.find(place, Step.COLUMN, "" + i);
        if (column != null) {
          fields.add(new Field(place, path, column, value, i));
        }
        enter(column, path, value.parts().get(i), List.of());
      }
    } else if (typeId != null) {
      Span id = value.get(typeId.name());
      List<String> used = new ArrayList<>(typeIds);
      used.add(typeId.name());
      enter(id == null ? null : named(place, Step.SUBTYPE, id.text()), path, value, used);
    } else if (value.token() == JsonToken.START_OBJECT) {
      enterObject(place, path, value, typeIds);
    }
  }

  /** A wrapped subtype is stored as {@code {"Sword":{...}}} or as {@code ["Sword",{...}]}. */
  private void enterWrapper(int place, String path, Span wrapper) {
    List<Span> parts = wrapper.parts();
    boolean isArray = wrapper.token() == JsonToken.START_ARRAY;
    Line subtype =
        parts.size() == (isArray ? 2 : 1)
            ? named(place, Step.SUBTYPE, isArray ? parts.get(0).text() : parts.get(0).name())
            : null;
    if (subtype != null) {
      enter(subtype, path, parts.get(parts.size() - 1), List.of());
    } else if (!parts.isEmpty()) {
      unclear.add(new Unclear(place, path, wrapper));
    }
  }

  private void enterObject(int place, String path, Span object, List<String> typeIds) {
    for (int i = 0; i < object.parts().size(); i++) {
      Span part = object.parts().get(i);
      Line line = named(place, Step.FIELD, part.name());
      if (line != null || !(typeIds.contains(part.name()) || isIgnored(place, part.name()))) {
        fields.add(new Field(place, path, line, object, i));
        Line outerId = line == null ? null : first(line.holds(), Step.OUTER_ID);
        Span id = outerId == null ? null : object.get(outerId.name());
        if (line != null && id != null) {
          enter(
              named(line.holds(), Step.SUBTYPE, id.text()), line.pathBelow(path), part, List.of());
        } else {
          enter(line, path, part, List.of());
        }
      } else if (!typeIds.contains(part.name())
          && entry.at(place).stream().noneMatch(each -> each.name().equals(part.name()))) {
        enter(first(place, Step.FURTHER), path, part, List.of());
      } else {
        ignored.add(new Field(place, path, null, object, i));
      }
    }
    for (Line line : entry.at(place)) {
      if (line.step() == Step.FIELD
          && object.get(line.name()) == null
          && line.aliases().stream().allMatch(alias -> object.get(alias) == null)) {
        lacks.add(new Lack(place, line, path, object));
      }
    }
  }

  private boolean isIgnored(int place, String name) {
    return entry.find(place, Step.IGNORED, name) != null || first(place, Step.ANY) != null;
  }

  private @Nullable Line first(int place, Step step) {
    return entry.at(place).stream().filter(line -> line.step() == step).findFirst().orElse(null);
  }

  private @Nullable Line named(int place, Step step, String name) {
    Line exact = entry.find(place, step, name);
    return exact != null
        ? exact
        : entry.at(place).stream()
            .filter(line -> line.step() == step && line.aliases().contains(name))
            .findFirst()
            .orElse(null);
  }
}
