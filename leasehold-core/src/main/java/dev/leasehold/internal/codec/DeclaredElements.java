package dev.leasehold.internal.codec;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What a value's collections are declared to hold. Nothing else tells of an empty one. */
final class DeclaredElements {
  private static final List<Class<?>> ANYTHING = List.of(Object.class);

  private final Object value;
  private final Function<Class<?>, Field[]> kept;
  private final IdentityHashMap<Object, List<Class<?>>> byCollection = new IdentityHashMap<>();
  private boolean searched;

  DeclaredElements(Object value, Function<Class<?>, Field[]> kept) {
    this.value = value;
    this.kept = kept;
  }

  /** False if the compiler would not let one of the value's collections show the other. */
  boolean mayBeAlike(Object one, Object other) {
    return of(one).stream()
        .anyMatch(
            a -> of(other).stream().anyMatch(b -> a.isAssignableFrom(b) || b.isAssignableFrom(a)));
  }

  /** Returns the class of a collection's elements, or those of a map's keys and values. */
  List<Class<?>> of(Object collection) {
    if (!searched) {
      searched = true;
      Contents.find(value, kept, this::noteFields);
    }
    return byCollection.getOrDefault(collection, ANYTHING);
  }

  private boolean noteFields(Object part) {
    if (Structure.of(part.getClass()).kind == Structure.Kind.OBJECT) {
      for (Field field : kept.apply(part.getClass())) {
        note(Structure.read(field, part), field.getGenericType());
      }
    }
    return false;
  }

  private void note(@Nullable Object held, Type declared) {
    if (held instanceof Object[] && declared instanceof Class<?> array && array.isArray()) {
      byCollection.put(held, List.of(array.getComponentType()));
    }
    if (held == null
        || !Views.isCollection(held)
        || !(declared instanceof ParameterizedType generic)
        || !Structure.isOfJdk(rawOf(generic))) {
      return;
    }
    Type[] arguments = generic.getActualTypeArguments();
    List<Class<?>> classes = new ArrayList<>();
    for (Type argument : arguments) {
      classes.add(rawOf(argument));
    }
    // A view of a map's entries is declared to hold neither its keys nor its values.
    byCollection.put(held, classes.contains(Map.Entry.class) ? ANYTHING : classes);
    for (Object element : held instanceof Map<?, ?> map ? map.values() : (Collection<?>) held) {
      note(element, arguments[arguments.length - 1]);
    }
  }

  private static Class<?> rawOf(Type type) {
    Type raw = type instanceof ParameterizedType generic ? generic.getRawType() : type;
    return raw instanceof Class<?> named ? named : Object.class;
  }
}
