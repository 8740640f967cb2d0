package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.json.Form;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one build takes the parts of one payload for that its JSON does not spell out: fields that
 * are left out, ordinals and codes, places of arrays, kinds and forms. The writer's become its
 * {@link Legend}, to which each reader holds its own. All the texts here are part of that format.
 */
final class Meanings {
  /** The subject that says whether a stored field is unset, unless its being null or 0 does. */
  static final String UNSET = "unset";

  /** The subject that names the field in a place of an array. */
  static final String COLUMN = "field";

  /** The kind of a part of which a legend names none, be that a text or a list. */
  static final String TEXT = "text";

  static final String SET = "set";
  static final String ORDERED_SET = "ordered set";

  private static final String KIND = "kind";
  private static final Pattern PUNCTUATION = Pattern.compile("\\p{Punct}");
  private static final String FORM = "form of ";

  /**
   * One such part, where it first occurs under its path.
   *
   * @param text this build's word for it
   * @param formerTexts those that it has declared to mean the same
   */
  record Meaning(int offset, String path, String subject, String text, Set<String> formerTexts) {
    boolean isForm() {
      return subject.startsWith(FORM);
    }

    /** Whether it is about the form of a whole field, of which no legend says that it is plain. */
    boolean isWholeForm() {
      return isForm() && Forms.partOf(text).isEmpty();
    }

    boolean isKind() {
      return subject.equals(KIND);
    }

    /** Whether a legend leaves it unsaid. */
    boolean isPlain() {
      return isKind()
          ? text.equals(TEXT)
          : isForm() && (text.equals(Forms.PLAIN) || text.equals(Forms.UNPACKED));
    }

    /** Whether it is the packing of a field that the payload is known to have. */
    boolean isPacking() {
      return subject.equals(FORM + Step.FIELD + Form.PACKING)
          || subject.equals(FORM + Step.COLUMN + Form.PACKING);
    }

    private Meaning formerly(String name) {
      return new Meaning(offset, path, Meanings.formerly(subject), name, Set.of());
    }

    boolean is(int meaning) {
      return Legend.meaningOf(text) == meaning
          || formerTexts.stream().anyMatch(former -> Legend.meaningOf(former) == meaning);
    }
  }

  /** The name in the code of a field or a subtype, without its case and punctuation. */
  record Naming(Meaning own, String stored, Line line) {
    boolean isAsStored() {
      return own.text.equals(stored);
    }
  }

  /** A field, or a place of an array, that this build lacks. */
  record Stranger(int place, String above, String name, Span span) {}

  final List<Naming> namings = new ArrayList<>();
  final List<Stranger> strangers = new ArrayList<>();
  final List<Meaning> all = new ArrayList<>();
  final StoredFields stored;

  /** Those of the constants that are stored under another one's name in the code. */
  final List<Meaning> namesakes = new ArrayList<>();

  /**
   * The kinds of the sets that keep their order. They can read a list, so only a writer says so.
   */
  final List<Meaning> orderedSets = new ArrayList<>();

  /** The place of each constant, and of each place of an array, among its siblings. */
  final Map<Meaning, Integer> places = new HashMap<>();

  private final PayloadType type;
  private final Set<List<String>> seen = new HashSet<>();

  /** The paths of the fields that their classes list in {@code Retired}. */
  private final Set<String> converted = new HashSet<>();

  Meanings(PayloadType type, byte[] json) {
    this.type = type;
    stored = new StoredFields(type.entry, json, this::see, new TellingElements(type.entry));
    for (StoredFields.Field field : stored.fields) {
      if (field.line() == null) {
        strangers.add(
            new Stranger(field.place(), field.above(), field.span().name(), field.span()));
      } else {
        boolean isUnset = !stored.isSet(field);
        if (isUnset != isZero(field.span())) {
          all.add(new Meaning(field.span().start(), field.path(), UNSET, "" + isUnset, Set.of()));
        }
      }
    }
    for (StoredFields.Lack lack : stored.lacks) {
      addDefault(lack.line(), lack.line().pathBelow(lack.above()), lack.holder(), "");
    }
    for (StoredFields.Unclear each : stored.unclear) {
      addAllBelow(each.place(), each, "", new HashSet<>());
    }
  }

  /** Whether the class says that what is stored there is meant to be read in a new sense. */
  boolean isMeantToChange(Meaning meaning) {
    String path = meaning.path;
    return converted.stream()
        .anyMatch(
            field ->
                path.startsWith(field)
                    && path.substring(field.length()).matches("([\\[{<][^.]*)?"));
  }

  private void see(Line line, String path, Span part) {
    addForms(line, path, part, "");
    addKind(line, path, part);
    String inCode = type.nameInCode(line);
    if (inCode != null && seen.add(List.of(path, "name"))) {
      Meaning own =
          new Meaning(
              part.start(), path, line.isField() ? "field's name" : "class", inCode, Set.of());
      namings.add(new Naming(own, plainName(line.name()), line));
    }
    if (type.entry.find(line.holds(), Step.COLUMN, "0") != null) {
      for (int i = 0; i < part.parts().size(); i++) {
        if (type.entry.find(line.holds(), Step.COLUMN, "" + i) == null) {
          strangers.add(new Stranger(line.holds(), path, "" + i, part.parts().get(i)));
        }
      }
    }
    Stream<String> texts =
        part.token().isScalarValue()
            ? Stream.of(part.text())
            : part.parts().stream().map(Span::name);
    addConstants(line.holds(), texts, path, part, "");
  }

