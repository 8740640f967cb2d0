package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.UnknownFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares two trees: what is <i>stored</i>, and what is <i>seen</i>, which is the stored value
 * decoded and encoded again. Each stored field is given back, unknown, or changed. Custom
 * serializers, constructors and a mapper's settings therefore need no special case.
 */
final class RoundTrip {
  /**
   * A stored object that has unknown fields.
   *
   * @param type its class, or {@code Object} if that is not known
   */
  record Holder(Node stored, Class<?> type, List<Node> unknown) {}

  /** A stored field that is empty, and the seen object that does not write it again. */
  record LeftOut(Node holder, Node field) {}

  /** How much had been noted at some point. */
  private record Mark(int changed, int holders, int leftOut) {}

  /** Pairing a set's elements by decrypting them takes the square of their number. */
  private static final int MAX_OPENED_CANDIDATES = 32;

  /** The fields that decoding has changed, each as its class's name and its own. */
  final List<String> changed = new ArrayList<>();

  final List<LeftOut> leftOut = new ArrayList<>();

  final StoredDigits digits = new StoredDigits();
  final Node seen;
  private final JsonCodec<?> codec;
  private final List<String> excused;
  private final List<Holder> holders = new ArrayList<>();

  /** Pairs of a stored and a seen field. Without it, each level of a tree would double the work. */
  private final Set<List<Node>> notReordered = new HashSet<>();

  /** How many comparisons are under way whose notes are forgotten at the first difference. */
  private int trials;

  private final SetProbe sets;
  private final Growth growth;

  /** If not null, collections may have gained elements, and this names the first that has. */
  private final @Nullable String grown;

  /** Null unless objects may have other ids, and be written whole in other places. */
  private final @Nullable ObjectIds ids;

  /** Whether the changes will be excused, so that each must be as narrow as it can. */
  private final boolean seeksVarying;

  /**
   * Among how many like elements encrypted fields are decrypted to be compared. A set divides it by
   * its own number for the sets inside, and at 0 nothing is decrypted.
   */
  private int openable = MAX_OPENED_CANDIDATES;

  /** Compares all but the excused fields. */
  RoundTrip(
      JsonCodec<?> codec, Node stored, Node seen, List<String> excused, @Nullable String grown) {
    this(codec, stored, seen, excused, grown, null, false);
  }

  private RoundTrip(
      JsonCodec<?> codec,
      Node stored,
      Node seen,
      List<String> excused,
      @Nullable String grown,
      @Nullable ObjectIds ids,
      boolean seeksVarying) {
    this.seeksVarying = seeksVarying;
    this.grown = grown;
    this.codec = codec;
    this.seen = seen;
    this.excused = excused;
    this.ids = ids;
    sets = new SetProbe(codec, stored, seen);
    growth = new Growth(codec);
    if (!givesBack(stored, seen, true)) {
      noteChange("the value", stored, seen);
    }
  }

  /** Compares as the constructor does, but takes object ids for names that each tree chooses. */
  static RoundTrip renumbered(
      JsonCodec<?> codec, Node stored, Node seen, List<String> excused, @Nullable String grown) {
    return new RoundTrip(
        codec,
        stored,
        seen,
        excused,
        grown,
        new ObjectIds(stored, seen, codec.binding.idNames),
        false);
  }

  /** Returns the fields that differ between two decodings of the same bytes. */
  static List<String> varying(JsonCodec<?> codec, Node one, Node other) {
    return new RoundTrip(codec, one, other, List.of(), null, null, true)
        .changed.stream().distinct().toList();
  }

  /** An excuse covers neither unknown fields that would be lost inside, nor added elements. */
  private void noteChange(String place, Node stored, @Nullable Node seen) {
    if (!excused.contains(place)
        || seen == null
        || !seen.names().containsAll(stored.names())
        || (grown == null && growth.isBelow(stored, seen))) {
      changed.add(place);
    }
  }

  /**
   * Returns what is stored and that this build does not know, or null if nothing is.
   *
   * @throws dev.leasehold.CodecException if it may be a known field under another name
   */
  @Nullable UnknownFields unknownFields() {
    if (holders.isEmpty()) {
      return grown == null
          ? null
          : new UnknownFields(
              codec.types(),
              "a form of " + grown + " without the elements that decoding adds",
              "or if those elements are meant, list the field in its class's @Retired");
    }
    Set<Object> types = new HashSet<>();
    for (Holder holder : holders) {
      Renames.refuse(codec.bound(holder.type), holder.stored, holder.type, holder.unknown);
      types.add(holder.type);
    }
    if (grown != null || codec.model() == 0 || !codec.types().containsAll(types)) {
      // With a serializer or an unwrapped object, JSON does not show which class has a field.
      types.addAll(codec.types());
    }
    Holder first = holders.get(0);
    return new UnknownFields(
        types,
        "a %s with the fields %s"
            .formatted(
                first.type.getName(), first.unknown.stream().map(field -> field.name).toList()),
        "list them in the class's @Retired");
  }

