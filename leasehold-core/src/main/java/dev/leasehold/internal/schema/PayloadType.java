package dev.leasehold.internal.schema;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.NumberedFields;
import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.DecodedState;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.codec.json.Takes;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.Layout;
import dev.leasehold.internal.version.VersionedCodec;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * This build's fields in one JSON type of <i>payload</i>: an argument, a result or an event. No
 * entry covers those, so each carries a {@link Legend}.
 */
public final class PayloadType {
  private static final Pattern CREATORS_ORDINAL =
      Pattern.compile("(.*\\(creator's.* ordinal )(\\d+)\\)");

  /** A legend has only so many of these for one enum. Any insertion or removal moves the last. */
  private static final int LAST_ORDINALS = 16;

  private static final Set<String> KINDS_WITH_ZERO =
      Set.of("number", "float", "boolean", "any", "converted");

  /** As the entry of a table to which each field had been added. */
  final SchemaEntry entry;

  final BuildFields build;
  final JsonCodec<?> codec;
  private volatile @Nullable Layout layout;

  /** The digest of its name. */
  final int name;

  /** The digest of all that an entry would record of it. */
  final long digest;

  /** Whether no legend of this type has a fact, as with most records. */
  final boolean spellsAllOut;

  private final IdentityHashMap<Line, Integer> places = new IdentityHashMap<>();
  private final IdentityHashMap<Line, String> namesInCode = new IdentityHashMap<>();
  private final IdentityHashMap<Line, List<String>> forms = new IdentityHashMap<>();
  private final IdentityHashMap<Line, String> kinds = new IdentityHashMap<>();
  private final byte[] emptyLegend;

  private PayloadType(JsonCodec<?> codec) {
    this.codec = codec;
    build = new BuildFields(codec);
    digest = Digest.ofText(new String(build.entry.toBytes(), StandardCharsets.UTF_8));
    List<List<Line>> lines = new ArrayList<>();
    for (List<Line> own : build.entry.places()) {
      int place = lines.size();
      lines.add(own.stream().map(line -> asAdded(place, line)).toList());
      lines.get(place).forEach(line -> places.put(line, place));
    }
    entry = new SchemaEntry(lines, Rollout.NONE);
    places.keySet().stream().filter(Line::isStored).forEach(this::findKind);
    name = Legend.typeOf(codec.toString());
    places.keySet().forEach(this::findNameInCode);
    spellsAllOut = places.keySet().stream().allMatch(this::needsNoFact);
    places.keySet().forEach(line -> forms.put(line, findForm(line)));
    emptyLegend = new Legend(name, List.of(Legend.NAMES_KINDS)).toBytes();
  }

  /** Its first use may run the constructors of the codec's classes. */
  static PayloadType of(JsonCodec<?> codec) {
    return codec.described(PayloadType.class, PayloadType::new);
  }

  /** Returns an encoded payload with its legend if it is JSON, or with a message's encodings. */
  public static Value withLegend(Codec<?> codec, Value encoded) {
    byte[] json = encoded.bytes();
    if (json != null && codec instanceof NumberedFields messages) {
      return Value.restore(messages.withEncodings(json), encoded.shared(), encoded.traits());
    }
    if (json != null
        && codec instanceof VersionedCodec<?> versioned
        && versioned.plain instanceof JsonCodec
        && versioned.mark.versionOf(json) == 0) {
      return encoded.followedBy(Legend.ofLowered(versioned.plain.toString()).toBytes());
    }
    if (json == null || !(codec instanceof JsonCodec<?> own)) {
      return encoded;
    }
    return encoded.followedBy(of(own).legendOf(json));
  }

  Layout layout() {
    Layout known = layout;
    if (known == null) {
      known = Layout.of(codec);
      layout = known;
    }
    return known;
  }

  private byte[] legendOf(byte[] json) {
    if (spellsAllOut) {
      return emptyLegend;
    }
    Meanings own = new Meanings(this, json);
    List<Legend.Fact> facts =
        Stream.of(
                own.all.stream(),
                own.namings.stream().filter(each -> !each.isAsStored()).map(Meanings.Naming::own),
                own.orderedSets.stream(),
                own.formerNames())
            .flatMap(some -> some)
            .filter(each -> !each.isPlain())
            .map(
                each ->
                    new Legend.Fact(
                        each.offset(),
                        Legend.subjectOf(each.subject()),
                        Legend.meaningOf(each.text())))
            .sorted(Comparator.comparingInt(Legend.Fact::offset))
            .toList();
    List<Legend.Fact> all = new ArrayList<>(List.of(Legend.NAMES_KINDS));
    DecodedState.toStore(codec, json).ifPresent(digest -> all.add(Legend.ofState(digest)));
    all.addAll(facts);
    return new Legend(name, all).toBytes();
  }

  private Line asAdded(int place, Line line) {
    BuildFields.Field field = build.field(place, line);
    return field == null ? line : line.withDefault(field.missing().constantIfAdded(), line.notes());
  }

  /** Returns the plain name in the code of a field or a subtype, or null if it has none. */
  @Nullable String nameInCode(Line line) {
    return namesInCode.get(line);
  }

  private void findNameInCode(Line line) {
    Line form = entry.find(placeOf(line), Step.FORM, line.name());
    Line type = entry.find(placeOf(line), Step.CLASS, line.name());
    if (line.step() == Step.FIELD && form != null && !form.aliases().isEmpty()) {
      namesInCode.put(line, Meanings.plainName(String.join("", form.aliases())));
    } else if (line.step() == Step.SUBTYPE && type != null) {
      namesInCode.put(line, Meanings.plainName(String.join("", type.kinds())));
    }
  }

