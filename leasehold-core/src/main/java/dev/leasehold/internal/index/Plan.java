package dev.leasehold.internal.index;

import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Which of the definitions that a store has for some fields serves one build. Builds that list the
 * same settings and can share a definition choose the same, so none drops what another needs.
 *
 * @param target the one to ask. The store may not have it yet
 * @param meanwhile those that may answer while the target is being built, best first
 * @param obsolete the settings of those that no build needs once it has been
 */
record Plan(Definition target, List<Definition> meanwhile, List<HistorySetting> obsolete) {
  static Plan asking(Definition only) {
    return new Plan(only, List.of(), List.of());
  }

  /**
   * Returns null if the index does not exist.
   *
   * @param wanted the definition that the build's class gives, or an untyped one if it has none or
   *     the cluster cannot take that yet
   * @param olderMayRun whether builds of earlier declared versions may still use the table
   */
  static @Nullable Plan of(Definition wanted, List<HistorySetting> settings, boolean olderMayRun) {
    List<Definition> stored = storedFor(wanted, settings);
    if (stored.isEmpty()) {
      return null;
    }
    Definition target = wanted.isTyped() ? wanted : stored.get(stored.size() - 1);
    List<Definition> replaced = new ArrayList<>();
    for (Definition each : wanted.isTyped() ? stored : List.<Definition>of()) {
      Definition both = joined(each, target, wanted.version());
      target = both == null ? target : both;
      if (both != null || (each.version() < wanted.version() && !olderMayRun)) {
        replaced.add(each);
      }
    }
    replaced.remove(target);
    List<Definition> meanwhile = new ArrayList<>();
    for (Definition each : stored) {
      if (!each.equals(target) && haveSameTypes(each, wanted)) {
        meanwhile.add(0, each);
      }
    }
    return new Plan(target, meanwhile, replaced.stream().map(each -> each.in(settings)).toList());
  }

  /** Returns the definitions that a store has for an index, the one that says most last. */
  static List<Definition> storedFor(Definition index, List<HistorySetting> settings) {
    return settings.stream()
        .map(Definition::existingBy)
        .filter(Objects::nonNull)
        .filter(each -> each.untyped().equals(index.untyped()))
        .sorted(Definition.BY_KNOWLEDGE)
        .toList();
  }

  /** Returns a definition that serves the builds of both, which is the stored one if that does. */
  private static @Nullable Definition joined(Definition stored, Definition own, int version) {
    List<Filing> filings = new ArrayList<>();
    for (Filing filing : stored.filings()) {
      Filing both = filing.with(own.filings().get(filings.size()), stored.version() == version);
      if (both == null) {
        return null;
      }
      filings.add(both);
    }
    if (stored.isTyped() && filings.equals(stored.filings())) {
      return stored;
    }
    return filings.equals(own.filings()) ? own : stored.filedBy(filings, version);
  }

  private static boolean haveSameTypes(Definition one, Definition other) {
    for (int i = 0; i < one.fields().size(); i++) {
      FieldType first = one.filings().get(i).type();
      FieldType second = other.filings().get(i).type();
      if (first != second && first != FieldType.ANY && second != FieldType.ANY) {
        return false;
      }
    }
    return true;
  }
}
