package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonEnumDefaultValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.OutsideBytes;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalAmount;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Judges one converted leaf. It compares what is <i>stored</i> with what is <i>seen</i>, which is
 * the decoded leaf encoded again. The objects inside that a shape has read are seen as stored.
 */
final class LeafCheck {
  /** A stored part that is not given back. */
  private record Difference(String place, Node stored, @Nullable Node seen) {}

  private record Unknown(Node stored, Node seen, List<Node> fields) {}

  private final Decoding in;
  private final List<Difference> differences = new ArrayList<>();
  private final List<Unknown> unknown = new ArrayList<>();
  private @Nullable String grown;

  /** Whether two encodings of the same leaf differ, as a cipher's do. */
  private boolean varies;

  /** Whether the leaf holds a set or a map, which it may write as a list or a text in any order. */
  private boolean unordered;

  private @Nullable Object leaf;

  LeafCheck(Decoding in) {
    this.in = in;
  }

  /** Fails the reading or notes that it cannot be written, unless the leaf gives all back. */
  void judge(ConvertedShape shape, Node stored, @Nullable Object value) throws IOException {
    compare(shape, stored, value);
    if (varies && value != null) {
      if (isOneScalar(value)) {
        return;
      }
      Map<String, Boolean> parameters = new HashMap<>();
      differences.removeIf(
          each ->
              parameters.computeIfAbsent(
                  each.stored.name, unused -> isParameter(shape, stored, value, each)));
    }
    if (!differences.isEmpty() && !in.isRetired()) {
      Difference first = differences.get(0);
      if (first.seen == null
          || !stored.isScalar()
          || !Spellings.sameInstant(stored.text, first.seen.text)) {
        throw new Decoding.Changed(first.place, "its type reads it as something else");
      }
      // A stored offset may be another build's data. In a file or a request, it is only a spelling.
      if (!OutsideBytes.areBeingRead() || !differences.stream().allMatch(LeafCheck::isOffset)) {
        in.unwritable(
            List.of(),
            "a time in " + first.place + " with an offset from UTC",
            "or if the offset means nothing, store the time with Z or "
                + ListedFields.TO_REINTERPRET);
      }
    }
    for (Unknown each : unknown) {
      BoundClass bound = in.binding.bound(each.seen.type());
      for (BoundClass.Property known : bound.stored()) {
        if (each.seen.field(known.name()) != null
            && each.stored.children.stream()
                .noneMatch(field -> bound.currentName(field.name).equals(known.name()))) {
          Renames.refuse(each.seen.type(), known.name(), known.type(), each.fields);
        }
      }
      for (Node field : each.fields) {
        for (Guest guest : guests(each.seen, field)) {
          guest.requireNoRename(each.seen.type(), field);
        }
      }
      // With a serializer, JSON does not show which class has a field.
      in.unknown(in.binding.types(), each.seen.type(), each.fields);
    }
    if (grown != null && !in.isRetired()) {
      in.altered(grown, Snapshots.Change.GROWN);
    }
  }

  private static boolean isOffset(Difference part) {
    return part.seen != null && Spellings.sameInstant(part.stored.text, part.seen.text);
  }

  boolean givesBackAll(ConvertedShape shape, Node stored, @Nullable Object value)
      throws IOException {
    compare(shape, stored, value);
    return isExact();
  }

  private boolean isExact() {
    return differences.isEmpty() && unknown.isEmpty() && grown == null;
  }

  static boolean holdsUnordered(@Nullable Object value) {
    return Contents.find(
            value,
            Comparison.ALL_FIELDS,
            part -> part instanceof Set || part instanceof Map || part instanceof PriorityQueue)
        != null;
  }

  private static boolean isOneScalar(Object value) {
    Structure structure = Structure.of(value.getClass());
    return structure.kind == Structure.Kind.SCALAR
        || structure.kind == Structure.Kind.OPAQUE
        || (structure.state().size() == 1
            && Structure.of(structure.state().get(0).getType()).kind == Structure.Kind.SCALAR);
  }

  /**
   * Whether a part of a cipher's JSON says how to read the rest, as the number of a key does. If
   * the leaf reads the same with this build's part in its place, the stored one is being lost.
   */
  private boolean isParameter(ConvertedShape shape, Node stored, Object value, Difference part) {
    return part.seen != null
        && part.stored.isScalar()
        && readsAs(shape, stored, value)
        && !readsAs(shape, stored.replacing(part.stored, part.seen.named(part.stored.name)), value);
  }

  private boolean readsAs(ConvertedShape shape, Node json, Object value) {
    try {
      Object read = shape.convert(new Decoding(in.binding, in.json, null, true), json);
      return read != null
          && Comparison.differenceInAnyOrder(value, read, type -> in.binding.bound(type).kept)
              == null;
    } catch (IOException | RuntimeException unreadable) {
      return false;
    }
  }

