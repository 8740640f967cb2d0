package dev.leasehold.internal.index;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.json.EnumConstant;
import dev.leasehold.internal.codec.json.FieldDefault;
import dev.leasehold.internal.codec.json.FieldValues;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.index.Filing.Alias;
import dev.leasehold.internal.index.Filing.Gap;
import dev.leasehold.internal.index.Filing.Subtype;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.internal.wire.Buffer;
import java.time.Year;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds how a codec reads one indexed field. It may run constructors and serializers. */
public final class FieldSurvey {
  private final JsonCodec<?> codec;
  private final Definition.Field field;
  private final Set<FieldType> types = EnumSet.noneOf(FieldType.class);
  private final SortedSet<Alias> aliases = new TreeSet<>();
  private final SortedMap<String, String> synonyms = new TreeMap<>();

  /** The JSON that each gap reads as. */
  private final SortedMap<Gap, String> missing = new TreeMap<>();

  private boolean isStoredAsList;
  private boolean isDuration;
  private boolean isReinterpreted;
  private boolean isStamped;

  /** How many of the one-ofs that the visit is in do not say their subtype in a field. */
  private int unnamedChoices;

  private final Set<String> filledByCode = new TreeSet<>();

  /** For each path, all the subtypes of the first one-of on it, and whether it meets a second. */
  private final Map<Integer, List<Subtype>> choices = new HashMap<>();

  private final Set<Integer> nested = new TreeSet<>();

  FieldSurvey(JsonCodec<?> codec, Definition.Field field) {
    this.codec = codec;
    this.field = field;
    for (int path = 0; path < field.paths().size(); path++) {
      visit(codec.outline(), new Gap(path, 0, List.of()));
    }
  }

  /**
   * Returns an index with a codec's filings, or as it is if the codec does not describe its JSON.
   * If a store could not keep all that they say, it has only their types.
   */
  public static Definition typed(Definition index, Codec<?> codec) {
    Definition whole = inFull(index, codec);
    return whole.fitsAStore()
        ? whole
        : whole.filedBy(
            whole.filings().stream().map(each -> Filing.only(each.type())).toList(),
            whole.version());
  }

  /** The same, for entries that no store keeps. */
  public static Definition inFull(Definition index, Codec<?> codec) {
    return VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json
        ? index.filedBy(
            index.fields().stream().map(field -> new FieldSurvey(json, field).filing()).toList(),
            codec instanceof VersionedCodec<?> versioned ? versioned.range.newest() : 0)
        : index;
  }

  boolean isReinterpreted() {
    return isReinterpreted;
  }

  /** Whether a value that lacks the field gets another default each time, and so has no place. */
  boolean isStamped() {
    return isStamped;
  }

  /** Returns the names of the steps whose defaults the filing cannot give. */
  Set<String> filledByCode() {
    return filledByCode;
  }

  /** Says why the field cannot be sorted although its kind could be, or returns null. */
  @Nullable String obstacle() {
    if (isStoredAsList) {
      return "it is not stored as a number or a text. Turn off the mapper's WRITE_DATES_AS_TIMESTAMPS";
    }
    return isDuration ? "it is a Duration. Store its milliseconds" : null;
  }

  private void visit(Outline holder, Gap at) {
    List<String> path = field.paths().get(at.path());
    String name = path.get(at.depth());
    if (holder.kind().equals("one-of")) {
      visitSubtypes(holder, at, name);
      return;
    }
    for (Outline.Member member : holder.members()) {
      if (!FieldValues.isAt(holder, member, name)) {
        continue;
      }
      addAliases(namesOf(member), at);
      for (EnumConstant key : holder.constants()) {
        List<String> names = Stream.concat(Stream.of(key.text()), key.aliases().stream()).toList();
        addAliases(names.contains(name) ? names.stream() : Stream.of(), at);
      }
      FieldDefault absent = member.missing();
      String json = absent == null ? null : absent.constantIfAdded();
      if (json != null && unnamedChoices == 0) {
        missing.put(at, json);
      } else if (absent != null && FieldValues.isStamped(absent)) {
        isStamped = true;
      } else if (absent != null) {
        filledByCode.add(member.name());
      }
      isReinterpreted |= holder.retired().contains(member.name());
      if (at.depth() + 1 < path.size()) {
        visit(member.value(), new Gap(at.path(), at.depth() + 1, at.subtypes()));
      } else {
        String valueClass = FieldValues.valueClassOf(member);
        isDuration |= valueClass.equals("kotlin.time.Duration");
        FieldType unsigned = FieldType.ofUnsigned(valueClass);
        types.add(
            unsigned != null ? unsigned : typeOf(FieldValues.sampleOf(codec, holder, member)));
        for (EnumConstant constant : member.value().constants()) {
          constant.aliases().forEach(alias -> synonyms.put(alias, constant.text()));
        }
      }
    }
  }

