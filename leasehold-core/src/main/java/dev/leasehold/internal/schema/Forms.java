package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.Form;
import dev.leasehold.internal.codec.json.ListedFields;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one build's {@linkplain Form forms} with an entry's. A part may be added or removed. Any
 * other difference refuses the build, until an operator has accepted it.
 */
public final class Forms {
  private static final String IS = " is ";

  /** The fact about a part whose removal has been accepted. */
  private static final String GONE = "gone";

  /**
   * Starts the name of the line with a form's details. Release 0.9.0 keeps it as the form of a
   * field that it lacks. It has no aliases, which would count as that field's names.
   */
  private static final String DETAILS = "(details) ";

  /** The one fact of a field that is stored as the library's own mapper stores its type. */
  static final String PLAIN = IS + Form.PLAIN;

  /** The detail of a field that holds no value class's bits. */
  static final String UNPACKED = Form.PACKING + PLAIN;

  private static final int CHANGES_NAMED = 5;

  private final Set<String> changes = new TreeSet<>();

  /** Each changed fact in full, with its path. */
  private final Set<String> changedFacts = new TreeSet<>();

  /** Is a part of each code, so that what is accepted for one version admits nothing in another. */
  private final String scope;

  Forms(String scope) {
    this.scope = scope;
  }

  static List<Line> linesOf(String name, Form form) {
    Line main =
        lineOf(name, form.facts(), form.source().isEmpty() ? Set.of() : Set.of(form.source()));
    return form.details().isEmpty()
        ? List.of(main)
        : List.of(main, lineOfDetails(name, form.details()));
  }

  static Line lineOfDetails(String name, Map<String, String> details) {
    return lineOf(nameOfDetails(name), details, Set.of());
  }

  static String nameOfDetails(String name) {
    return DETAILS + name;
  }

  private static Line lineOf(String name, Map<String, String> byPart, Set<String> source) {
    Set<String> facts = new HashSet<>();
    byPart.forEach((part, fact) -> facts.add(part + IS + fact));
    return new Line(Step.FORM, name, SchemaEntry.NOTHING, facts, source, null, Set.of());
  }

  /** Returns the part of a field that a fact is about, or "" for the field itself. */
  static String partOf(String fact) {
    return fact.substring(0, fact.indexOf(IS));
  }

  /** Returns the facts that an entry has on the packing of a line, if that is a field. */
  static Set<String> packingsOf(SchemaEntry entry, int place, Line line) {
    Line details = line.isField() ? entry.find(place, Step.FORM, nameOfDetails(line.name())) : null;
    return Stream.ofNullable(details)
        .flatMap(form -> form.kinds().stream())
        .filter(fact -> partOf(fact).equals(Form.PACKING))
        .collect(Collectors.toSet());
  }

  static boolean isPlain(Line form) {
    return hasDetails(form)
        ? form.kinds().stream().allMatch(fact -> fact.endsWith(PLAIN))
        : form.kinds().equals(Set.of(PLAIN));
  }

  private static boolean hasDetails(Line form) {
    return form.name().startsWith(DETAILS);
  }

  /** Returns a stored entry that admits the builds which have been refused with some code. */
  public static byte[] accepting(byte @Nullable [] stored, String code) {
    SchemaEntry entry = SchemaEntry.of(stored);
    List<List<Line>> places = new ArrayList<>(entry.places());
    Line accepted = Line.remark(Step.ACCEPTED, code, "change");
    places.set(
        SchemaEntry.TOP,
        Stream.concat(entry.at(SchemaEntry.TOP).stream(), Stream.of(accepted)).distinct().toList());
    return entry.with(places).toBytes();
  }

  /** Returns a build's line with all that earlier builds have had there, and notes what differs. */
  Line merge(List<Line> earlier, Line own, String path, boolean isMeant) {
    Set<String> facts = new HashSet<>();
    Set<String> sources = new HashSet<>(own.aliases());
    earlier.forEach(line -> facts.addAll(line.kinds()));
    earlier.forEach(line -> sources.addAll(line.aliases()));
    Map<String, Set<String>> known = byPart(facts);
    Map<String, Set<String>> mine = byPart(own.kinds());
    List<String> lacked =
        known.keySet().stream()
            .filter(part -> !mine.containsKey(part) && !facts.contains(part + IS + GONE))
            .toList();
    mine.forEach(
        (part, one) -> {
          String fact = String.join("", one);
          Set<String> before = known.get(part);
          String change = null;
          if (before != null && !before.contains(fact)) {
            change = difference(path + part, fact, before);
          } else if (before == null && !lacked.isEmpty() && !hasDetails(own)) {
            // It may be the same part under a new name, and with another meaning.
            lacked.forEach(gone -> facts.add(gone + IS + GONE));
            change = "This build adds %s%s and lacks %1$s%s".formatted(path, part, lacked.get(0));
          }
          if (change != null && !isMeant) {
            changes.add(change);
            changedFacts.add(path + part + IS + fact);
          }
        });
    facts.addAll(own.kinds());
    return new Line(Step.FORM, own.name(), SchemaEntry.NOTHING, facts, sources, null, Set.of());
  }

  /** Notes a field of the class that is stored under the name which another has had. */
  void compareSources(List<Line> place, Line known, Line own, String path) {
    for (Line other : place) {
      if (other.step() == Step.FORM
          && Collections.disjoint(known.aliases(), own.aliases())
          && !Collections.disjoint(other.aliases(), own.aliases())) {
        String change =
            "%s holds the field %s, which an earlier build stores as %s"
                .formatted(path, String.join("", own.aliases()), other.name());
        changes.add(change);
        changedFacts.add(change);
      }
    }
  }

  private static String difference(String path, String fact, Set<String> before) {
    String other = before.iterator().next();
    return "%s has [%s] in this build, and [%s] in an earlier one"
        .formatted(path, without(fact, other), without(other, fact));
  }

  private static String without(String fact, String other) {
    List<String> words = new ArrayList<>(List.of(fact.split(", ", -1)));
    words.removeAll(List.of(other.split(", ", -1)));
    return String.join(", ", words);
  }

  private static Map<String, Set<String>> byPart(Set<String> facts) {
    Map<String, Set<String>> parts = new TreeMap<>();
    for (String each : facts) {
      String[] halves = each.split(IS, 2);
      parts.computeIfAbsent(halves[0], unused -> new TreeSet<>()).add(halves[halves.length - 1]);
    }
    return parts;
  }

  /**
   * Ends the comparison.
   *
   * @throws CodecException if there are differences, unless just these have been accepted
   */
  void requireAccepted(SchemaEntry entry) {
    requireAccepted(entry, "name", "TABLE");
  }

  /** The same, with the word for what a field is stored under, and the entry's key. */
  void requireAccepted(SchemaEntry entry, String label, String key) {
    String code = "%016x".formatted(Digest.ofText(scope + String.join("\n", changedFacts)));
    if (!changes.isEmpty() && entry.find(SchemaEntry.TOP, Step.ACCEPTED, code) == null) {
      throw EntryMerge.refusal(
          "%s%s. So stored values may read in another sense. Undo that, or give the field a new"
              + " %s. "
              + ListedFields.TO_DECLARE
              + ". Only if every stored value keeps its meaning, since any other is misread and then lost, run: leasehold schema %s --accept %s",
          changes.stream().limit(CHANGES_NAMED).collect(Collectors.joining(". ")),
          changes.size() > CHANGES_NAMED
              ? ". There are " + (changes.size() - CHANGES_NAMED) + " more changes"
              : "",
          label,
          key,
          code);
    }
  }
}