  /** An empty text is the same in any kind, and one element in any order. */
  private void addKind(Line line, String path, Span part) {
    boolean matters =
        part.token() == JsonToken.VALUE_STRING ? !part.text().isEmpty() : part.parts().size() > 1;
    String kind = type.kindOf(line);
    if (matters && kind != null && seen.add(List.of(path, KIND))) {
      boolean keepsOrder = kind.equals(ORDERED_SET);
      (keepsOrder ? orderedSets : all)
          .add(new Meaning(part.start(), path, KIND, keepsOrder ? SET : kind, Set.of()));
    }
  }

  /** Only a class could tell which of these lines the part has, so all of them count. */
  private void addAllBelow(int place, StoredFields.Unclear in, String above, Set<Integer> met) {
    if (!met.add(place)) {
      return;
    }
    Stream<String> texts = in.part().all().flatMap(each -> Stream.of(each.name(), each.text()));
    addConstants(place, texts, in.path() + above, in.part(), above);
    for (Line line : type.entry.at(place)) {
      if (line.step() == Step.PART || (line.isStored() && line.step() != Step.CONSTANT)) {
        String below = line.pathBelow(above);
        addForms(line, in.path() + below, in.part(), below);
        if (line.notes().contains(Note.LEFT_OUT)) {
          addDefault(line, in.path() + below, in.part(), above);
        }
        addAllBelow(line.holds(), in, below, met);
      }
    }
  }

  private void addForms(Line line, String path, Span part, String inside) {
    if (!seen.add(List.of(path))) {
      return;
    }
    noteIfConverted(line, path);
    for (String fact : type.formOf(line)) {
      add(part, path, FORM + line.step() + inside + Forms.partOf(fact), fact, Set.of());
    }
    if (line.step() == Step.COLUMN) {
      Outline.Member field = type.column(line);
      if (add(part, path, COLUMN + inside, field.name(), field.aliases())) {
        places.put(all.get(all.size() - 1), type.placeOf(line));
      }
    }
  }

  private void addConstants(
      int place, Stream<String> texts, String path, Span part, String inside) {
    texts
        .flatMap(text -> Stream.ofNullable(type.entry.find(place, Step.CONSTANT, text)))
        .filter(Line::isCode)
        .forEach(
            constant -> {
              int before = all.size();
              add(
                  part,
                  path,
                  "constant " + constant.name() + inside,
                  String.join("", constant.kinds()),
                  constant.aliases());
              if (all.size() > before) {
                places.put(all.get(before), place);
                if (type.hasConstantNamed(place, constant.name())) {
                  namesakes.add(all.get(before));
                }
              }
            });
  }

  private void addDefault(Line field, String path, Span holder, String inside) {
    String json = type.defaultOf(field);
    if (json != null && seen.add(List.of(path, "default"))) {
      noteIfConverted(field, path);
      String text = textOfDefault(json);
      Stream.concat(Stream.of(field.name()), field.aliases().stream().sorted())
          .forEach(name -> add(holder, path, defaultOf(name + inside), text, Set.of()));
    }
  }

  static String plainName(String name) {
    return PUNCTUATION.matcher(name).replaceAll("").toLowerCase(Locale.ROOT);
  }

  /** Returns the subject under which a legend has the writer's former names for a part. */
  static String formerly(String subject) {
    return "former " + subject;
  }

  /**
   * Returns the names that this build has declared its constants, places and subtypes to have had.
   */
  Stream<Meaning> formerNames() {
    Stream<Meaning> ofSubtypes =
        namings.stream()
            .filter(each -> !each.line.isField() && !each.isAsStored())
            .flatMap(
                each ->
                    each.line.aliases().stream()
                        .map(Meanings::plainName)
                        .sorted()
                        .map(each.own::formerly));
    return Stream.concat(
        all.stream().flatMap(each -> each.formerTexts.stream().sorted().map(each::formerly)),
        ofSubtypes);
  }

  static String defaultOf(String field) {
    return "default of " + field;
  }

  private void noteIfConverted(Line line, String path) {
    if (type.isListedAsRetired(line)) {
      converted.add(path);
    }
  }

  /** Returns whether it is the first under its path. */
  private boolean add(Span part, String path, String subject, String text, Set<String> former) {
    return seen.add(List.of(path, subject))
        && all.add(new Meaning(part.start(), path, subject, text, former));
  }

  static boolean isZero(Span part) {
    return part.token().isScalarValue()
        && part.token() != JsonToken.VALUE_STRING
        && isZero(part.text());
  }

  static boolean isZero(@Nullable String json) {
    return "null".equals(json) || "0".equals(json) || "false".equals(json) || "0.0".equals(json);
  }

  static boolean isEmpty(Span part) {
    return isZero(part) || (part.parts().isEmpty() && part.text().isEmpty());
  }

  private static String textOfDefault(String json) {
    try {
      return inAnyOrder(Span.of(json.getBytes(StandardCharsets.UTF_8)));
    } catch (IOException isNoConstantOrADigest) {
      return json.isEmpty() ? "not constant" : json;
    }
  }

  /** Returns the same text in every JVM, and after a class has gained an empty field. */
  private static String inAnyOrder(Span part) {
    if (part.token() == JsonToken.VALUE_NUMBER_FLOAT) {
      double number = Double.parseDouble(part.text());
      return number == (long) number ? "" + (long) number : Double.toHexString(number);
    } else if (part.token().isScalarValue()) {
      return part.token() == JsonToken.VALUE_STRING ? '"' + part.text() + '"' : part.text();
    }
    return part.parts().stream()
        .filter(each -> part.token() == JsonToken.START_ARRAY || !isEmpty(each))
        .map(each -> each.name() + ":" + inAnyOrder(each))
        .sorted()
        .toList()
        .toString();
  }
}
