package dev.leasehold.internal.codec.json;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs the {@code init} blocks of the Kotlin value classes in a decoded value. The compiler puts
 * them where such an object is made, so neither its holder's constructor nor its box runs them.
 */
public final class ValueClassChecks {
  private record Check(Field field, Method constructor) {}

  private static final PerClass<List<Check>> CHECKS = new PerClass<>(ValueClassChecks::find);

  private ValueClassChecks() {}

  /** Throws {@link CodecException} if one of them throws. */
  public static void runOn(JsonCodec<?> codec, Object value) {
    var unused = Contents.find(value, codec.keptFields, ValueClassChecks::run);
  }

  private static boolean run(Object holder) {
    for (Check check : CHECKS.get(holder.getClass())) {
      Object content = Structure.read(check.field, holder);
      try {
        if (content != null) {
          check.constructor.invoke(null, content);
        }
      } catch (ReflectiveOperationException e) {
        Throwable cause = e instanceof InvocationTargetException ? e.getCause() : e;
        throw new CodecException(
            check.constructor.getDeclaringClass().getName() + " refuses it: " + cause, cause);
      }
    }
    return false;
  }

  private static List<Check> find(Class<?> type) {
    List<Check> checks = new ArrayList<>();
    if (Structure.of(type).kind != Structure.Kind.OBJECT) {
      return List.of();
    }
    for (Field field : Structure.of(type).state()) {
      Field wrapped = KotlinClasses.isValueClass(type) ? field : Packing.wrappedBy(field);
      for (; wrapped != null; wrapped = Packing.wrappedBy(wrapped)) {
        for (Method each : wrapped.getDeclaringClass().getDeclaredMethods()) {
          if (each.getName().equals("constructor-impl")
              && List.of(each.getParameterTypes()).equals(List.of(wrapped.getType()))
              && each.trySetAccessible()) {
            checks.add(new Check(field, each));
          }
        }
      }
    }
    return List.copyOf(checks);
  }
}
