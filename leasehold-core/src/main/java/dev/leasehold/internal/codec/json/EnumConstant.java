package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonAlias;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One constant of an enum.
 *
 * @param text what is stored for it, which may be a number
 * @param name its name in the code
 * @param aliases the other texts that read as it
 */
public record EnumConstant(String text, String name, Set<String> aliases) {
  interface Printer {
    @Nullable String textOf(Object constant) throws IOException;
  }

  /**
   * Returns those that are always written alike, as a cipher's are not. Any other class has none.
   */
  static List<EnumConstant> allOf(Class<?> type, Printer printer) {
    List<EnumConstant> all = new ArrayList<>();
    for (Object constant : type.isEnum() ? type.getEnumConstants() : new Object[0]) {
      try {
        String name = ((Enum<?>) constant).name();
        String text = printer.textOf(constant);
        JsonAlias aliases = type.getField(name).getAnnotation(JsonAlias.class);
        if (text != null && text.equals(printer.textOf(constant))) {
          all.add(
              new EnumConstant(
                  text, name, aliases == null ? Set.of() : Set.copyOf(List.of(aliases.value()))));
        }
      } catch (IOException | NoSuchFieldException | RuntimeException neverStored) {
        // A write of this constant reports why.
      }
    }
    return all;
  }
}