  /** A difference inside an object is listed in {@link #changed}, and is not returned. */
  private boolean givesBack(Node stored, Node seen, boolean ordered) {
    if (stored.isScalar() || stored.kind != seen.kind) {
      if (Scalars.same(stored, seen)) {
        digits.note(stored, seen);
        return true;
      }
      return codec.binding.areSynonyms(stored.text, seen.text)
          || codec.binding.namedDates.stream().anyMatch(dates -> dates.areSame(stored, seen))
          || sets.isJoinedSet(stored, seen);
    }
    if (grown == null && growth.isIn(stored, seen)) {
      return false;
    }
    if (stored.kind == Node.Kind.ARRAY) {
      return givesBackElements(stored, seen, ordered);
    }
    if (seen.source instanceof Map) {
      for (Node entry : stored.children) {
        Node counterpart = entryOf(seen, entry.name, stored);
        if (counterpart == null || !givesBack(entry, counterpart, ordered, holdsObjects(seen))) {
          return false;
        }
      }
    } else {
      compareFields(stored, seen);
    }
    return true;
  }

  /**
   * Compares a part of an object or a collection.
   *
   * @param mayRefer an object may stand there, so a scalar may be that object's id
   */
  private boolean givesBack(Node stored, Node seen, boolean ordered, boolean mayRefer) {
    if (ids == null || !mayRefer || !(stored.isScalar() || seen.isScalar())) {
      return givesBack(stored, seen, ordered);
    }
    if (stored.isScalar()) {
      // Each object is compared in full where the stored tree has it whole.
      return ids.isStoredReference(stored)
          ? ids.referToAlike(stored, seen)
          : givesBack(stored, seen, ordered);
    }
    return ids.seenReferents(seen).stream()
        .anyMatch(whole -> tries(() -> givesBack(ids.unwrapped(stored), whole, ordered)));
  }

  private static boolean holdsObjects(Node container) {
    Object source = container.source instanceof Map<?, ?> map ? map.values() : container.source;
    Object first =
        (source instanceof Object[] array
                ? Arrays.stream(array)
                : source instanceof Collection<?> all ? all.stream() : Stream.empty())
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    return first != null && mayBeObject(first.getClass());
  }

  private static boolean mayBeObject(Class<?> type) {
    return type == Optional.class || Structure.of(type).kind == Structure.Kind.OBJECT;
  }

  /** Returns a map's entry under a stored key, which another JDK may have printed otherwise. */
  private static @Nullable Node entryOf(Node seen, String key, Node stored) {
    Node entry = seen.field(key);
    if (entry != null || !(seen.source instanceof Map<?, ?> map) || map.isEmpty()) {
      return entry;
    }
    return map.keySet().iterator().next() instanceof String
        ? null
        : seen.children.stream()
            .filter(other -> stored.field(other.name) == null && Scalars.sameText(key, other.name))
            .findAny()
            .orElse(null);
  }