  private void visitSubtypes(Outline choice, Gap at, String name) {
    String property = choice.typeProperty();
    if (name.equals(property)) {
      types.add(FieldType.TEXT);
      for (Outline.Member subtype : choice.members()) {
        subtype.aliases().forEach(alias -> synonyms.put(alias, subtype.name()));
      }
      return;
    }
    List<String> path = field.paths().get(at.path());
    for (Outline.Member subtype :
        FieldValues.subtypesAt(choice, path.subList(at.depth(), path.size()))) {
      if (FieldValues.isWrapped(choice)) {
        addAliases(namesOf(subtype), at);
        visit(subtype.value(), new Gap(at.path(), at.depth() + 1, at.subtypes()));
      } else if (property == null) {
        unnamedChoices++;
        visit(subtype.value(), at);
        unnamedChoices--;
      } else {
        for (String id : namesOf(subtype).toList()) {
          visitSubtype(subtype.value(), at, new Subtype(at.depth(), property, id));
        }
      }
    }
  }

  private void visitSubtype(Outline outline, Gap at, Subtype subtype) {
    if (at.subtypes().isEmpty()) {
      choices.computeIfAbsent(at.path(), unused -> new ArrayList<>()).add(subtype);
    } else {
      nested.add(at.path());
    }
    List<Subtype> subtypes = new ArrayList<>(at.subtypes());
    subtypes.add(subtype);
    visit(outline, new Gap(at.path(), at.depth(), subtypes));
  }

  private void addAliases(Stream<String> names, Gap at) {
    String name = field.paths().get(at.path()).get(at.depth());
    names
        .filter(other -> !other.isEmpty() && !other.equals(name))
        .forEach(other -> aliases.add(new Alias(at.path(), at.depth(), other)));
  }

  private static Stream<String> namesOf(Outline.Member member) {
    return Stream.concat(Stream.of(member.name()), member.aliases().stream());
  }

  /** A field has its value's type if what is stored for that sorts as the value does. */
  private FieldType typeOf(FieldValues.@Nullable Sample sample) {
    if (sample == null) {
      return FieldType.ANY;
    }
    FieldType declared = FieldType.of(sample.value());
    Buffer own = new Buffer(Long.BYTES);
    if (declared != FieldType.ANY
        && declared.put(own, FieldType.textOf(sample.value()))
        && (declared != FieldType.TEXT || sample.json().startsWith("\""))
        && Arrays.equals(own.toArray(), filed(sample.json(), List.of(), declared))) {
      return declared;
    }
    char first = sample.json().charAt(0);
    isStoredAsList |= first == '[';
    if (first == '"') {
      return sample.value() instanceof Year ? FieldType.NUMBER : FieldType.TEXT;
    }
    return declared != FieldType.BOOLEAN && Character.isDigit(first)
        ? FieldType.NUMBER
        : FieldType.ANY;
  }

  /** Returns the bytes by which a part of some JSON sorts, or null if it has no such part. */
  private static byte @Nullable [] filed(String json, List<String> path, FieldType type) {
    Filing filing = Filing.only(type);
    List<String> whole = Stream.concat(Stream.of("v"), path.stream()).toList();
    Definition.Field part = new Definition.Field(List.of(whole), false, filing);
    return new EntryMaker(List.of(new Definition("", List.of(part), 0)))
        .read(("{\"v\":" + json + "}").getBytes(UTF_8))
        .sortKey(0);
  }

  Filing filing() {
    if (types.isEmpty() && aliases.isEmpty()) {
      return Filing.NONE;
    }
    FieldType type = types.size() == 1 ? types.iterator().next() : FieldType.ANY;
    SortedMap<Gap, String> defaults = new TreeMap<>();
    missing.forEach(
        (gap, json) -> {
          List<String> path = field.paths().get(gap.path());
          byte[] bytes = filed(json, path.subList(gap.depth() + 1, path.size()), type);
          if (bytes != null) {
            defaults.put(gap, new String(bytes, ISO_8859_1));
          }
        });
    choices.forEach(
        (path, subtypes) -> {
          for (int depth = 0;
              !nested.contains(path) && depth < field.paths().get(path).size();
              depth++) {
            shorten(defaults, new Gap(path, depth, List.of()), subtypes);
          }
        });
    return new Filing(type, aliases, synonyms, defaults);
  }

  /** States once the default that most subtypes have in a place, and then only the exceptions. */
  private static void shorten(Map<Gap, String> defaults, Gap inAll, List<Subtype> subtypes) {
    Map<String, List<Gap>> byDefault = new TreeMap<>();
    for (Subtype subtype : subtypes) {
      Gap gap = new Gap(inAll.path(), inAll.depth(), List.of(subtype));
      byDefault
          .computeIfAbsent(defaults.getOrDefault(gap, ""), unused -> new ArrayList<>())
          .add(gap);
    }
    Map.Entry<String, List<Gap>> most =
        Collections.max(
            byDefault.entrySet(), Comparator.comparingInt(each -> each.getValue().size()));
    if (!most.getKey().isEmpty()) {
      most.getValue().forEach(defaults::remove);
      byDefault.getOrDefault("", List.of()).forEach(gap -> defaults.put(gap, ""));
      defaults.put(inAll, most.getKey());
    }
  }
}
