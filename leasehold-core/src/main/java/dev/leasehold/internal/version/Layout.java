package dev.leasehold.internal.version;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.Codec;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.codec.json.Takes;
import java.util.Collections;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields, constants and subtypes of one version: a word for each path. All builds of a version
 * must have the same. It is empty for an application's own codec. The words are stored.
 */
public record Layout(SortedMap<String, String> kinds) {
  static final String OBJECT = "object";
  static final String OPEN_OBJECT = "open object";

  /** The word of a name that an object's class passes over, and drops with its next write. */
  static final String RETIRED = "retired";

  /** The word of one of {@link Outline#tolerated}. */
  private static final String TOLERATED = "tolerated";

  /** Comes before the name of the field that another name is read as. */
  private static final String ALIAS_OF = "alias of ";

  /** Starts the word of a path whose class is listed under another. */
  static final String LIKE = "like ";

  /** Comes before a number's word of {@link Takes}. */
  private static final String NUMBER = "number ";

  /** Comes before the field that names the subtype, if all subtypes are listed. */
  static final String CHOICE_BY = "one-of by ";

  /** The words of the parts whose own parts are not compared. */
  private static final Set<String> UNLISTED =
      Set.of(OPEN_OBJECT, TOLERATED, "row", "one-of", "any", "converted", Outline.COMPUTED);

  private static final int MOST_NAMED = 10;

  public static Layout of(Codec<?> codec) {
    SortedMap<String, String> kinds = new TreeMap<>();
    if (codec instanceof JsonCodec<?> json) {
      Outline top = json.outline();
      list("$", top.kind(), top, kinds, new IdentityHashMap<>());
    } else if (codec instanceof Schema<?> messages) {
      kinds.putAll(messages.encodings());
    }
    return new Layout(kinds);
  }

  /** Reads what {@link #lines} has returned. */
  public static Layout ofLines(List<String> lines) {
    SortedMap<String, String> kinds = new TreeMap<>();
    for (int i = 0; i + 1 < lines.size(); i += 2) {
      kinds.put(lines.get(i), lines.get(i + 1));
    }
    return new Layout(kinds);
  }

  /** Returns each path, followed by its word. */
  public List<String> lines() {
    return kinds.entrySet().stream()
        .flatMap(each -> Stream.of(each.getKey(), each.getValue()))
        .toList();
  }

  private static void list(
      String path,
      String kind,
      Outline outline,
      Map<String, String> kinds,
      Map<Object, String> met) {
    Class<?> type = outline.type();
    boolean isChoice = outline.kind().equals("one-of");
    boolean byClass = type != null && type.getTypeParameters().length == 0;
    String first = met.putIfAbsent(byClass ? type : outline, path);
    if (first != null) {
      kinds.put(path, LIKE + first);
      return;
    }
    kinds.put(path, wordOf(kind, outline));
    outline.constants().forEach(each -> kinds.put(path + "=" + each.text(), each.name()));
    for (Outline.Member member :
        outline.members().stream().sorted(Comparator.comparing(Outline.Member::name)).toList()) {
      String name = member.name();
      String step = name.isEmpty() ? "[]" : isChoice ? "<" + name + ">" : "." + name;
      list(path + step, member.kind(), member.value(), kinds, met);
    }
    outline.retiredByLeaf().forEach(name -> kinds.put(path + "." + name, RETIRED));
    if (outline.kind().equals(OBJECT)) {
      for (Outline.Member member : outline.members()) {
        member.aliases().forEach(n -> kinds.putIfAbsent(path + "." + n, ALIAS_OF + member.name()));
      }
      outline.retired().forEach(name -> kinds.putIfAbsent(path + "." + name, RETIRED));
      outline.tolerated().forEach(name -> kinds.putIfAbsent(path + "." + name, TOLERATED));
      Stream.ofNullable(outline.further())
          .forEach(each -> list(path + "[]", each.kind(), each.value(), kinds, met));
    }
    if (type == null && !isChoice) {
      // Whether two lists or numbers share an outline is the codec's affair, and may change.
      met.remove(outline);
    }
  }

  private static String wordOf(String kind, Outline outline) {
    return switch (kind) {
      case OBJECT -> outline.isPartial() || outline.further() != null ? OPEN_OBJECT : kind;
      case "number", "float" -> NUMBER + outline.takes();
      case "one-of" ->
          outline.typeProperty() != null && !outline.isPartial() && !outline.members().isEmpty()
              ? CHOICE_BY + outline.typeProperty()
              : kind;
      default -> kind;
    };
  }

