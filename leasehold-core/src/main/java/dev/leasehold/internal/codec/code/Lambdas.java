package dev.leasehold.internal.codec.code;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.objectweb.asm.Type;
import org.objectweb.asm.tree.AbstractInsnNode;
import org.objectweb.asm.tree.InvokeDynamicInsnNode;

/** Finds the code of a lambda, whose object tells only which class has made it. */
record Lambdas(Class<?> host, Object lambda) {
  /** Returns null for any other object. */
  static @Nullable Lambdas around(Object value) {
    Class<?> type = value.getClass();
    int end = type.getName().indexOf("$$Lambda");
    Class<?> host =
        end < 0 ? null : ClassFiles.load(type, type.getName().substring(0, end).replace('.', '/'));
    return host == null ? null : new Lambdas(host, value);
  }

  /** Returns the instructions that make one with the same interface and as many captured values. */
  List<AbstractInsnNode> candidates(ClassFiles files) {
    List<Type> interfaces =
        Stream.of(lambda.getClass().getInterfaces()).map(Type::getType).toList();
    long captured =
        Stream.of(lambda.getClass().getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .count();
    return files.methodsOf(host).stream()
        .flatMap(body -> Stream.ofNullable(body.code()))
        .flatMap(method -> Stream.of(method.instructions.toArray()))
        .filter(
            each ->
                each instanceof InvokeDynamicInsnNode site
                    && interfaces.contains(Type.getReturnType(site.desc))
                    && Type.getArgumentTypes(site.desc).length == captured)
        .toList();
  }

  /** Returns the names of the host's constants that hold it, which tell it from its neighbours. */
  List<String> constants() {
    return Stream.of(host.getDeclaredFields())
        .filter(this::holdsIt)
        .map(Field::getName)
        .sorted()
        .toList();
  }

  private boolean holdsIt(Field field) {
    try {
      return Modifier.isStatic(field.getModifiers())
          && Modifier.isFinal(field.getModifiers())
          && field.getType().isInstance(lambda)
          && field.trySetAccessible()
          && lambda.equals(field.get(null));
    } catch (IllegalAccessException e) {
      throw new LinkageError("The field has been made accessible", e);
    }
  }
}
