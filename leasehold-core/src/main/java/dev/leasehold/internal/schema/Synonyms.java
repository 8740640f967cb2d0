package dev.leasehold.internal.schema;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** The names that aliases join, through any number of renames. */
final class Synonyms {
  private final Map<String, Set<String>> byName = new HashMap<>();

  Synonyms(Stream<Line> lines) {
    lines.forEach(this::join);
  }

  private void join(Line line) {
    Set<String> all = new HashSet<>(of(line.name()));
    line.aliases().forEach(alias -> all.addAll(of(alias)));
    all.forEach(name -> byName.put(name, all));
  }

  /** Returns a name and all that are joined to it. */
  Set<String> of(String name) {
    return byName.getOrDefault(name, Set.of(name));
  }
}
