package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps Jackson from filling the collection that a computed getter returns. It does that for a
 * getter with no setter, which is right only if the class has a field that nothing else fills.
 */
final class DerivedGetters extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  /**
   * Whether decoding can set a property. Jackson's {@code couldDeserialize()} says no to a private
   * field with only a getter, although Jackson does set that field.
   */
  static boolean isFilled(BeanPropertyDefinition property) {
    return property.hasConstructorParameter() || property.hasField() || property.hasSetter();
  }

  @Override
  public List<BeanPropertyDefinition> updateProperties(
      DeserializationConfig config, BeanDescription bean, List<BeanPropertyDefinition> properties) {
    Set<String> filled = new HashSet<>();
    for (BeanPropertyDefinition property : properties) {
      if (isFilled(property)) {
        filled.add(property.getInternalName());
      }
    }
    for (Field field : Structure.of(bean.getBeanClass()).state()) {
      Structure.Kind kind = Structure.of(field.getType()).kind;
      if (kind != Structure.Kind.SCALAR && !filled.contains(ModelIntrospector.beanName(field))) {
        return properties;
      }
    }
    return new ArrayList<>(properties.stream().filter(DerivedGetters::isFilled).toList());
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition property : bean.findProperties()) {
      if (!isFilled(property) && !builder.hasProperty(property.getFullName())) {
        builder.addIgnorable(property.getName());
      }
    }
    return builder;
  }
}