  private void compare(ConvertedShape shape, Node stored, @Nullable Object value)
      throws IOException {
    Node seen = in.binding.trace(shape, value, in.echoes());
    leaf = value;
    unordered = !isContainer(value) && holdsUnordered(value);
    if (stored.kind == Node.Kind.NUMBER
        && in.at instanceof Property field
        && field.type.isInstance(value)
        && (value instanceof TemporalAccessor || value instanceof TemporalAmount)
        && !stored.text.equals(seen.text)) {
      // A time that was not written as one may be in any unit.
      differences.add(new Difference(in.place(), stored, seen));
    }
    compare(in.place(), stored, seen, in.binding.trace(shape, value, in.echoes()));
  }

  /** Takes two encodings of the same objects, whose parts are therefore in the same order. */
  private void compare(String place, Node stored, Node seen, Node again) {
    if (!seen.text.equals(again.text) || seen.children.size() != again.children.size()) {
      varies = true;
    } else if (stored.isScalar() || stored.kind != seen.kind) {
      if (!isSameScalar(stored, seen)) {
        differences.add(new Difference(place, stored, seen));
      }
    } else if (stored.kind == Node.Kind.ARRAY) {
      compareElements(place, stored, seen, again);
    } else {
      compareFields(place, stored, seen, again);
    }
  }

  private boolean isSameScalar(Node stored, Node seen) {
    return Spellings.same(stored, seen)
        || areSynonyms(stored.text, seen.text)
        || in.binding.namedDates.stream().anyMatch(dates -> dates.areSame(stored, seen))
        || (unordered
            && stored.kind == Node.Kind.TEXT
            && seen.kind == Node.Kind.TEXT
            && Spellings.sameLetters(stored.text, seen.text));
  }

  /** One enum's alias must not excuse the fallback of another. */
  private boolean areSynonyms(String stored, String seen) {
    Map<Object, Set<String>> named = new HashMap<>(in.binding.synonyms);
    named.values().removeIf(texts -> !texts.contains(seen));
    return named.values().removeIf(texts -> texts.contains(stored))
        && named.keySet().stream()
            .noneMatch(other -> Contents.holds(leaf, other) && mayBeFallback(other, stored));
  }

  private boolean mayBeFallback(Object held, String text) {
    try {
      return held instanceof Enum<?> constant
          && (constant
                  .getDeclaringClass()
                  .getField(constant.name())
                  .isAnnotationPresent(JsonEnumDefaultValue.class)
              || constant.equals(
                  in.binding
                      .mapped()
                      .mapper
                      .treeToValue(new TextNode(text), constant.getDeclaringClass())));
    } catch (IOException | NoSuchFieldException | IllegalArgumentException readsNoSuchText) {
      return false;
    }
  }

  private void compareFields(String place, Node stored, Node seen, Node again) {
    BoundClass bound = in.binding.bound(seen.type());
    boolean entries = isContainer(seen.source);
    List<Node> strangers = new ArrayList<>(0);
    List<Difference> leftOut = new ArrayList<>(0);
    Set<Node> others = new HashSet<>(seen.children);
    for (Node field : stored.children) {
      String name = bound.currentName(field.name);
      Node counterpart = counterpart(seen, name, stored);
      others.remove(counterpart);
      if (bound.shown.contains(name)
          || (bound.excuses(field.name)
              && outlinesOf(seen).noneMatch(outline -> in.hasReturned(outline, field.name)))) {
        continue;
      }
      String inner = entries || seen.source == null ? place : seen.type().getName() + "." + name;
      if (counterpart != null && !bound.isOptional(name)) {
        Node twin = again.field(counterpart.name);
        compare(inner, field, counterpart, twin == null ? counterpart : twin);
      } else if (entries || bound.readable.containsKey(name)) {
        // A class or a map may leave out what is empty, although it holds it.
        (field.isEmpty() ? leftOut : differences).add(new Difference(inner, field, null));
      } else if (isDerived(bound, field, stored, seen)) {
        DerivedGetters.keepWriting(seen.type(), name);
      } else if (!isUnsetGuest(seen, field)) {
        strangers.add(field);
      }
    }
    if (entries && Snapshots.sizeOf(seen.source) < stored.children.size() + others.size()) {
      differences.addAll(leftOut); // The map lacks them, or has them under other keys.
    }
    if (!strangers.isEmpty()) {
      unknown.add(new Unknown(stored, seen, strangers));
    }
    for (ObjectShape outline : in.binding.outlined.getOrDefault(seen.type(), List.of())) {
      for (Node filled : others) {
        Assumption meant =
            outline.byName.get(filled.name) instanceof Property own ? in.assumptionOf(own) : null;
        if (meant != null) {
          compare(meant.property.place, meant.json, filled, filled);
        }
      }
    }
    if (others.stream().anyMatch(field -> entries || bound.isFurther(field.name))) {
      grown = place;
    }
  }

