package dev.leasehold.internal.index;

import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of the definitions that a store has for some fields serves one build.
 *
 * @param target the one to ask. The store may not have it yet
 * @param meanwhile those that may answer while the target is being built, best first
 * @param others the settings of all but the target. Another build may still need them
 */
record Plan(Definition target, List<Definition> meanwhile, List<HistorySetting> others) {
  static Plan asking(Definition only) {
    return new Plan(only, List.of(), List.of());
  }

  /**
   * Returns null if the index does not exist.
   *
   * @param wanted the definition that the build's class gives, or an untyped one if it has none or
   *     the cluster cannot take that yet
   */
  static @Nullable Plan of(Definition wanted, List<HistorySetting> settings) {
    List<Definition> stored = storedFor(wanted, settings);
    if (stored.isEmpty()) {
      return null;
    }
    Definition target = targetAmong(stored, wanted);
    List<Definition> others = new ArrayList<>(stored);
    others.remove(target);
    return new Plan(
        target,
        others.stream().filter(each -> agree(each, target, Plan::haveOneType)).toList(),
        others.stream().map(each -> each.in(settings)).toList());
  }

  /** Returns the definitions that a store has for an index, in {@link Definition#PREFERENCE}. */
  static List<Definition> storedFor(Definition index, List<HistorySetting> settings) {
    return settings.stream()
        .map(Definition::existingBy)
        .filter(Objects::nonNull)
        .filter(each -> each.untyped().equals(index.untyped()))
        .sorted(Definition.PREFERENCE)
        .toList();
  }

  /** A build can use a definition that says just what it would, of each field that it has. */
  static Definition targetAmong(List<Definition> stored, Definition wanted) {
    return stored.stream()
        .filter(each -> each.isTyped() || !wanted.isTyped())
        .filter(
            each -> agree(each, wanted, (its, own) -> own.equals(Filing.NONE) || own.equals(its)))
        .findFirst()
        .orElse(wanted);
  }

  private static boolean haveOneType(Filing one, Filing other) {
    return one.type() == other.type() || one.equals(Filing.NONE) || other.equals(Filing.NONE);
  }

  private static boolean agree(Definition one, Definition other, BiPredicate<Filing, Filing> test) {
    return IntStream.range(0, one.fields().size())
        .allMatch(i -> test.test(one.fields().get(i).filing(), other.fields().get(i).filing()));
  }
}
