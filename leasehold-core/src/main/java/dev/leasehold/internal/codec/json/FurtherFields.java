package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import java.io.IOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The map in which {@code JsonAnyGetter} and {@code JsonAnySetter} keep fields of any name. */
final class FurtherFields {
  private FurtherFields() {}

  /** Returns the type of its entries, or null unless both sides take them plainly and alike. */
  static @Nullable JavaType contentOf(AnnotatedMember getter, AnnotatedMember setter) {
    JavaType map = getter.getType();
    boolean byMethod = setter instanceof AnnotatedMethod;
    JavaType key =
        byMethod ? ((AnnotatedMethod) setter).getParameterType(0) : setter.getType().getKeyType();
    JavaType content =
        byMethod
            ? ((AnnotatedMethod) setter).getParameterType(1)
            : setter.getType().getContentType();
    boolean plain =
        map.isTypeOrSubTypeOf(Map.class)
            && map.getKeyType().hasRawClass(String.class)
            && map.getKeyType().equals(key)
            && map.getContentType().equals(content)
            && (byMethod
                || (setter instanceof AnnotatedField
                    && setter.getRawType().isAssignableFrom(LinkedHashMap.class)))
            && Stream.of(
                    JsonSerialize.class,
                    JsonDeserialize.class,
                    JsonTypeInfo.class,
                    JsonFormat.class)
                .noneMatch(mark -> getter.hasAnnotation(mark) || setter.hasAnnotation(mark))
            && ((AccessibleObject) setter.getMember()).trySetAccessible();
    return plain ? content : null;
  }

  /** Returns what gives an object the entries of a map, one by one. */
  static Property.Setter setterOf(Member member) {
    return (target, entries) -> {
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) Objects.requireNonNull(entries)).entrySet()) {
        if (member instanceof Method setter) {
          Creator.call(setter, target, entry.getKey(), entry.getValue());
        } else {
          mapIn(target, (Field) member).put(entry.getKey(), entry.getValue());
        }
      }
      return target;
    };
  }

  @SuppressWarnings("unchecked") // It holds what it declares.
  private static Map<Object, Object> mapIn(Object target, Field field) throws IOException {
    try {
      if (field.get(target) == null) {
        field.set(target, new LinkedHashMap<>());
      }
      return (Map<Object, Object>) field.get(target);
    } catch (IllegalAccessException e) {
      throw Creator.failure(field.getName(), e);
    }
  }
}
