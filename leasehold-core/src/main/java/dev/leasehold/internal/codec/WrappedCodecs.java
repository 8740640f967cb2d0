package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.Set;

/** Finds the library's codec inside an application's. */
public final class WrappedCodecs {
  private WrappedCodecs() {}

  /**
   * Returns the library's codec that a codec is, or holds in a field, also through other codecs.
   * One that holds several may choose among them in any way, so it gives none.
   */
  public static Optional<Schema<?>> onlySchemaIn(Codec<?> codec) {
    Set<Schema<?>> found = new HashSet<>();
    try {
      collect(codec, Collections.newSetFromMap(new IdentityHashMap<>()), found);
    } catch (LinkageError hasAFieldOfAnAbsentClass) {
      return Optional.empty();
    }
    return found.size() == 1 ? found.stream().findAny() : Optional.empty();
  }

  private static void collect(Codec<?> codec, Set<Codec<?>> met, Set<Schema<?>> found) {
    if (codec instanceof Schema<?> schema) {
      found.add(schema);
    } else if (met.add(codec)) {
      for (Class<?> type = codec.getClass(); type != null; type = type.getSuperclass()) {
        for (Field field : type.getDeclaredFields()) {
          if (Codec.class.isAssignableFrom(field.getType())
              && field.trySetAccessible()
              && Structure.read(field, codec) instanceof Codec<?> inner) {
            collect(inner, met, found);
          }
        }
      }
    }
  }
}
