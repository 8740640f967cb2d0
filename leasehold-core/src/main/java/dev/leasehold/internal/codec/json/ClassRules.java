package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.ClassFiles;
import dev.leasehold.internal.codec.code.Construction;
import dev.leasehold.internal.codec.code.Flow;
import java.lang.reflect.Constructor;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the class files what is stored of each class, and refuses one whose state would
 * depend on when or where it is read. It is used by one thread at a time.
 *
 * <p>A write is checked by reading it back. That check stands for every later reading only if the
 * getters that supply stored fields, and the code that fills the other fields, take nothing from
 * outside the value. These rules demand that.
 */
final class ClassRules {
  private final Binding binding;
  private ClassFiles files = new ClassFiles();

  /** The first class that is described. Those from another jar may not be the user's to change. */
  private @Nullable Class<?> first;

  private boolean isCodecMade;

  ClassRules(Binding binding) {
    this.binding = binding;
  }

  /**
   * Frees the class files. A class that is only met later can no longer fail the codec's making.
   */
  void finish() {
    files = new ClassFiles();
    isCodecMade = true;
  }

  /** Gives a property the field that its getter returns, or else the getter itself. */
  void link(Class<?> type, Property property, Method getter) {
    Flow flow = files.flowOf(type, getter);
    List<Field> readable = Structure.of(type).declared();
    Field returned = flow.returnedField();
    if (type.isRecord() && !files.canRead(type)) {
      returned =
          readable.stream()
              .filter(f -> f.getName().equals(getter.getName()))
              .findAny()
              .orElse(null);
    }
    int index = returned == null ? -1 : readable.indexOf(returned);
    if (index >= 0 && fits(readable.get(index), getter, property)) {
      property.storeField(readable.get(index));
      property.shownBy = Collection.class.isAssignableFrom(getter.getReturnType()) ? getter : null;
    } else {
      property.getter = getter;
      property.backing =
          readable.stream()
              .filter(
                  f ->
                      files.canRead(type)
                          ? flow.fieldsRead().contains(f)
                          : ExcusedFields.isGetter(getter, f))
              .toList();
    }
  }

  boolean returns(Class<?> type, Method getter, Field field) {
    return field.equals(files.flowOf(type, getter).returnedField());
  }

  boolean fillsAField(Class<?> type, Method getter) {
    return files.canRead(type) && !files.flowOf(type, getter).assigned().isEmpty();
  }

  private static boolean fits(Field field, Method getter, Property property) {
    return ScalarShape.boxed(property.type).isAssignableFrom(ScalarShape.boxed(field.getType()))
        || field.getType() == getter.getReturnType();
  }

  /** Finds what the missing fields of a shape read as, and checks its class. */
  void apply(ObjectShape shape) {
    Class<?> type = shape.type;
    Creator creator = shape.creator;
    Construction construction = check(type, creator, List.of(shape.properties));
    boolean direct = creator.build == null && creator.code instanceof Constructor;
    Flow creating = direct ? files.flowOf(type, creator.code) : null;
    shape.onlyLooks =
        creating != null
            && shape.lazyGetters.isEmpty()
            && !shape.isReachedByItsParts
            && (creator.absent.length == 0 || creating.onlyLooks());
    List<Field> unstored = new ArrayList<>(Structure.of(type).declared());
    Stream.of(shape.properties).forEach(property -> unstored.removeAll(property.backing));
    Set<Executable> takers = takersOf(shape);
    noteFilledParts(shape, takers);
    boolean onlyAssigns =
        creating != null
            && shape.lazyGetters.isEmpty()
            && !shape.isReachedByItsParts
            && Stream.of(shape.storedFields).distinct().count() == shape.storedFields.length
            && (creator.absent.length == 0 || creating.onlyAssigns());
    for (Property property : shape.properties) {
      Method setter = property.setterMethod;
      Flow flow = setter != null && direct ? files.flowOf(type, setter) : creating;
      boolean assigned =
          flow != null && flow.assigns(property.field, Math.max(0, property.parameter));
      onlyAssigns &=
          (property.parameter < 0 && setter == null)
              ? property.field != null && property.field.equals(property.assignedField)
              : flow != null
                  && assigned
                  && (setter == null || (flow.onlyAssigns() && flow.writes().size() == 1));
      shape.onlyLooks &= setter == null || (flow != null && flow.onlyLooks());
      shape.onlyLooks &= property.getter == null || files.flowOf(type, property.getter).onlyLooks();
      Executable taker = setter != null ? setter : takerOf(creator);
      int parameter = setter != null ? 0 : property.parameter;
      for (Field field : property.backing) {
        if (unstored.stream()
            .anyMatch(other -> construction.derives(other, field, taker, parameter))) {
          shape.feedsUnstored.add(field);
        }
      }
      FieldDefault.Proof proof = proofOf(construction, creator, property);
      if (proof == FieldDefault.Proof.CONSTANT) {
        property.isAssignedAsGiven =
            assigned && property.parameter >= 0 && creator.withDefaults == null;
      }
      property.missing =
          new FieldDefault(
              shape,
              property,
              new FieldDefault.Filling(
                  proof, proof == FieldDefault.Proof.CONSTANT ? Set.of() : takers));
      property.sampled = new SampledDefault(shape, property, proof == FieldDefault.Proof.DERIVED);
      if (!isCodecMade) {
        binding.defaults.add(property.missing);
      }
    }
    shape.proveOnlyAssigns(onlyAssigns);
  }

