package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The classes whose objects a codec hands to the application's code to write. That code may store
 * any of their fields, however it is marked.
 */
public final class HandedClasses {
  private final Set<Class<?>> handed;

  /** Those that the library writes. It learns of some subtypes only as it meets them. */
  private final Set<Class<?>> shaped;

  public HandedClasses(JsonCodec<?> codec) {
    handed = find(codec.binding);
    shaped = codec.binding.objects.keySet();
  }

  public boolean include(Class<?> type) {
    return handed.contains(type) || !shaped.contains(type);
  }

  private static Set<Class<?>> find(Binding binding) {
    List<Type> handed = new ArrayList<>();
    for (Class<?> type : ArgumentForm.classesIn(binding.types())) {
      ObjectShape shape = binding.objects.get(type);
      if (shape != null) {
        for (Property property : shape.properties) {
          if (property.isDeclaredConversion) {
            handed.add(type);
          } else if (property.isConverted || property.field == null) {
            property.backing.forEach(field -> handed.add(field.getGenericType()));
          }
        }
      } else if (!Structure.isOfJdk(type) && !Modifier.isAbstract(type.getModifiers())) {
        handed.add(type);
      }
    }
    return ArgumentForm.classesIn(handed);
  }
}
