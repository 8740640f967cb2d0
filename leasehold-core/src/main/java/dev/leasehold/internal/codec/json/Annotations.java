package dev.leasehold.internal.codec.json;

import dev.leasehold.Reinterpreted;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.Structure;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.lang.reflect.Parameter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Looks at the annotations of a class, its members and its supertypes. */
final class Annotations {
  private static final String JACKSON_3 = "tools.jackson.";
  private static final List<String> OTHERS =
      List.of(
          "org.codehaus.jackson.",
          "com.google.gson.annotations.",
          "jakarta.json.bind.annotation.",
          "javax.json.bind.annotation.",
          "com.squareup.moshi.Json",
          "com.alibaba.fastjson");

  private Annotations() {}

  /** Whether there are none but {@link Retired}, {@link Reinterpreted} and the JDK's. */
  static boolean arePlain(Class<?> type) {
    return places(type).stream()
        .flatMap(place -> Arrays.stream(place.getDeclaredAnnotations()))
        .map(Annotation::annotationType)
        .allMatch(
            kind ->
                kind == Retired.class || kind == Reinterpreted.class || Structure.isOfJdk(kind));
  }

  /**
   * Refuses those of other JSON libraries. Jackson 2 would pass over them, and store other names or
   * fields than the class's author meant.
   *
   * @param ownMapper false for an application's mapper, whose modules may know other libraries
   */
  static void refuseForeign(Class<?> type, boolean ownMapper) {
    places(type).forEach(place -> check(place, place.getDeclaredAnnotations(), ownMapper));
  }

  private static List<AnnotatedElement> places(@Nullable Class<?> type) {
    List<AnnotatedElement> places = new ArrayList<>();
    if (type != null && !type.isArray() && !Structure.isOfJdk(type)) {
      places.add(type);
      places.addAll(List.of(type.getDeclaredFields()));
      List<Executable> code = new ArrayList<>(List.of(type.getDeclaredMethods()));
      code.addAll(List.of(type.getDeclaredConstructors()));
      places.addAll(code);
      code.forEach(executable -> places.addAll(List.of(executable.getParameters())));
      places.addAll(places(type.getSuperclass()));
      Arrays.stream(type.getInterfaces()).forEach(parent -> places.addAll(places(parent)));
    }
    return places;
  }

  /** One of Jackson 2's beside it shows that the author has thought of both libraries. */
  private static void check(AnnotatedElement place, Annotation[] annotations, boolean ownMapper) {
    for (Annotation annotation : annotations) {
      Class<?> kind = annotation.annotationType();
      boolean ignored =
          kind.getName().startsWith(JACKSON_3)
              ? !hasOfJackson2(annotations, "." + kind.getSimpleName())
              : ownMapper
                  && OTHERS.stream().anyMatch(kind.getName()::startsWith)
                  && !hasOfJackson2(annotations, "");
      if (ignored) {
        throw new IllegalArgumentException(
            String.format(
                "@%s on %s would be ignored, since values are stored with Jackson 2. Put the"
                    + " matching annotation from com.fasterxml.jackson beside it or in its place",
                kind.getName(),
                place instanceof Parameter of ? of.getDeclaringExecutable() : place));
      }
    }
  }

  private static boolean hasOfJackson2(Annotation[] annotations, String ending) {
    return Arrays.stream(annotations)
        .map(annotation -> annotation.annotationType().getName())
        .anyMatch(name -> name.startsWith("com.fasterxml.jackson.") && name.endsWith(ending));
  }
}