  private void compareFields(Node stored, Node seen) {
    BoundClass bound = codec.bound(seen.type());
    List<Node> unknown = new ArrayList<>(0);
    int changedBefore = changed.size();
    for (Node field : stored.children) {
      if (trials > 0 && changed.size() > changedBefore) {
        return;
      }
      String name = bound.currentName(field.name);
      Node counterpart = seen.field(name);
      Function<Object, @Nullable Node> getter = bound.computed.get(name);
      if (bound.shown.contains(name)) {
        continue;
      }
      boolean copy = bound.copies.containsKey(name) && stored.field(bound.copies.get(name)) != null;
      if (copy || getter != null || (counterpart == null && !bound.readable.containsKey(name))) {
        if (bound.retired.contains(name)) {
          continue;
        }
        if (copy || (getter != null && isResultOf(getter, field, seen))) {
          DerivedGetters.keepWriting(seen.type(), name);
        } else {
          unknown.add(field);
        }
        continue;
      }
      BoundClass.Property property = bound.readable.get(name);
      if (ids != null && property == null && counterpart != null && ids.isId(field)) {
        continue; // Jackson has made this id, and makes it anew at each write.
      }
      boolean mayRefer = property != null && mayBeObject(property.type());
      Mark before = mark();
      // A class may leave out its empty fields.
      boolean back =
          counterpart == null
              ? field.isEmpty()
              : givesBack(field, counterpart, bound.keepsOrder(name), mayRefer);
      if (counterpart != null && field.kind == Node.Kind.NUMBER && bound.isTime(name)) {
        // A time that was not written as one may be in any unit.
        back &= field.text.equals(counterpart.text);
      }
      if (bound.retired.contains(field.name)) {
        if (counterpart != null && !isReordered(field, counterpart, before) && !back) {
          holders.addAll(UnpairedFields.in(codec, field, counterpart));
        }
        continue;
      }
      if (!back) {
        // An excuse comes from two decodings, so it has a renamed field's current name.
        String place = placeOf(seen, excused.contains(placeOf(seen, name)) ? name : field.name);
        if (excused.contains(place) && hidesChange(seen, field.named(name), counterpart)) {
          changed.add(place);
        } else {
          noteChange(place, field, counterpart);
        }
      } else if (counterpart == null && !bound.unwritten.contains(name)) {
        leftOut.add(new LeftOut(seen, field.named(name)));
      }
    }
    if (!unknown.isEmpty()) {
      holders.add(new Holder(stored, seen.type(), unknown));
    }
  }

  /**
   * Whether a retired field's elements, which have differed by position, are all given back in
   * another order. If so, this takes back what was noted of them.
   */
  private boolean isReordered(Node stored, Node seen, Mark before) {
    if (changed.size() == before.changed
        || !Pools.isContainer(seen)
        || notReordered.contains(List.of(stored, seen))) {
      return false;
    }
    Mark after = mark();
    if (!tries(() -> givesBack(stored, seen, false))) {
      notReordered.add(List.of(stored, seen));
      return false;
    }
    forget(before, after);
    return true;
  }

  /** An empty field may stand for a missing one, and get a default that differs each time. */
  private boolean hidesChange(Node holder, Node field, @Nullable Node counterpart) {
    return openable > 0
        && holder.source != null
        && counterpart != null
        && field.isScalar()
        && !field.isEmpty()
        && codec.binding.hasChanged(holder.source, field, counterpart);
  }

  private boolean isResultOf(Function<Object, @Nullable Node> getter, Node field, Node holder) {
    Node result = getter.apply(Objects.requireNonNull(holder.source));
    return result != null && new RoundTrip(codec, field, result, excused, grown).isExact();
  }

  private boolean isExact() {
    return changed.isEmpty() && holders.isEmpty();
  }

  private boolean givesBackElements(Node stored, Node seen, boolean ordered) {
    if (stored.children.size() > seen.children.size()) {
      return false;
    }
    boolean list =
        seen.source instanceof List
            || seen.source instanceof Deque
            || seen.source instanceof Object[];
    if (!ordered || !list) {
      return inAnyOrder(stored, seen);
    }
    boolean mayRefer = holdsObjects(seen);
    if (grown != null
        && stored.children.size() < seen.children.size()
        && tries(() -> amongOthers(stored, seen, mayRefer))) {
      return true;
    }
    Mark before = mark();
    boolean all = true;
    for (int i = 0; i < stored.children.size(); i++) {
      all &= givesBack(stored.children.get(i), seen.children.get(i), true, mayRefer);
    }
    if ((all && changed.size() == before.changed)
        || stored.children.size() < 2
        || !sets.isSet(stored, seen)) {
      return all;
    }
    forgetSince(before);
    return inAnyOrder(stored, seen);
  }

  /** Whether a list has the stored elements in their order, wherever it has further ones. */
  private boolean amongOthers(Node stored, Node seen, boolean mayRefer) {
    int found = 0;
    for (int i = 0; i < seen.children.size() && found < stored.children.size(); i++) {
      Node element = stored.children.get(found);
      Node candidate = seen.children.get(i);
      if (tries(() -> givesBack(element, candidate, true, mayRefer))) {
        found++;
      }
    }
    return found == stored.children.size();
  }