  Set<String> namesBeside(Line line) {
    return entry.at(placeOf(line)).stream()
        .flatMap(other -> Stream.ofNullable(nameInCode(other)))
        .filter(other -> !other.equals(nameInCode(line)))
        .collect(Collectors.toSet());
  }

  /** Whether one of a place's constants or columns has a name in the code with some digest. */
  boolean hasName(int place, int meaning) {
    return entry.at(place).stream()
        .flatMap(
            line ->
                switch (line.step()) {
                  case CONSTANT -> line.kinds().stream();
                  case COLUMN -> line.aliases().stream();
                  default -> Stream.<String>empty();
                })
        .anyMatch(each -> Legend.meaningOf(each) == meaning);
  }

  /** Whether one of a place's constants has some text as its name in the code. */
  boolean hasConstantNamed(int place, String text) {
    return entry.at(place).stream()
        .anyMatch(
            line ->
                line.step() == Step.CONSTANT
                    && text.equalsIgnoreCase(String.join("", line.kinds())));
  }

  /** Returns a line's kind if another reads the same JSON otherwise, or null. */
  @Nullable String kindOf(Line line) {
    return kinds.get(line);
  }

  /** A set counts as it is declared. What a constructor makes of it is the application's affair. */
  private void findKind(Line line) {
    String kind = String.join("", line.kinds());
    Outline held = build.outline(line.holds());
    if (kind.equals(Meanings.TEXT) || kind.equals("bytes")) {
      kinds.put(line, kind);
    } else if (held != null && kind.matches("list|set") && held.declared().isSet()) {
      boolean keepsOrder = !held.declared().kind().equals(Meanings.SET);
      kinds.put(line, keepsOrder ? Meanings.ORDERED_SET : Meanings.SET);
    }
  }

  private boolean needsNoFact(Line line) {
    String inCode = nameInCode(line);
    if (inCode != null && !inCode.equals(Meanings.plainName(line.name()))) {
      return false;
    } else if (kindOf(line) != null && !Meanings.TEXT.equals(kindOf(line))) {
      return false;
    }
    return switch (line.step()) {
      case FIELD -> hasOneZero(line) && !line.notes().contains(Note.LEFT_OUT);
      case COLUMN -> false;
      case FORM -> Set.of(Forms.PLAIN, Forms.UNPACKED).containsAll(line.kinds());
      default -> !line.isCode();
    };
  }

  /**
   * Whether a field is unset just if it is null, 0 or false. An {@code Integer} has two of those.
   */
  private boolean hasOneZero(Line field) {
    if ("null".equals(field.unset())) {
      return Collections.disjoint(field.kinds(), KINDS_WITH_ZERO);
    }
    Line takes = entry.find(placeOf(field), Step.TAKES, field.name());
    return Meanings.isZero(field.unset()) && takes != null && !takes.kinds().contains(Takes.NULL);
  }

  int placeOf(Line line) {
    return Objects.requireNonNull(places.get(line));
  }

  /** Returns the facts of a line's form, with their details. */
  List<String> formOf(Line line) {
    return Objects.requireNonNull(forms.get(line));
  }

  private List<String> findForm(Line line) {
    List<String> facts =
        Stream.of(line.name(), Forms.nameOfDetails(line.name()))
            .flatMap(each -> Stream.ofNullable(entry.find(placeOf(line), Step.FORM, each)))
            .flatMap(form -> form.kinds().stream())
            .sorted()
            .toList();
    Set<String> parts = facts.stream().map(Forms::partOf).collect(Collectors.toSet());
    return facts.stream().filter(fact -> !isEarlyOrdinal(Forms.partOf(fact), parts)).toList();
  }

  private static boolean isEarlyOrdinal(String part, Set<String> all) {
    Matcher ordinal = CREATORS_ORDINAL.matcher(part);
    return ordinal.matches()
        && all.contains(
            ordinal.group(1) + (Integer.parseInt(ordinal.group(2)) + LAST_ORDINALS) + ")");
  }

  /** Returns what a missing field reads as, or null if it is never read. */
  @Nullable String defaultOf(Line line) {
    BuildFields.Field field = build.field(placeOf(line), line);
    return field == null
        ? null
        : Objects.requireNonNullElseGet(line.unset(), field.missing()::initialJson);
  }

  Outline.Member column(Line line) {
    Outline row = Objects.requireNonNull(build.outline(placeOf(line)));
    return row.members().get(Integer.parseInt(line.name()));
  }

  boolean isListedAsRetired(Line line) {
    return line.isField()
        && build
            .retired(placeOf(line))
            .contains(line.step() == Step.COLUMN ? column(line).name() : line.name());
  }

  /** Whether a payload has set a field of a class, wherever it holds that class. */
  boolean sets(byte[] payload, Setting field) {
    List<String> paths =
        entry.list().stream()
            .filter(each -> each.line().isField())
            .filter(
                each -> field.equals(build.fieldOfClass(placeOf(each.line()), each.line().name())))
            .map(SchemaEntry.Listed::path)
            .toList();
    return !paths.isEmpty() && paths.stream().anyMatch(new StoredFields(entry, payload)::maySet);
  }
}
