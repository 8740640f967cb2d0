package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.type.TypeFactory;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ConversionCode;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * The facts of a {@link Form} about enums behind an application's code. Each constant has its own,
 * so that one can be added.
 */
final class EnumFacts {
  private final TypeFactory types;
  private final Set<Class<?>> met = new HashSet<>();

  /** Each with the first way that leads to it. */
  private final Map<Class<?>, String> enums = new LinkedHashMap<>();

  private EnumFacts(TypeFactory types) {
    this.types = types;
  }

  /** Returns what some code may store in the place of the constants that it is given or names. */
  static Map<String, String> behind(ConversionCode code, List<JavaType> given, TypeFactory types) {
    Map<String, String> facts = new TreeMap<>();
    enumsBehind(code, given, types).forEach((type, part) -> describe(code, type, part, facts));
    return facts;
  }

  /** Returns the constant that a creator may take each number for. It initialises no enum. */
  static Map<String, String> ordinalsBehind(ConversionCode code, JavaType made, TypeFactory types) {
    Map<String, String> facts = new TreeMap<>();
    if (code.usesPositions()) {
      for (Map.Entry<Class<?>, String> each : enumsBehind(code, List.of(made), types).entrySet()) {
        int ordinal = 0;
        for (Field field : each.getKey().getDeclaredFields()) {
          if (field.isEnumConstant()) {
            facts.put(each.getValue() + " ordinal " + ordinal++, field.getName());
          }
        }
      }
    }
    return facts;
  }

  private static Map<Class<?>, String> enumsBehind(
      ConversionCode code, List<JavaType> given, TypeFactory types) {
    EnumFacts found = new EnumFacts(types);
    given.forEach(type -> found.search(type, ""));
    code.classes().stream()
        .filter(type -> type.isEnum() && !ConversionCode.isLibrary(type))
        .forEach(type -> found.enums.putIfAbsent(type, " (enum " + (found.enums.size() + 1) + ")"));
    return found.enums;
  }

  private static void describe(
      ConversionCode code, Class<?> type, String part, Map<String, String> facts) {
    Object[] constants = type.getEnumConstants();
    for (int i = 0; i < constants.length; i++) {
      String name = ((Enum<?>) constants[i]).name();
      if (code.usesPositions()) {
        facts.merge(part + " (ordinal " + i + ")", name, (one, other) -> one + " and " + other);
      }
      for (Field field : code.fields()) {
        Object held =
            field.getDeclaringClass() == type
                    && (field.getModifiers() & (Modifier.STATIC | Modifier.FINAL)) == Modifier.FINAL
                    && field.trySetAccessible()
                ? Structure.read(field, constants[i])
                : null;
        if (held != null
            && (Structure.of(held.getClass()).kind == Structure.Kind.SCALAR
                || !code.fills(field))) {
          facts.put(part + " (" + field.getName() + " of " + name + ")", code.describe(held));
        }
      }
    }
  }

  private void search(JavaType type, String part) {
    Class<?> raw = type.getRawClass();
    if (type.isArrayType()) {
      search(type.getContentType(), part);
    }
    for (int i = 0; i < type.containedTypeCount(); i++) {
      search(type.containedType(i), i == 0 ? part : part + "<" + (i + 1) + ">");
    }
    if (ConversionCode.isLibrary(raw) || !met.add(raw)) {
      return;
    } else if (raw.isEnum()) {
      enums.put(raw, part);
      return;
    }
    for (Field field : Structure.of(raw).state()) {
      search(types.constructType(field.getGenericType()), part + "." + field.getName());
    }
    for (Class<?> subtype : raw.isSealed() ? raw.getPermittedSubclasses() : new Class<?>[0]) {
      search(types.constructType(subtype), part + "<" + subtype.getSimpleName() + ">");
    }
  }

  /** Returns which constant Jackson takes each text for. */
  static Map<String, String> ofTexts(MapperBinding binding, JavaType type, MapperShapes.Site site) {
    return coded(
        "stored", binding.shapes.leaves.constants(Conversions.of(binding, type, site)).constants());
  }

  static Map<String, String> ofKeys(MapperShapes shapes, JavaType type) {
    return coded("key", shapes.leaves.keys(type.getRawClass()));
  }

  private static Map<String, String> coded(String role, List<EnumConstant> constants) {
    Map<String, String> facts = new TreeMap<>();
    for (EnumConstant each : constants) {
      each.aliases().forEach(alias -> facts.put(" (" + role + " " + alias + ")", each.name()));
    }
    constants.forEach(each -> facts.put(" (" + role + " " + each.text() + ")", each.name()));
    return facts;
  }
}
