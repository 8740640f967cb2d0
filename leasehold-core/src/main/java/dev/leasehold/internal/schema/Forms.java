package dev.leasehold.internal.schema;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.json.Form;
import dev.leasehold.internal.codec.json.Sample;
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

  /** Starts an alias that is one of a form's {@link Form#needs}, and no name of its field. */
  private static final String NEEDS = "needs ";

  private static final int CHANGES_NAMED = 5;
  private static final int SAMPLES_KEPT = 512;
  private static final int FEW_SAMPLES_KEPT = 48;

  /** An entry is one value, so once its samples take this much, each further form keeps few. */
  private static final int MANY_SAMPLE_BYTES = 512 << 10;

  private final Set<String> changes = new TreeSet<>();

  /** Each changed fact in full, with its path. Release 0.9.0 made its codes of these. */
  private final Set<String> changedFacts = new TreeSet<>();

  /** The same without needless settings, so that one code serves all processes of a build. */
  private final Set<String> changedNeeds = new TreeSet<>();

  private int sampleBytes;

  Forms() {}

  static Line lineOf(String name, Form form) {
    Set<String> facts = new HashSet<>();
    form.facts().forEach((part, fact) -> facts.add(part + IS + fact));
    Set<String> aliases = new HashSet<>(KeptSamples.aliasesOf(form.samples()));
    if (!form.source().isEmpty()) {
      aliases.add(form.source());
    }
    form.needs().entrySet().stream()
        .map(need -> need.getKey() + IS + need.getValue())
        .filter(need -> !facts.contains(need))
        .forEach(need -> aliases.add(NEEDS + need));
    return new Line(Step.FORM, name, SchemaEntry.NOTHING, facts, aliases, null, Set.of());
  }

  static boolean isPlain(Line form) {
    return form.kinds().equals(Set.of(IS + Form.PLAIN));
  }

  /** Returns a stored entry that admits the builds which have been refused with some code. */
  public static byte[] accepting(byte @Nullable [] stored, String code) {
    SchemaEntry entry = SchemaEntry.of(stored);
    List<List<Line>> places = new ArrayList<>(entry.places());
    Line accepted = Line.remark(Step.ACCEPTED, code, "change");
    places.set(
        SchemaEntry.TOP,
        Stream.concat(entry.at(SchemaEntry.TOP).stream(), Stream.of(accepted)).distinct().toList());
    return new SchemaEntry(places, entry.rollout()).toBytes();
  }

  /** Returns a build's line with all that earlier builds have had there, and notes what differs. */
  Line merge(List<Line> earlier, Line own, String path, boolean isMeant) {
    Set<String> facts = new HashSet<>();
    Set<String> aliases = new TreeSet<>();
    earlier.forEach(line -> facts.addAll(line.kinds()));
    earlier.forEach(line -> aliases.addAll(line.aliases()));
    Set<String> added = new HashSet<>(own.kinds());
    Map<String, Set<String>> known = byPart(facts);
    Map<String, Set<String>> mine = byPart(own.kinds());
    List<String> lacked =
        known.keySet().stream()
            .filter(part -> !mine.containsKey(part) && !facts.contains(part + IS + GONE))
            .toList();
    int changesBefore = changes.size();
    mine.forEach(
        (part, one) -> {
          String fact = String.join("", one);
          Set<String> before = known.get(part);
          String change = null;
          if (before != null && !before.contains(fact)) {
            String need = needOf(own, part, fact);
            if (facts.contains(need) || aliases.contains(NEEDS + need)) {
              added.remove(part + IS + fact); // Each process may have another.
            } else {
              change = difference(path + part, fact, before);
            }
          } else if (before == null && !lacked.isEmpty()) {
            // It may be the same part under a new name, and with another meaning.
            lacked.forEach(gone -> facts.add(gone + IS + GONE));
            change = "This build adds %s%s and lacks %1$s%s".formatted(path, part, lacked.get(0));
          }
          if (change != null && !isMeant) {
            changes.add(change);
            changedFacts.add(path + part + IS + fact);
            changedNeeds.add(path + needOf(own, part, fact));
          }
        });
    facts.addAll(added);
    KeptSamples samples = new KeptSamples(aliases);
    List<Sample> contrary =
        samples.add(
            new KeptSamples(own.aliases()),
            sampleBytes < MANY_SAMPLE_BYTES ? SAMPLES_KEPT : FEW_SAMPLES_KEPT);
    if (!contrary.isEmpty() && !isMeant) {
      if (changes.size() == changesBefore) {
        // The others may come from a cache, and so differ between this build's processes.
        Sample first = contrary.get(0);
        String fact = path + IS + List.of(first.value(), first.identity(), first.json());
        changedFacts.add(fact);
        changedNeeds.add(fact);
      }
      changes.add(
          path
              + " is written or read differently by this build than by an earlier one, so its code or a setting of that code has changed");
    }
    aliases.addAll(own.aliases());
    aliases.removeIf(KeptSamples::isOne);
    for (String packed : samples.toAliases()) {
      aliases.add(packed);
      sampleBytes += packed.length();
    }
    return new Line(Step.FORM, own.name(), SchemaEntry.NOTHING, facts, aliases, null, Set.of());
  }

  private static String needOf(Line form, String part, String fact) {
    return form.aliases().stream()
        .filter(alias -> alias.startsWith(NEEDS + part + IS))
        .map(alias -> alias.substring(NEEDS.length()))
        .findAny()
        .orElse(part + IS + fact);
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
        changedNeeds.add(change);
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

  private static String codeOf(Set<String> changed) {
    return "%016x".formatted(Digest.ofText(String.join("\n", changed)));
  }

  /**
   * Ends the comparison.
   *
   * @throws CodecException if there are differences, unless just these have been accepted
   */
  void requireAccepted(SchemaEntry entry) {
    String code = codeOf(changedNeeds);
    if (!changes.isEmpty()
        && Stream.of(code, codeOf(changedFacts))
            .allMatch(each -> entry.find(SchemaEntry.TOP, Step.ACCEPTED, each) == null)) {
      throw EntryMerge.refusal(
          "%s%s. So stored values may read in another sense. Undo that, or give the field a new"
              + " name. If every stored value keeps its meaning, run: leasehold schema TABLE --accept %s",
          changes.stream().limit(CHANGES_NAMED).collect(Collectors.joining(". ")),
          changes.size() > CHANGES_NAMED
              ? ". There are " + (changes.size() - CHANGES_NAMED) + " more changes"
              : "",
          code);
    }
  }
}