  /**
   * A hash set reorders its elements. Those that look alike are paired before any others, since an
   * element is also given back by one that holds more.
   */
  private boolean inAnyOrder(Node stored, Node seen) {
    boolean mayRefer = holdsObjects(seen);
    Set<String> names = stored.names();
    names.retainAll(seen.names());
    if (ids != null) {
      names.removeIf(ids::variesWithIds);
    }
    Set<Long> varying = new HashSet<>();
    if (!excused.isEmpty()) {
      seen.children.forEach(element -> addExcusedPaths(element, 0, varying));
    }
    ToLongFunction<Node> look = element -> element.look(names::contains, varying, 0);
    int holdersBefore = holders.size();
    Set<Node> left = new LinkedHashSet<>(seen.children);
    Map<Long, Set<Node>> alike = grouped(left, look);
    // Once an element is paired blindly, those that are left may not be each other's.
    int outside = openable;
    openable /= alike.values().stream().mapToInt(Set::size).max().orElse(1);
    List<Node> unlike = pairWithin(alike, look, stored.children, left, mayRefer);
    unlike.sort(Comparator.comparingLong(element -> -element.all().count()));
    openable = Math.min(openable, outside / Math.max(1, unlike.size()));
    if (!varying.isEmpty()) {
      // An excused field is also given back by one that is null or shorter, which another needs.
      ToLongFunction<Node> shape = element -> element.shapesAt(names::contains, varying, 0);
      unlike = pairWithin(grouped(left, shape), shape, unlike, left, mayRefer);
    }
    boolean paired = unlike.stream().allMatch(element -> pair(element, left, left, mayRefer));
    openable = outside;
    if (!paired) {
      return seeksVarying && notesVaryingFields(stored, seen);
    }
    // Elements that are paired without one of their fields are not read unless all else is known.
    return holders.size() == holdersBefore || seen.all().noneMatch(this::hasExcusedField);
  }

  private static Map<Long, Set<Node>> grouped(Set<Node> elements, ToLongFunction<Node> digest) {
    Map<Long, Set<Node>> groups = new HashMap<>();
    for (Node element : elements) {
      groups
          .computeIfAbsent(digest.applyAsLong(element), unused -> new LinkedHashSet<>())
          .add(element);
    }
    return groups;
  }

  /** Returns the stored elements that no seen one with the same digest gives back. */
  private List<Node> pairWithin(
      Map<Long, Set<Node>> groups,
      ToLongFunction<Node> digest,
      List<Node> stored,
      Set<Node> left,
      boolean mayRefer) {
    List<Node> unpaired = new ArrayList<>();
    for (Node element : stored) {
      Set<Node> candidates = groups.getOrDefault(digest.applyAsLong(element), Set.of());
      boolean reference = ids != null && mayRefer && element.isScalar();
      if (reference || !pair(element, candidates, left, mayRefer)) {
        unpaired.add(element);
      }
    }
    return unpaired;
  }

  private void addExcusedPaths(Node object, long path, Set<Long> paths) {
    for (Node field : object.children) {
      if (excused.contains(placeOf(object, field.name))) {
        paths.add(field.pathFrom(path));
      } else {
        addExcusedPaths(field, field.pathFrom(path), paths);
      }
    }
  }

  private boolean hasExcusedField(Node object) {
    return object.children.stream()
        .anyMatch(field -> excused.contains(placeOf(object, field.name)));
  }

  private static String placeOf(Node object, String field) {
    return object.type().getName() + "." + field;
  }

  /** Where objects have ids, the order of a set decides which field holds one whole. */
  private boolean notesVaryingFields(Node one, Node other) {
    return Collections.disjoint(one.names(), codec.binding.idNames)
        && changed.addAll(VaryingFields.in(one, other));
  }

  private boolean pair(Node stored, Set<Node> candidates, Set<Node> left, boolean mayRefer) {
    for (Node candidate : candidates) {
      if (left.contains(candidate) && tries(() -> givesBack(stored, candidate, true, mayRefer))) {
        candidates.remove(candidate);
        left.remove(candidate);
        return true;
      }
    }
    return false;
  }

  /** Keeps what a comparison has noted only if it found no difference. */
  private boolean tries(BooleanSupplier comparison) {
    Mark before = mark();
    trials++;
    boolean same = comparison.getAsBoolean();
    trials--;
    if (same && changed.size() == before.changed) {
      return true;
    }
    forgetSince(before);
    return false;
  }

  private Mark mark() {
    return new Mark(changed.size(), holders.size(), leftOut.size());
  }

  private void forgetSince(Mark mark) {
    forget(mark, mark());
  }

  private void forget(Mark from, Mark to) {
    changed.subList(from.changed, to.changed).clear();
    holders.subList(from.holders, to.holders).clear();
    leftOut.subList(from.leftOut, to.leftOut).clear();
  }
}
