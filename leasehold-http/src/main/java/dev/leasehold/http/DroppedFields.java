package dev.leasehold.http;

import dev.leasehold.http.Parts.Part;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the set fields of a key's value that a body would reset by leaving them out.
 *
 * <p>An object of the value is compared with the one that the body has in its place, or in a list
 * with one that is like it. If there is none, it has been removed, moved or changed, and nothing
 * tells which. Its fields then count as dropped if an object lacks them that it may have become: a
 * new one of its class, or one that differs from it only by lacking fields.
 */
final class DroppedFields {
  /** A refusal names so many places. */
  private static final int MOST_PLACES = 10;

  private final Parts present;
  private final Parts body;
  private final Supplier<Parts> findKept;
  private @Nullable Parts kept;

  /** For a part of the value, the one of the body that is like it. */
  private final Map<Part, Part> twins = new HashMap<>();

  /** For each kind, the names that all of the body's parts without a twin have. */
  private final Map<Object, Set<String>> namedByAllNew = new HashMap<>();

  private final Set<Part> paired = new HashSet<>();

  /** The contents of the body's paired parts, by their kinds and by the names that they have. */
  private final Map<Object, Map<Set<String>, Set<Object>>> contentsOfPaired = new HashMap<>();

  /** The names that each new part of an unknown class has. */
  private final Set<Set<String>> namedByUnknown = new HashSet<>();

  private final Set<String> dropped = new TreeSet<>();

  private DroppedFields(Parts present, Parts body, Supplier<Parts> kept) {
    this.present = present;
    this.body = body;
    findKept = kept;
  }

  /**
   * Returns some of their places, or none if nothing would be dropped.
   *
   * @param kept the body, as its class writes it
   */
  static Set<String> in(Parts present, Parts body, Supplier<Parts> kept) {
    DroppedFields search = new DroppedFields(present, body, kept);
    search.pairUp();
    present.all.forEach(search::check);
    present.arrays.forEach(search::checkRow);
    return search.dropped;
  }

  /** Few searches need it. */
  private Parts kept() {
    kept = kept != null ? kept : findKept.get();
    return kept;
  }

  private void pairUp() {
    Map<Object, Queue<Part>> unpaired = new HashMap<>();
    for (Part part : present.all) {
      unpaired.computeIfAbsent(part.likeness(), unused -> new ArrayDeque<>(1)).add(part);
    }
    for (Part sent : body.all) {
      Queue<Part> alike = unpaired.get(sent.likeness());
      Set<String> names = sent.fields.keySet();
      if (alike != null && !alike.isEmpty()) {
        twins.put(alike.remove(), sent);
        paired.add(sent);
        contentsOfPaired
            .computeIfAbsent(sent.kind, unused -> new HashMap<>())
            .computeIfAbsent(names, unused -> new HashSet<>())
            .add(sent.seenThrough(names));
      } else {
        if (sent.isOfUnknownKind() && !names.isEmpty()) {
          namedByUnknown.add(names);
        }
        namedByAllNew
            .computeIfAbsent(sent.kind, unused -> new HashSet<>(sent.fields.keySet()))
            .retainAll(sent.fields.keySet());
      }
    }
  }

  private void check(Part part) {
    Part twin = twins.get(part);
    Part sent = twin != null || paired.contains(body.at(part.place)) ? twin : inPlaceOf(part);
    boolean isSurelyIt = twin != null || (sent != null && !part.isInList());
    Set<String> named = isSurelyIt ? null : namedByAllItMayBe(part);
    part.fields.forEach(
        (name, content) -> {
          boolean isLeftOut =
              (sent != null && !sent.fields.containsKey(name))
                  || (named != null && !named.contains(name));
          if (isLeftOut && dropped.size() < MOST_PLACES && isSet(part, name, content, sent)) {
            add(part.place + "." + name);
          }
        });
  }

  /** Returns those of a part's names that every object has which it may have become. */
  private Set<String> namedByAllItMayBe(Part part) {
    Set<String> own = part.fields.keySet();
    Set<String> named = new HashSet<>(own);
    named.retainAll(namedByAllNew.getOrDefault(part.kind, own));
    contentsOfPaired
        .getOrDefault(part.kind, Map.of())
        .forEach(
            (names, contents) -> {
              if (!names.containsAll(named) && contents.contains(part.seenThrough(names))) {
                named.retainAll(names);
              }
            });
    if (part.isOfUnknownKind()) {
      namedByUnknown.stream().filter(own::containsAll).forEach(named::retainAll);
    }
    return named;
  }

  /** An object that lacks its type id has no layout, and its class shows only once it is read. */
  private @Nullable Part inPlaceOf(Part part) {
    Part sent = body.at(part.place);
    if (sent == null
        || sent.layout.sort != Layout.Sort.OPAQUE
        || part.layout.sort == Layout.Sort.OPAQUE) {
      return body.inPlaceOf(part);
    } else if (dropped.size() < MOST_PLACES && kept().inPlaceOf(part) == null) {
      add("the type of " + part.place);
    }
    return sent;
  }

  private boolean isSet(Part part, String name, @Nullable Object content, @Nullable Part sent) {
    Layout.Field field = part.layout.fields.get(name);
    boolean isField =
        field != null
            ? field.isRead()
            : part.layout.hasUnlistedFields && !part.layout.outline.tolerated().contains(name);
    String constant = field == null ? null : field.constantDefault();
    if (!isField) {
      return false;
    } else if (constant != null) {
      return !Objects.equals(content, Json.parse(constant.getBytes(StandardCharsets.UTF_8)));
    }
    // Nothing lists its default, but the class has filled that in where the body lacks the field.
    Part filled = sent == null || sent.fields.containsKey(name) ? null : kept().at(sent.place);
    if (filled != null && filled.fields.containsKey(name)) {
      return !Objects.equals(content, filled.fields.get(name));
    }
    return field != null ? content != null : !Json.isEmpty(content);
  }

  /** An array is a row if the class makes it longer than the client has. */
  private void checkRow(Place place, List<@Nullable Object> elements) {
    List<?> sent = body.arrays.get(place);
    List<?> filled = kept().arrays.get(place);
    if (sent != null && filled != null) {
      for (int i = sent.size(); i < Math.min(filled.size(), elements.size()); i++) {
        if (!Objects.equals(elements.get(i), filled.get(i))) {
          add(place + "[" + i + "]");
        }
      }
    }
  }

  private void add(String place) {
    if (dropped.size() < MOST_PLACES) {
      dropped.add(place);
    }
  }
}
