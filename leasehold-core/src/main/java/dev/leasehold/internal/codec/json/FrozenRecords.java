package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.deser.std.StdValueInstantiator;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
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
            return new KotlinClasses.Instantiator(plain, bean);
          }
          return type.isRecord() ? new Freezing(plain) : standard;
        });
  }

  static @Nullable Object freeze(JavaType type, @Nullable Object value) {
    JavaType content = type.getContentType();
    if (content == null) {
      return value;
    }
    if (value instanceof Optional<?> optional && type.isReferenceType()) {
      return optional.map(held -> freeze(content, held));
    }
    if (value instanceof Map<?, ?> map && type.hasRawClass(Map.class)) {
      Map<Object, @Nullable Object> copy = new LinkedHashMap<>();
      map.forEach((key, entry) -> copy.put(key, freeze(content, entry)));
      return Collections.unmodifiableMap(map instanceof HashMap ? copy : map);
    }
    if (value instanceof Collection<?> all
        && (type.hasRawClass(List.class) || type.hasRawClass(Set.class))) {
      @Nullable Object[] elements = all.toArray();
      Arrays.setAll(elements, i -> freeze(content, elements[i]));
      return value instanceof SortedSet<?> sorted
          ? Collections.unmodifiableSet(sorted)
          : SequenceShape.frozen(value instanceof Set, elements);
    }
    return value;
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