  /** Returns a layout that holds all that either does. Where they differ, it takes anything. */
  public Layout or(Layout other) {
    SortedMap<String, String> both = new TreeMap<>(kinds);
    other.kinds.forEach(
        (path, word) -> both.merge(path, word, (one, two) -> one.equals(two) ? one : "any"));
    return new Layout(both);
  }

  /** Whether {@link #strangerIn} finds any field that this version lacks, wherever it is. */
  boolean isClosed() {
    return !kinds.isEmpty() && Collections.disjoint(kinds.values(), UNLISTED);
  }

  boolean retiresAny() {
    return kinds.containsValue(RETIRED);
  }

  /** Returns all but the getters and aliases, in which the builds of one version may differ. */
  public SortedMap<String, String> shared() {
    SortedMap<String, String> shared = new TreeMap<>(kinds);
    shared.values().removeIf(word -> word.equals(TOLERATED) || word.startsWith(ALIAS_OF));
    return shared;
  }

  long digest() {
    return Digest.ofText(shared().toString());
  }

  /** Names the paths in which another differs, or returns null. */
  public @Nullable String differenceFrom(Layout other) {
    Map<String, String> own = shared();
    Map<String, String> others = other.shared();
    String paths =
        Stream.concat(own.keySet().stream(), others.keySet().stream())
            .distinct()
            .filter(path -> !Objects.equals(own.get(path), others.get(path)))
            .limit(MOST_NAMED)
            .collect(Collectors.joining(", "));
    return paths.isEmpty() ? null : paths;
  }

  /** Names a part of some JSON that this version cannot hold, or returns null. */
  public @Nullable String strangerIn(byte[] json) {
    return strangerIn("$", JsonTrees.read(json));
  }

  /** Returns the path under which the parts of another are listed. */
  String listing(String path) {
    String word = kinds.getOrDefault(path, "");
    return word.startsWith(LIKE) ? word.substring(LIKE.length()) : path;
  }

  /** Returns the path of an object's field. An alias stands for a field that the object lacks. */
  String fieldOf(String path, JsonNode object, String name) {
    String word = kinds.getOrDefault(path + "." + name, "");
    String meant = word.startsWith(ALIAS_OF) ? word.substring(ALIAS_OF.length()) : name;
    return path + "." + (object.has(meant) ? name : meant);
  }

  /** In doubt a part passes, as does a subtype whose id is not one of its fields. */
  private @Nullable String strangerIn(String asked, JsonNode json) {
    String path = listing(asked);
    String word = kinds.getOrDefault(path, "");
    if (word.equals(OBJECT)) {
      return strangerInFields(path, json);
    } else if (word.equals(OPEN_OBJECT)) {
      return null;
    } else if (word.startsWith(CHOICE_BY) && json instanceof ObjectNode object) {
      JsonNode id = object.remove(word.substring(CHOICE_BY.length()));
      if (id == null) {
        return null;
      }
      String subtype = path + "<" + id.asText() + ">";
      return kinds.containsKey(subtype)
          ? strangerIn(subtype, json)
          : "the subtype " + id.asText() + " in " + path;
    } else if (json.isNumber() && word.startsWith(NUMBER)) {
      return Takes.reads(word.substring(NUMBER.length()), json.toString())
          ? null
          : "the number " + json + " in " + path;
    } else if (json.isTextual() && word.equals("text")) {
      return strangeConstant(path, json.asText());
    }
    return kinds.containsKey(path + "[]") ? strangerInElements(path, json) : null;
  }

  private @Nullable String strangerInFields(String path, JsonNode json) {
    String stranger = null;
    for (Iterator<String> names = json.fieldNames(); stranger == null && names.hasNext(); ) {
      String name = names.next();
      String field = fieldOf(path, json, name);
      String word = kinds.get(field);
      stranger =
          word == null || word.startsWith(ALIAS_OF)
              ? "the field " + field
              : strangerIn(field, json.path(name));
    }
    return stranger;
  }

  private @Nullable String strangerInElements(String path, JsonNode json) {
    String stranger = null;
    for (Iterator<String> keys = json.fieldNames(); stranger == null && keys.hasNext(); ) {
      stranger = strangeConstant(path, keys.next());
    }
    for (Iterator<JsonNode> parts = json.elements(); stranger == null && parts.hasNext(); ) {
      stranger = strangerIn(path + "[]", parts.next());
    }
    return stranger;
  }

  private @Nullable String strangeConstant(String path, String text) {
    boolean isEnum = !kinds.subMap(path + '=', path + (char) ('=' + 1)).isEmpty();
    return isEnum && !kinds.containsKey(path + '=' + text)
        ? "the constant " + text + " in " + path
        : null;
  }
}
