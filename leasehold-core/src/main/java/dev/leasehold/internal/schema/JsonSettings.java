package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what a JSON value has set, at any depth and in any class. */
public final class JsonSettings {

  /** An entry holds only texts, so this keeps no codec alive. */
  private static final Map<JsonCodec<?>, SchemaEntry> ENTRIES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private JsonSettings() {}

  private static SchemaEntry entryOf(JsonCodec<?> codec) {
    SchemaEntry known = ENTRIES.get(codec);
    if (known == null) {
      // This may run the application's constructors, and so must not hold the lock.
      known = new BuildFields(codec).entry;
      ENTRIES.put(codec, known);
    }
    return known;
  }

  /**
   * Returns the ways to a codec's {@link Namesakes} of some missed fields, or "" if it has none.
   */
  public static String namesakes(JsonCodec<?> codec, Collection<String> missed) {
    return Namesakes.waysIn(entryOf(codec), missed);
  }

  private static boolean isUnordered(Line line) {
    return line.kinds().contains("set") || line.kinds().contains("unordered-map");
  }

  /** Returns where each field starts that is unset. */
  private static Set<Integer> unsetIn(StoredFields stored) {
    return stored.fields.stream()
        .filter(field -> !stored.isSet(field))
        .map(field -> field.span().start())
        .collect(Collectors.toSet());
  }

  /**
   * Returns what is set under some names, except in a caller's {@link #namesakes}. Bytes that are
   * not JSON have none.
   */
  public static List<Setting> in(
      JsonCodec<?> codec, byte[] bytes, Collection<String> names, String namesakes) {
    Span value;
    try {
      value = Span.of(bytes);
    } catch (IOException notJson) {
      return List.of();
    }
    Set<Integer> unordered = new HashSet<>();
    SchemaEntry entry = entryOf(codec);
    Predicate<Line> callerHas =
        namesakes.isEmpty() ? line -> false : Namesakes.among(entry, namesakes);
    Set<Integer> seen = new HashSet<>();
    StoredFields.Visitor noting =
        (line, path, part) -> {
          if (callerHas.test(line)) {
            seen.add(part.start());
          }
          if (isUnordered(line)) {
            unordered.add(part.start());
          }
        };
    StoredFields stored = new StoredFields(entry, bytes, noting);
    Set<Integer> unset = unsetIn(stored);
    Map<Integer, String> named = new HashMap<>();
    for (StoredFields.Field field : stored.fields) {
      // The caller may have met it under a former name.
      Stream.ofNullable(field.line())
          .flatMap(line -> Stream.concat(Stream.of(line.name()), line.aliases().stream().sorted()))
          .filter(names::contains)
          .findFirst()
          .ifPresent(name -> named.put(field.span().start(), name));
    }
    Function<Span, String> nameOf = span -> named.getOrDefault(span.start(), span.name());
    return value
        .all()
        .filter(span -> names.contains(nameOf.apply(span)) && !unset.contains(span.start()))
        .filter(span -> !seen.contains(span.start()))
        .map(span -> new Setting(nameOf.apply(span), contentOf(span, unordered)))
        .toList();
  }

  /**
   * Returns a text that is the same however a process has spaced it, or ordered its hashed parts.
   */
  private static String contentOf(Span span, Set<Integer> unordered) {
    Stream<String> parts =
        span.parts().stream().map(part -> counted(part.name()) + contentOf(part, unordered));
    return span.token().id()
        + "="
        + counted(span.text())
        + (unordered.contains(span.start()) ? parts.sorted() : parts).toList();
  }

  private static String counted(String text) {
    return text.length() + ":" + text;
  }
}
