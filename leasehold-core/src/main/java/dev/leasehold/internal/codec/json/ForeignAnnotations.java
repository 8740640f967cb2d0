package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Structure;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Executable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Refuses the annotations of other JSON libraries. Jackson 2 would pass over them, and store other
 * names or fields than the class's author meant.
 */
final class ForeignAnnotations {
  private static final String JACKSON_3 = "tools.jackson.";
  private static final List<String> OTHERS =
      List.of(
          "org.codehaus.jackson.",
          "com.google.gson.annotations.",
          "jakarta.json.bind.annotation.",
          "javax.json.bind.annotation.",
          "com.squareup.moshi.Json",
          "com.alibaba.fastjson");

  private ForeignAnnotations() {}

  /**
   * Checks a class, its members and its supertypes.
   *
   * @param ownMapper false for an application's mapper, whose modules may know other libraries
   */
  static void refuse(Class<?> type, boolean ownMapper) {
    if (Structure.isOfJdk(type)) {
      return;
    }
    List<AnnotatedElement> elements = new ArrayList<>(List.of(type));
    elements.addAll(List.of(type.getDeclaredFields()));
    List<Executable> code = new ArrayList<>(List.of(type.getDeclaredMethods()));
    code.addAll(List.of(type.getDeclaredConstructors()));
    for (Executable executable : code) {
      elements.add(executable);
      for (Annotation[] ofParameter : executable.getParameterAnnotations()) {
        check(executable, ofParameter, ownMapper);
      }
    }
    for (AnnotatedElement element : elements) {
      check(element, element.getDeclaredAnnotations(), ownMapper);
    }
    if (type.getSuperclass() != null) {
      refuse(type.getSuperclass(), ownMapper);
    }
    for (Class<?> implemented : type.getInterfaces()) {
      refuse(implemented, ownMapper);
    }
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
            "@"
                + kind.getName()
                + " on "
                + place
                + " would be ignored, since values are stored with Jackson 2. Put the matching"
                + " annotation from com.fasterxml.jackson beside it or in its place");
      }
    }
  }

  private static boolean hasOfJackson2(Annotation[] annotations, String ending) {
    return Arrays.stream(annotations)
        .map(annotation -> annotation.annotationType().getName())
        .anyMatch(name -> name.startsWith("com.fasterxml.jackson.") && name.endsWith(ending));
  }
}
