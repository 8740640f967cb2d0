package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Makes up one value of a declared type. Each place in it has a path, and a list of options. */
final class SampleValues {
  /**
   * Says which value to make.
   *
   * @param options by path. Other places take one of their first
   * @param isLarge whether those take large numbers, which survive a division. Small ones pass more
   *     of a constructor's checks
   */
  record Choice(Map<String, Integer> options, boolean isLarge) {
    Choice with(String path, int option) {
      Map<String, Integer> all = new LinkedHashMap<>(options);
      all.put(path, option);
      return new Choice(all, isLarge);
    }

    Choice without(String path) {
      Map<String, Integer> all = new LinkedHashMap<>(options);
      all.remove(path);
      return new Choice(all, isLarge);
    }
  }

  private static final int MAX_PLACES = 64;

  /** Neighbours start from different options, so that a swap of two shows. */
  private static final int STARTS = 3;

  private static final List<Class<?>> CONTAINERS =
      List.of(
          ArrayList.class,
          LinkedHashSet.class,
          TreeSet.class,
          ArrayDeque.class,
          LinkedHashMap.class,
          TreeMap.class,
          ConcurrentHashMap.class);

  /** The number of options of each place so far. */
  final Map<String, Integer> places = new LinkedHashMap<>();

  private final TypeFactory types;
  private final SampleLeaves leaves;
  private final Set<Class<?>> leftOut;
  private final Choice choice;
  private final List<JavaType> underWay = new ArrayList<>();

  SampleValues(TypeFactory types, SampleLeaves leaves, Set<Class<?>> leftOut, Choice choice) {
    this.types = types;
    this.leaves = leaves;
    this.leftOut = leftOut;
    this.choice = choice;
  }

  @Nullable Object make(JavaType type, String path) throws ReflectiveOperationException {
    if (leftOut.contains(type.getRawClass())
        || underWay.contains(type)
        || places.size() >= MAX_PLACES) {
      return null;
    }
    underWay.add(type);
    Object made =
        type.getContentType() == null || type.hasRawClass(byte[].class)
            ? single(type, path)
            : container(type, path);
    underWay.remove(type);
    return made;
  }

  private int pick(String path, int count, int start) {
    places.put(path, count);
    return choice.options.getOrDefault(path, start) % count;
  }

  private @Nullable Object single(JavaType type, String path) throws ReflectiveOperationException {
    if (type.hasRawClass(Optional.class)) {
      return Optional.ofNullable(make(type.containedTypeOrUnknown(0), path));
    }
    List<?> options = leaves.of(type.getRawClass());
    if (options.isEmpty()) {
      return null;
    }
    Object first = options.get(0);
    int start = first instanceof Constructor ? 0 : places.size() % STARTS;
    int option =
        pick(
            path, options.size(), start + (choice.isLarge && first instanceof Number ? STARTS : 0));
    return options.get(option) instanceof Constructor<?> constructor
        ? construct(type, constructor, path + "<" + option + ">")
        : options.get(option);
  }

  private Object construct(JavaType type, Constructor<?> constructor, String path)
      throws ReflectiveOperationException {
    Type[] parameters = constructor.getGenericParameterTypes();
    @Nullable Object[] arguments = new Object[parameters.length];
    for (int i = 0; i < arguments.length; i++) {
      JavaType part = types.resolveMemberType(parameters[i], type.getBindings());
      Object argument = make(part, path + i);
      arguments[i] = argument == null ? Creator.zeroOf(part.getRawClass()) : argument;
    }
    Object made = constructor.newInstance(arguments);
    for (Field field : Structure.of(made.getClass()).state()) {
      if (arguments.length == 0 && !Modifier.isFinal(field.getModifiers())) {
        JavaType part = types.resolveMemberType(field.getGenericType(), type.getBindings());
        Object held = make(part, path + field.getName());
        if (held != null) {
          field.set(made, held);
        }
      }
    }
    return made;
  }

  /** A set or a map has one element, since the order of several may differ in each JVM. */
  private @Nullable Object container(JavaType type, String path)
      throws ReflectiveOperationException {
    if (type.isReferenceType()) {
      return single(type, path);
    }
    List<@Nullable Object> elements = new ArrayList<>();
    elements.add(make(type.getContentType(), path + "[0]"));
    if (type.isMapLikeType()) {
      Map<@Nullable Object, @Nullable Object> map = new LinkedHashMap<>();
      map.put(make(type.getKeyType(), path + "{}"), elements.get(0));
      return copyAs(type.getRawClass(), Map.class, map);
    }
    if (!type.isTypeOrSubTypeOf(Set.class) && pick(path, 2, 0) == 1) {
      elements.add(make(type.getContentType(), path + "[1]"));
    }
    if (!type.isArrayType()) {
      return copyAs(type.getRawClass(), Collection.class, elements);
    }
    Object array = Array.newInstance(type.getContentType().getRawClass(), elements.size());
    for (int i = 0; i < elements.size(); i++) {
      Array.set(array, i, elements.get(i));
    }
    return array;
  }

  private static Object copyAs(Class<?> wanted, Class<?> sort, Object content)
      throws ReflectiveOperationException {
    Class<?> type = CONTAINERS.stream().filter(wanted::isAssignableFrom).findFirst().orElse(wanted);
    return Modifier.isAbstract(type.getModifiers())
        ? type.getMethod("copyOf", sort).invoke(null, content)
        : type.getConstructor(sort).newInstance(content);
  }
}
