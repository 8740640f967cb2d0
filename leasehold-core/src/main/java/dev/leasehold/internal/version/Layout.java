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
  private static final String OBJECT = "object";
  private static final String OPEN_OBJECT = "open object";

  /** Starts the word of a path whose class is listed under another. */
  private static final String LIKE = "like ";

  /** Comes before a number's word of {@link Takes}. */
  private static final String NUMBER = "number ";

  /** Comes before the field that names the subtype, if all subtypes are listed. */
  private static final String CHOICE_BY = "one-of by ";

  /** The words of the parts whose own parts are not compared. */
  private static final Set<String> UNLISTED =
      Set.of(OPEN_OBJECT, "row", "one-of", "any", "converted", Outline.COMPUTED);

  private static final int MOST_NAMED = 10;

  static Layout of(Codec<?> codec) {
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
    if (type == null && !isChoice) {
      // Whether two lists or numbers share an outline is the codec's affair, and may change.
      met.remove(outline);
    }
  }

  private static String wordOf(String kind, Outline outline) {
    return switch (kind) {
      case OBJECT ->
          outline.isPartial() || outline.further() != null || !outline.tolerated().isEmpty()
              ? OPEN_OBJECT
              : kind;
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

  long digest() {
    return Digest.ofText(kinds.toString());
  }

  /** Names the paths in which another differs, or returns null. */
  public @Nullable String differenceFrom(Layout other) {
    String paths =
        Stream.concat(kinds.keySet().stream(), other.kinds.keySet().stream())
            .distinct()
            .filter(path -> !Objects.equals(kinds.get(path), other.kinds.get(path)))
            .limit(MOST_NAMED)
            .collect(Collectors.joining(", "));
    return paths.isEmpty() ? null : paths;
  }

  /** Names a part of some JSON that this version cannot hold, or returns null. */
  public @Nullable String strangerIn(byte[] json) {
    return strangerIn("$", JsonTrees.read(json));
  }

  /** In doubt a part passes, as does a subtype whose id is not one of its fields. */
  private @Nullable String strangerIn(String asked, JsonNode json) {
    String first = kinds.getOrDefault(asked, "");
    String path = first.startsWith(LIKE) ? first.substring(LIKE.length()) : asked;
    String word = kinds.getOrDefault(path, "");
    if (word.equals(OBJECT)) {
      return strangerInFields(path, json);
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
      String field = path + "." + name;
      stranger =
          kinds.containsKey(field) ? strangerIn(field, json.path(name)) : "the field " + field;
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
