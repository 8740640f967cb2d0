package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** Finds what a JSON value has set under some names, at any depth and in any class. */
public final class JsonSettings {
  private JsonSettings() {}

  /** Bytes that are not JSON have none. */
  public static List<Setting> in(JsonCodec<?> codec, byte[] bytes, Collection<String> names) {
    List<Span> spans = new ArrayList<>();
    try {
      spans.add(Span.of(bytes));
    } catch (IOException notJson) {
      return List.of();
    }
    for (int i = 0; i < spans.size(); i++) {
      spans.addAll(spans.get(i).parts());
    }
    StoredFields stored = new StoredFields(new BuildFields(codec).entry, bytes);
    Set<Integer> unset =
        stored.fields.stream()
            .filter(field -> !stored.isSet(field))
            .map(field -> field.span().start())
            .collect(Collectors.toSet());
    return spans.stream()
        .filter(span -> names.contains(span.name()) && !unset.contains(span.start()))
        .map(span -> new Setting(span.name(), span.json(bytes)))
        .toList();
  }
}
