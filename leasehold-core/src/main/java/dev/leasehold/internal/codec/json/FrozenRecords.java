package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.deser.std.StdValueInstantiator;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives a record's constructor unmodifiable collections. A bean's stay modifiable, and so do a
 * Kotlin class's, whose read-only types cannot be told from its mutable ones.
 */
final class FrozenRecords extends SimpleModule {
  private static final long serialVersionUID = 1;

  @Override
  public void setupModule(SetupContext context) {
    context.addValueInstantiators(
        (config, bean, standard) -> {
          Class<?> type = bean.getBeanClass();
          if (!(standard instanceof StdValueInstantiator plain)) {
            return standard;
          }
          if (KotlinClasses.isKotlin(type)) {
            return new KotlinClasses.Instantiator(plain, type);
          }
          return type.isRecord() ? new Freezing(plain) : standard;
        });
  }

  /** Whether a record's component of this declared class is decoded as unmodifiable. */
  private static boolean freezes(Class<?> type) {
    return type == List.class || type == Set.class || type == Map.class;
  }

  private static @Nullable Object freeze(JavaType type, @Nullable Object value) {
    if (value instanceof Optional<?> optional && type.isReferenceType()) {
      return optional.map(content -> freeze(type.getContentType(), content));
    }
    if (value == null || !freezes(type.getRawClass())) {
      return value;
    }
    JavaType content = type.getContentType();
    boolean nested = freezes(content.getRawClass()) || content.isReferenceType();
    if (value instanceof Map<?, ?> map) {
      if (!nested) {
        return Collections.unmodifiableMap(map);
      }
      Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
      map.forEach((key, entry) -> copy.put(key, freeze(content, entry)));
      return Collections.unmodifiableMap(copy);
    }
    if (value instanceof Set<?> set) {
      return Collections.unmodifiableSet(
          nested ? new LinkedHashSet<>(freezeEach(content, set)) : set);
    }
    List<?> list = (List<?>) value;
    return nested ? freezeEach(content, list) : Collections.unmodifiableList(list);
  }

  private static List<?> freezeEach(JavaType type, Collection<?> elements) {
    return elements.stream().map(element -> freeze(type, element)).toList();
  }

  private static final class Freezing extends StdValueInstantiator {
    private static final long serialVersionUID = 1;

    Freezing(StdValueInstantiator plain) {
      super(plain);
    }

    @Override
    public Object createFromObjectWith(DeserializationContext context, @Nullable Object[] arguments)
        throws IOException {
      for (int i = 0; i < arguments.length; i++) {
        arguments[i] = freeze(_constructorArguments[i].getType(), arguments[i]);
      }
      return super.createFromObjectWith(context, arguments);
    }
  }
}
