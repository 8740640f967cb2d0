package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.deser.std.StdValueInstantiator;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Builds Kotlin's classes through their primary constructors, with no library of Kotlin's. The
 * compiler declares that constructor's properties as the class's first fields, in order.
 */
final class KotlinClasses {
  private static final String MARKER = "kotlin.jvm.internal.DefaultConstructorMarker";

  private static final PerClass<Optional<Constructor<?>>> PRIMARY =
      new PerClass<>(KotlinClasses::findPrimary);

  private KotlinClasses() {}

  static boolean isKotlin(Class<?> type) {
    return Arrays.stream(type.getDeclaredAnnotations())
        .anyMatch(annotation -> annotation.annotationType().getName().equals("kotlin.Metadata"));
  }

  static boolean isValueClass(Class<?> type) {
    return Arrays.stream(type.getDeclaredMethods())
        .anyMatch(method -> method.getName().equals("unbox-impl"));
  }

  static boolean isPrimary(@Nullable Object member) {
    return member instanceof Constructor<?> constructor
        && constructor.equals(PRIMARY.get(constructor.getDeclaringClass()).orElse(null));
  }

  /** Returns the fields that the primary constructor sets, or none if this is no Kotlin class. */
  static List<Field> properties(Class<?> type) {
    return PRIMARY
        .get(type)
        .map(primary -> instanceFields(type).subList(0, primary.getParameterCount()))
        .orElse(List.of());
  }

  private static Optional<Constructor<?>> findPrimary(Class<?> type) {
    if (!isKotlin(type) || type.isRecord() || type.isEnum() || namesACreator(type)) {
      return Optional.empty();
    }
    List<Class<?>> fields = instanceFields(type).stream().<Class<?>>map(Field::getType).toList();
    return Arrays.stream(type.getDeclaredConstructors())
        .filter(c -> !c.isSynthetic() && c.getParameterCount() > 0)
        .filter(c -> Collections.indexOfSubList(fields, List.of(c.getParameterTypes())) == 0)
        .max(Comparator.comparingInt(Constructor::getParameterCount));
  }

  private static boolean namesACreator(Class<?> type) {
    return Stream.<Executable>concat(
            Arrays.stream(type.getDeclaredConstructors()), Arrays.stream(type.getDeclaredMethods()))
        .anyMatch(code -> code.isAnnotationPresent(JsonCreator.class));
  }

  private static List<Field> instanceFields(Class<?> type) {
    return Arrays.stream(type.getDeclaredFields())
        .filter(field -> !Modifier.isStatic(field.getModifiers()))
        .toList();
  }

  /** Applies a constructor's default values to missing fields, and keeps an object a singleton. */
  static final class Instantiator extends StdValueInstantiator {
    private static final long serialVersionUID = 1;

    final transient @Nullable Field singleton;

    /** The compiler's own constructor, which takes a bit for each argument that is left out. */
    final transient @Nullable Constructor<?> withDefaults;

    /** That of a value class, whose objects are made empty and then get their one field. */
    private final transient @Nullable Creator box;

    Instantiator(StdValueInstantiator plain, BeanDescription bean) {
      super(plain);
      Class<?> type = bean.getBeanClass();
      box = plain.canInstantiate() ? null : boxOf(bean);
      singleton =
          Arrays.stream(type.getDeclaredFields())
              .filter(field -> field.getName().equals("INSTANCE") && field.getType() == type)
              .filter(Field::trySetAccessible)
              .findAny()
              .orElse(null);
      withDefaults = PRIMARY.get(type).flatMap(Instantiator::withDefaults).orElse(null);
    }

    /**
     * Jackson passes over that constructor, which is synthetic and runs none of the class's code.
     */
    private static @Nullable Creator boxOf(BeanDescription bean) {
      Class<?> type = bean.getBeanClass();
      if (!isValueClass(type)
          || bean.findProperties().stream()
              .noneMatch(each -> each.hasField() && each.hasGetter())) {
        return null;
      }
      return Arrays.stream(type.getDeclaredConstructors())
          .filter(each -> each.getParameterCount() == 1 && each.trySetAccessible())
          .findAny()
          .map(Creator::new)
          .orElse(null);
    }

    private static Optional<Constructor<?>> withDefaults(Constructor<?> primary) {
      List<String> wanted = new ArrayList<>(names(primary));
      wanted.addAll(Collections.nCopies(masks(primary.getParameterCount()), "int"));
      wanted.add(MARKER);
      return Arrays.stream(primary.getDeclaringClass().getDeclaredConstructors())
          .filter(other -> names(other).equals(wanted) && other.trySetAccessible())
          .findAny();
    }

    private static List<String> names(Constructor<?> constructor) {
      return Arrays.stream(constructor.getParameterTypes()).map(Class::getName).toList();
    }

    private static int masks(int parameters) {
      return (parameters + Integer.SIZE - 1) / Integer.SIZE;
    }

    @Override
    public boolean canCreateUsingDefault() {
      return box != null || super.canCreateUsingDefault();
    }

    @Override
    public Object createUsingDefault(DeserializationContext context) throws IOException {
      if (box != null) {
        return box.create(box.absent, null);
      }
      return singleton == null
          ? super.createUsingDefault(context)
          : Objects.requireNonNull(Structure.read(singleton, singleton));
    }

    @Override
    public Object createFromObjectWith(
        DeserializationContext context, SettableBeanProperty[] properties, PropertyValueBuffer read)
        throws IOException {
      if (withDefaults == null) {
        return super.createFromObjectWith(context, properties, read);
      }
      BitSet stored = new BitSet();
      for (int i = 0; i < properties.length; i++) {
        stored.set(i, read.hasParameter(properties[i]));
      }
      @Nullable Object[] arguments =
          Creator.masked(read.getParameters(properties), stored, withDefaults);
      try {
        return withDefaults.newInstance(arguments);
      } catch (ReflectiveOperationException e) {
        return context.handleInstantiationProblem(
            getValueClass(), arguments, rewrapCtorProblem(context, e));
      }
    }
  }
}
