package dev.leasehold.internal.codec;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeBindings;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.lang.reflect.Field;
import java.lang.reflect.Type;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Follows a value's declared types to a set or a map that must keep its order, and has not. */
final class DeclaredOrder {
  private static final TypeFactory TYPES = TypeFactory.defaultInstance();

  private final Set<Object> reordered;
  private final Function<Class<?>, Field[]> kept;
  private final Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());

  /** {@code reordered} holds, by identity, the sets and maps that read back in another order. */
  DeclaredOrder(Set<Object> reordered, Function<Class<?>, Field[]> kept) {
    this.reordered = reordered;
    this.kept = kept;
  }

  /** Returns a difference as {@link Comparison#difference} does. */
  @Nullable String lostIn(Object value, Type declared) {
    return in(value, TYPES.constructType(declared));
  }

  private @Nullable String in(@Nullable Object value, JavaType type) {
    if (value == null || !met.add(value)) {
      return null;
    } else if (reordered.contains(value) && CollectionRules.declaresOrder(type.getRawClass())) {
      return " reads back in another order";
    }
    return switch (Structure.of(value.getClass()).kind) {
      case SCALAR, OPAQUE -> null;
      case OBJECT -> inFields(value, type);
      default -> inParts(value, type);
    };
  }

  private @Nullable String inFields(Object object, JavaType type) {
    for (Field field : kept.apply(object.getClass())) {
      JavaType owner = type.findSuperType(field.getDeclaringClass());
      TypeBindings bindings = owner == null ? TypeBindings.emptyBindings() : owner.getBindings();
      JavaType declared = TYPES.resolveMemberType(field.getGenericType(), bindings);
      String lost = in(Structure.read(field, object), declared);
      if (lost != null) {
        return "." + field.getName() + lost;
      }
    }
    return null;
  }

  private @Nullable String inParts(Object container, JavaType type) {
    int index = 0;
    for (Object part : Structure.parts(container)) {
      String lost;
      if (container instanceof Map && part instanceof Map.Entry<?, ?> entry) {
        lost = in(entry.getKey(), argument(type, Map.class, 0));
        lost = lost != null ? lost : in(entry.getValue(), argument(type, Map.class, 1));
      } else if (container instanceof Iterable) {
        lost = in(part, argument(type, Iterable.class, 0));
      } else {
        lost =
            in(
                part,
                type.isArrayType() ? type.getContentType() : type.containedTypeOrUnknown(index));
      }
      if (lost != null) {
        return "[" + index + "]" + lost;
      }
      index++;
    }
    return null;
  }

  private static JavaType argument(JavaType type, Class<?> generic, int index) {
    JavaType found = type.findSuperType(generic);
    return found == null ? TypeFactory.unknownType() : found.containedTypeOrUnknown(index);
  }
}
