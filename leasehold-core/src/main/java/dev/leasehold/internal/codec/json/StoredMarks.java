package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import dev.leasehold.Stored;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds what a {@link Stored} annotation says of one getter. */
final class StoredMarks {
  private StoredMarks() {}

  /** Returns a writer that reads the field, if that is what is to be stored. */
  static BeanPropertyWriter applyTo(BeanPropertyWriter writer, BeanDescription bean) {
    Field field = fieldOf(writer, bean);
    return field != null
            && writer.getClass() == BeanPropertyWriter.class
            && on(writer, bean) == Stored.As.FIELD
        ? OpenedWriter.reading(field, writer)
        : writer;
  }

  static Stored.@Nullable As on(BeanPropertyWriter writer, BeanDescription bean) {
    Field field = fieldOf(writer, bean);
    return Stream.of(
            writer.getAnnotation(Stored.class),
            field == null ? null : field.getAnnotation(Stored.class),
            bean.getClassAnnotations().get(Stored.class))
        .filter(Objects::nonNull)
        .findFirst()
        .map(Stored::value)
        .orElse(null);
  }

  private static @Nullable Field fieldOf(BeanPropertyWriter writer, BeanDescription bean) {
    if (writer.getMember() == null || !(writer.getMember().getMember() instanceof Method getter)) {
      return null;
    }
    String stem = getter.getName().replaceFirst("^(get|is)", "");
    return Structure.of(bean.getBeanClass()).declared().stream()
        .filter(f -> f.getName().equalsIgnoreCase(stem) || f.getName().equals(getter.getName()))
        .findFirst()
        .orElse(null);
  }
}
