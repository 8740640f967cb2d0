package dev.leasehold.internal.schema;

import dev.leasehold.internal.schema.StoredFields.Field;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Compares a collection's stored elements without their classes. A field that is unset counts as a
 * missing one, and no order counts, since a set may have any.
 */
final class ElementForms {
  private final Set<Span> missing = Collections.newSetFromMap(new IdentityHashMap<>());

  /**
   * The fields' names in the entry. In an object that is stored as an array, those are positions.
   */
  private final IdentityHashMap<Span, String> names = new IdentityHashMap<>();

  private ElementForms(StoredFields value, List<Field> removed) {
    removed.forEach(field -> missing.add(field.span()));
    for (Field field : value.fields) {
      Line line = field.line();
      if (!value.isSet(field)) {
        missing.add(field.span());
      } else if (line != null) {
        names.put(field.span(), line.name());
      }
    }
  }

  /**
   * Whether two elements differ only in the removed fields. An entry calls a set that keeps its
   * order a list, so only a collection that already repeats an element is known to be no set.
   */
  static boolean merge(StoredFields value, List<Field> removed, byte[] bytes) {
    ElementForms before = new ElementForms(value, List.of());
    ElementForms after = new ElementForms(value, removed);
    return value.collections.stream()
        .map(Span::parts)
        .filter(all -> all.stream().map(each -> each.json(bytes)).distinct().count() == all.size())
        .anyMatch(all -> after.countDistinct(all) < before.countDistinct(all));
  }

  private long countDistinct(List<Span> elements) {
    return elements.stream().map(this::formOf).distinct().count();
  }

  private List<Object> formOf(Span span) {
    return List.of(
        names.getOrDefault(span, span.name()),
        span.token(),
        span.text(),
        span.parts().stream()
            .filter(part -> !missing.contains(part))
            .collect(Collectors.groupingBy(this::formOf, Collectors.counting())));
  }
}