  /** Returns the code that is given an object's stored fields. */
  private static Set<Executable> takersOf(ObjectShape shape) {
    Set<Executable> takers = new HashSet<>(settersOf(List.of(shape.properties)));
    if (shape.creator.absent.length > 0) {
      takers.add(shape.creator.code);
    }
    Stream.ofNullable(shape.creator.build).forEach(takers::add);
    return takers;
  }

  private static List<Method> settersOf(List<Property> all) {
    return all.stream().flatMap(property -> Stream.ofNullable(property.setterMethod)).toList();
  }

  /**
   * Notes the fields of other classes that a class's code may fill, in the objects that it holds.
   */
  private void noteFilledParts(ObjectShape shape, Set<Executable> takers) {
    for (Executable code : takers) {
      boolean outside = files.reachesOutside(code);
      for (Field field : files.touchedBy(code, outside)) {
        if (!field.getDeclaringClass().isAssignableFrom(shape.type)) {
          binding.filledByHolders.merge(
              field,
              new FieldDefault.Filling(
                  outside ? FieldDefault.Proof.UNSTEADY : FieldDefault.Proof.DERIVED, Set.of(code)),
              FieldDefault.Filling::and);
        }
      }
    }
  }

  /** Checks a class that Jackson reads, so that what its setters change cannot be put back. */
  void applyToConverted(Class<?> type, Creator creator, List<Property> all) {
    Construction construction = check(type, creator, all);
    for (Property property : all) {
      String outside =
          property.field == null ? null : construction.outsideInSetters(property.field);
      if (outside != null && !binding.bound(type).excuses(property.name)) {
        binding.unwritable.putIfAbsent(type, stamped(property, outside));
      }
    }
  }

  /** Checks a class that converts itself, of which nothing tells which fields are stored. */
  void applyToOpaque(Class<?> type) {
    for (Field field : files.canRead(type) ? binding.bound(type).kept : new Field[0]) {
      String outside = Construction.outsideInAllConstructors(files, type, field);
      if (outside != null) {
        binding.doubtful.add(field, unstored(field, outside));
      }
    }
  }

  private static Executable takerOf(Creator creator) {
    return creator.withDefaults != null ? creator.withDefaults : creator.code;
  }

  static FieldDefault.Proof proofOf(Construction construction, Creator creator, Property property) {
    Method setter = property.setterMethod;
    Executable taker = setter != null ? setter : takerOf(creator);
    int parameter = setter != null ? 0 : property.parameter;
    if (property.backing.stream().anyMatch(field -> construction.outside(field) != null)) {
      return FieldDefault.Proof.UNSTEADY;
    }
    return !property.isDeclaredConversion
            && property.backing.stream()
                .allMatch(field -> construction.isConstantWithout(field, taker, parameter))
        ? FieldDefault.Proof.CONSTANT
        : FieldDefault.Proof.DERIVED;
  }

  static Construction constructionOf(
      ClassFiles files, Class<?> type, Creator creator, List<Property> all) {
    Construction construction = new Construction(files, type);
    if (creator.build != null) {
      List<Executable> code = new ArrayList<>(List.of(creator.code));
      code.addAll(settersOf(all));
      code.add(creator.build);
      construction.addIndirect(code);
    } else {
      if (creator.code instanceof Constructor) {
        construction.add(takerOf(creator), creator.absent.length);
      } else {
        construction.addIndirect(List.of(creator.code));
      }
      settersOf(all).forEach(setter -> construction.add(setter, setter.getParameterCount()));
    }
    return construction;
  }

