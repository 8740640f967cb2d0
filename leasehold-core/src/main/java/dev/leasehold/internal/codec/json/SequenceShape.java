package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.FrozenList;
import dev.leasehold.internal.codec.UnknownFields;
import java.io.IOException;
import java.lang.reflect.Array;
import java.lang.reflect.Member;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A list, a set, a queue or an array. */
final class SequenceShape extends Shape {
  private static final Class<?> FROZEN_SET = frozen(true, new Object[0]).getClass();

  /**
   * A set whose elements differ in fields that this build lacks. It has them all, so that they can
   * be counted, and so no write of it reads back.
   */
  private static final class SetReadInPart extends AbstractSet<@Nullable Object> {
    private final List<@Nullable Object> elements;

    SetReadInPart(List<@Nullable Object> elements) {
      this.elements = Collections.unmodifiableList(elements);
    }

    @Override
    public Iterator<@Nullable Object> iterator() {
      return elements.iterator();
    }

    @Override
    public int size() {
      return elements.size();
    }
  }

  private final Shape element;
  private final boolean keepsOrder;

  /** Makes the container of some elements, and may take their list over. */
  private final Function<List<@Nullable Object>, Object> maker;

  private final Supplier<Shape> converted;

  SequenceShape(
      Shape element,
      boolean keepsOrder,
      Function<List<@Nullable Object>, Object> maker,
      Supplier<Shape> converted) {
    this.element = element;
    this.keepsOrder = keepsOrder;
    this.maker = maker;
    this.converted = converted;
  }

  /** Returns the shape of a record's list or set, which cannot be modified and keeps its order. */
  static Shape frozen(boolean set, Shape element, Supplier<Shape> converted) {
    return new SequenceShape(element, true, all -> frozen(set, all.toArray()), converted);
  }

  static Collection<?> frozen(boolean set, @Nullable Object[] elements) {
    FrozenList<?> list = new FrozenList<>(elements);
    return set ? Collections.unmodifiableSet(new LinkedHashSet<>(list)) : list;
  }

  static Shape array(Class<?> component, Shape element, Supplier<Shape> converted) {
    return new SequenceShape(element, true, all -> arrayOf(component, all), converted);
  }

  /** Reflection on each element is slow, so the usual arrays of numbers do without it. */
  private static Object arrayOf(Class<?> component, List<@Nullable Object> elements) {
    Object array = Array.newInstance(component, elements.size());
    if (array instanceof Object[] objects) {
      return elements.toArray(objects);
    }
    for (int i = 0; i < elements.size(); i++) {
      Object each = Objects.requireNonNull(elements.get(i));
      if (array instanceof int[] numbers) {
        numbers[i] = (Integer) each;
      } else if (array instanceof long[] numbers) {
        numbers[i] = (Long) each;
      } else {
        Array.set(array, i, each);
      }
    }
    return array;
  }

  private static Collection<?> elementsOf(Object value) {
    if (value instanceof Collection<?> elements) {
      return elements;
    }
    if (value instanceof Object[] objects) {
      return Arrays.asList(objects);
    }
    return IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).toList();
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    if (value instanceof int[] numbers) {
      out.json.writeArray(numbers, 0, numbers.length);
    } else if (value instanceof long[] numbers) {
      out.json.writeArray(numbers, 0, numbers.length);
    } else {
      out.json.writeStartArray(value);
      for (Object each : elementsOf(value)) {
        element.writeOrNull(out, each);
      }
      out.json.writeEndArray();
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Each find of unknown fields makes another note.
  @Nullable Object read(Decoding in, JsonToken token) throws IOException {
    if (token != JsonToken.START_ARRAY) {
      return converted.get().read(in, token);
    }
    UnknownFields before = in.unknown;
    boolean takesAnySet =
        in.at instanceof Property field && equals(field.shape) && field.type == Set.class;
    ArrayList<@Nullable Object> elements = new ArrayList<>();
    for (JsonToken next; (next = in.json.nextToken()) != JsonToken.END_ARRAY; ) {
      elements.add(element.readOrNull(in, next));
    }
    Object made = maker.apply(elements);
    if (made instanceof Set<?> set && set.size() != elements.size()) {
      if (in.unknown != before && (takesAnySet || made.getClass() == FROZEN_SET)) {
        return new SetReadInPart(elements);
      }
      in.changed("its set takes two elements for one, which a newer build may tell apart");
    }
    return made;
  }

  /** A list that a write has passed on untouched is not copied again. */
  @Override
  Object copy(Object value) throws IOException {
    if (value instanceof FrozenList<?> list && list.isDeeplyImmutable()) {
      return value;
    }
    ArrayList<@Nullable Object> elements = new ArrayList<>(elementsOf(value));
    for (int i = 0; i < elements.size(); i++) {
      elements.set(i, element.copyOrNull(elements.get(i)));
    }
    return maker.apply(elements);
  }

  @Override
  Object empty() {
    return maker.apply(new ArrayList<>());
  }

  @Override
  public boolean isSet() {
    return empty() instanceof Set;
  }

  /** Objects and arrays that are stored alike need not be equal. */
  @Override
  public String takes() {
    return element instanceof ScalarShape && !element.kind().equals("bytes") && isSet()
        ? Takes.DISTINCT
        : Takes.WHOLE;
  }

  @Override
  public boolean takesNullAs(Member member) {
    return !(element instanceof ScalarShape scalar && scalar.isPrimitive());
  }

  @Override
  public String kind() {
    return ContainerOutline.kindOf(false, keepsOrder);
  }

  @Override
  public List<Member> members() {
    return List.of(element.asMember(""));
  }
}