  private boolean isUnsetGuest(Node holder, Node field) {
    List<Guest> guests = guests(holder, field);
    return !guests.isEmpty() && guests.stream().allMatch(guest -> guest.isUnsetAs(field));
  }

  /** Returns what each outline that an object may have takes a field for. */
  private List<Guest> guests(Node holder, Node field) {
    TableView view = in.view;
    return view == null
        ? List.of()
        : outlinesOf(holder)
            .map(outline -> view.guests.apply(outline).getOrDefault(field.name, Guest.NEVER_UNSET))
            .toList();
  }

  private Stream<ObjectShape> outlinesOf(Node object) {
    return in.binding.outlined.getOrDefault(object.type(), List.of()).stream()
        .filter(outline -> outline.isRow == (object.kind == Node.Kind.ARRAY));
  }

  /** A map's key or the id in a wrapper may have been spelled otherwise. */
  private @Nullable Node counterpart(Node seen, String name, Node stored) {
    Node same = seen.field(name);
    return same != null
        ? same
        : seen.children.stream()
            .filter(other -> stored.field(other.name) == null)
            .filter(other -> Spellings.sameText(name, other.name) || areSynonyms(name, other.name))
            .findAny()
            .orElse(null);
  }

  private boolean isDerived(BoundClass bound, Node field, Node stored, Node seen) {
    String original = bound.copies.get(field.name);
    Function<Object, @Nullable Node> getter = bound.computed.get(field.name);
    Node result = getter == null || seen.source == null ? null : getter.apply(seen.source);
    return original != null
        ? stored.field(original) != null
        : result != null && trial("", field, result, result).isExact();
  }

  private void compareElements(String place, Node stored, Node seen, Node again) {
    int size = Math.min(stored.children.size(), seen.children.size());
    if (size < stored.children.size()) {
      if (outlinesOf(seen).findAny().isEmpty()) {
        differences.add(new Difference(place, stored, null));
        return;
      }
      noteFurtherPlaces(stored, seen);
    }
    // An object that is written as an array may have gained a field.
    grown = size < seen.children.size() && isContainer(seen.source) ? place : grown;
    if (!unordered && !(seen.source instanceof Set) && !(seen.source instanceof PriorityQueue)) {
      for (int i = 0; i < size; i++) {
        compare(place, stored.children.get(i), seen.children.get(i), again.children.get(i));
      }
      return;
    }
    Map<ByteBuffer, Deque<Integer>> byText = new HashMap<>();
    Set<Integer> left = new LinkedHashSet<>();
    for (int i = 0; i < seen.children.size(); i++) {
      left.add(i);
      byText.computeIfAbsent(textOf(seen.children.get(i)), unused -> new ArrayDeque<>(1)).add(i);
    }
    List<Node> unlike = new ArrayList<>(stored.children.subList(0, size));
    unlike.removeIf(e -> left.remove(byText.getOrDefault(textOf(e), new ArrayDeque<>(0)).poll()));
    for (Node element : unlike) {
      int match =
          left.stream()
              .filter(
                  i ->
                      trial(place, element, seen.children.get(i), again.children.get(i))
                          .differences
                          .isEmpty())
              .findFirst()
              .orElseGet(() -> left.iterator().next());
      left.remove(match);
      compare(place, element, seen.children.get(match), again.children.get(match));
    }
  }

  /** Another build has more fields in an object that is written as an array. */
  private void noteFurtherPlaces(Node stored, Node seen) {
    List<Node> set =
        IntStream.range(seen.children.size(), stored.children.size())
            .mapToObj(i -> stored.children.get(i).named(Integer.toString(i)))
            .filter(field -> !isUnsetGuest(seen, field))
            .toList();
    if (!set.isEmpty()) {
      unknown.add(new Unknown(stored, seen, set));
    }
  }

  private static ByteBuffer textOf(Node node) {
    return ByteBuffer.wrap(node.toBytes());
  }

  private LeafCheck trial(String place, Node stored, Node seen, Node again) {
    LeafCheck trial = new LeafCheck(in);
    trial.unordered = unordered;
    trial.compare(place, stored, seen, again);
    return trial;
  }

  private static boolean isContainer(@Nullable Object source) {
    return Snapshots.sizeOf(source) >= 0 || source instanceof JsonNode;
  }
}