  private Construction check(Class<?> type, Creator creator, List<Property> all) {
    Construction construction = constructionOf(files, type, creator, all);
    boolean direct = creator.build == null && creator.code instanceof Constructor;
    Set<Field> stored = new HashSet<>();
    for (Property property : all) {
      for (Field field : property.backing) {
        boolean taken =
            !direct || isGiven(field, property, property.setterMethod, creator, construction);
        if (taken || property.field != null || !files.canRead(type)) {
          stored.add(field);
        }
        String outside = construction.outside(field);
        if (!taken
            && outside != null
            && type.isRecord()
            && !property.retired
            && files.canRead(type)) {
          refuse(type, field, stamped(property, outside));
        }
      }
    }
    for (Property property : all) {
      if (property.getter != null && !property.isDeclaredConversion) {
        checkGetter(
            type,
            property.getter,
            field -> stored.contains(field) ? null : construction.outside(field));
      }
      // A getter may also read a cache or a helper, which is no stored state.
      property.backing = property.backing.stream().filter(stored::contains).toList();
    }
    for (Field field : binding.bound(type).kept) {
      String outside = stored.contains(field) ? null : construction.outside(field);
      if (outside != null) {
        refuse(type, field, unstored(field, outside));
      }
    }
    return construction;
  }

  /** Whether what is stored for a property reaches one of the fields that its getter reads. */
  private static boolean isGiven(
      Field field,
      Property property,
      @Nullable Method setter,
      Creator creator,
      Construction construction) {
    if (setter != null) {
      return construction.takes(field, setter, 0);
    }
    if (property.parameter >= 0) {
      return construction.takes(field, takerOf(creator), property.parameter);
    }
    // Otherwise Jackson assigns a field, or fills a collection.
    return property.assignedField != null
        ? field.equals(property.assignedField)
        : Structure.of(field.getType()).kind != Structure.Kind.SCALAR;
  }

  /** Refuses a stored getter that takes something from outside, itself or through a field. */
  void checkGetter(Class<?> type, Method getter, Function<Field, @Nullable String> outsideOf) {
    Flow flow = files.flowOf(type, getter);
    String outside = flow.outside();
    for (Field field : flow.fieldsRead()) {
      outside = outside != null ? outside : outsideOf.apply(field);
    }
    if (outside != null) {
      refuse(
          type,
          getter,
          ("%s.%s() uses %s, so what is stored would depend on when and where it runs. Put"
                  + " @Stored(FIELD) on the field to store the field itself, or @Stored(GETTER) if"
                  + " the setter turns the result back, as a cipher's does")
              .formatted(getter.getDeclaringClass().getName(), getter.getName(), outside));
    }
  }

  private static String unstored(Field field, String outside) {
    String mend =
        field.getName().endsWith("$delegate")
            ? "Make it a plain property to store it, or mark it @delegate:Transient if it is a cache"
            : field.isSynthetic()
                ? "Make the delegate a property of the constructor"
                : "Put @JsonProperty on it to store it, or make it transient if it is no state";
    return "%s.%s is not stored, and each read would fill it anew from %s. %s"
        .formatted(field.getDeclaringClass().getName(), field.getName(), outside, mend);
  }

  private static String stamped(Property property, String outside) {
    return ("decoding would replace the stored %s, using %s. Do that in your command instead, or"
            + " %s")
        .formatted(property.place, outside, ListedFields.TO_REINTERPRET);
  }

  /** What one line can mend fails at once. Anything else stays readable. */
  private void refuse(Class<?> type, Member cause, String reason) {
    if (isCodecMade
        || cause.isSynthetic()
        || (first != null && !jarOf(first).equals(jarOf(cause.getDeclaringClass())))) {
      binding.unwritable.putIfAbsent(type, reason);
    } else {
      throw new IllegalArgumentException(type.getName() + " cannot be stored: " + reason);
    }
  }

  /** Notes a class that is about to be described. */
  void meet(Class<?> type) {
    first = first == null ? type : first;
  }

  private static String jarOf(Class<?> type) {
    return String.valueOf(type.getProtectionDomain().getCodeSource());
  }
}
