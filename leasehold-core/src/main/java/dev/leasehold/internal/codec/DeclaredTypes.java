package dev.leasehold.internal.codec;

import dev.leasehold.internal.codec.json.JsonCodec;
import java.lang.reflect.Field;
import java.lang.reflect.GenericArrayType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.lang.reflect.WildcardType;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The types that a codec's values can hold, as this build declares them.
 *
 * @param digest of their fields' names, and never 0
 */
public record DeclaredTypes(Set<String> names, long digest) {
  private static final WeakIdentityMap<DeclaredTypes> BY_CODEC = new WeakIdentityMap<>();

  public static DeclaredTypes of(Schema<?> codec) {
    DeclaredTypes types = BY_CODEC.get(codec);
    if (types == null) {
      Map<String, List<String>> fields = codec.fieldsByType();
      // A class may have another name in each service.
      List<String> shapes =
          fields.values().stream()
              .map(names -> names.stream().sorted().toList().toString())
              .sorted()
              .toList();
      types = new DeclaredTypes(Set.copyOf(fields.keySet()), Digest.ofText(shapes.toString()) | 1);
      BY_CODEC.put(codec, types);
    }
    return types;
  }

  public boolean overlaps(DeclaredTypes other) {
    return !Collections.disjoint(other.names, names);
  }

  /**
   * Returns the fields of the application's classes among a codec's types, and of all that they
   * hold.
   */
  static Map<String, List<String>> fieldsOfClasses(Schema<?> codec) {
    Map<String, List<String>> found = new HashMap<>();
    codec.types().forEach(type -> add(type, codec, found));
    return found;
  }

  private static void add(Object type, Schema<?> codec, Map<String, List<String>> found) {
    if (type instanceof ParameterizedType generic) {
      add(generic.getRawType(), codec, found);
      for (Type argument : generic.getActualTypeArguments()) {
        add(argument, codec, found);
      }
    } else if (type instanceof WildcardType wildcard) {
      add(wildcard.getUpperBounds()[0], codec, found);
    } else if (type instanceof GenericArrayType array) {
      add(array.getGenericComponentType(), codec, found);
    } else if (type instanceof Class<?> array && array.isArray()) {
      add(array.getComponentType(), codec, found);
    } else if (type instanceof Class<?> plain
        && plain.getClassLoader() != null
        && Structure.of(plain).kind == Structure.Kind.OBJECT
        && !found.containsKey(plain.getName())) {
      Field[] fields =
          codec instanceof JsonCodec<?> json && json.types().contains(plain)
              ? json.keptFields.apply(plain)
              : Structure.of(plain).compared;
      found.put(plain.getName(), Arrays.stream(fields).map(Field::getName).toList());
      for (Field field : fields) {
        add(field.getGenericType(), codec, found);
      }
    }
  }
}
