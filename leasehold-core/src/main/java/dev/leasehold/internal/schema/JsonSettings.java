package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds what a JSON value has set under some names, at any depth and in any class. */
public final class JsonSettings {
  private JsonSettings() {}

  /** Bytes that are not JSON have none. */
  public static List<Setting> in(JsonCodec<?> codec, byte[] bytes, Collection<String> names) {
    Span value;
    try {
      value = Span.of(bytes);
    } catch (IOException notJson) {
      return List.of();
    }
    Set<Integer> unordered = new HashSet<>();
    StoredFields.Visitor noting =
        (line, path, part) -> {
          if (line.kinds().contains("set") || line.kinds().contains("unordered-map")) {
            unordered.add(part.start());
          }
        };
    StoredFields stored = new StoredFields(new BuildFields(codec).entry, bytes, noting);
    Set<Integer> unset =
        stored.fields.stream()
            .filter(field -> !stored.isSet(field))
            .map(field -> field.span().start())
            .collect(Collectors.toSet());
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
