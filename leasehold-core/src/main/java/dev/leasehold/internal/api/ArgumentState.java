package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.AdjustedFields;
import dev.leasehold.internal.codec.json.JsonArgumentForms;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.ArgumentFields;
import dev.leasehold.internal.value.Value;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects that a call's arguments decode to. They outlast a cipher and a hashed order. */
final class ArgumentState {
  /** Stands for the digest of arguments with a part that cannot be read, or that need none. */
  static final long UNKNOWN = 0;

  /** How far {@link #digestOfAllFields} goes, for any arguments and for each of their bytes. */
  private static final long FREE_STEPS = 100_000;

  private static final long STEPS_PER_BYTE = 16;

  private static final PerClass<Long> SHAPES = new PerClass<>(ArgumentState::shapeOf);
  private static final PerClass<List<Field>> DECLARED =
      new PerClass<>(type -> Structure.of(type).declared());

  private final Codec<?> codec;
  private final List<@Nullable Object> objects = new ArrayList<>(1);
  private final Function<Class<?>, Field[]> stored;
  private long mostSteps = FREE_STEPS;

  // What one walk over the objects has found.
  private final List<Class<?>> types = new ArrayList<>(4);
  private boolean hidesField;
  private boolean isAdjusted;

  private ArgumentState(Codec<?> codec) {
    this.codec = codec;
    stored = codec instanceof JsonCodec<?> json ? json::storedFields : Comparison.ALL_FIELDS;
  }

  static ArgumentState of(Arguments arguments, ArgumentForm form) {
    ArgumentState state = new ArgumentState(arguments.codec());
    if (!form.equals(ArgumentForm.FIXED)) {
      try {
        for (Value each : arguments.values()) {
          state.objects.add(each.decodeUnused(state.codec));
          state.mostSteps += STEPS_PER_BYTE * each.size();
        }
      } catch (CodecException unreadable) {
        // Whoever needs the argument reports that.
        state.objects.clear();
      }
      Contents.find(state.objects, state.stored, state::meet);
    }
    return state;
  }

  private boolean meet(Object part) {
    if (!types.contains(part.getClass())) {
      types.add(part.getClass());
      isAdjusted |= hasAdjustedField(part.getClass());
    }
    hidesField = hidesField || hidesField(part);
    return false;
  }

  long digest() {
    if (objects.isEmpty()) {
      return UNKNOWN;
    }
    Predicate<Field> hasDefault =
        codec instanceof JsonCodec<?> json ? ArgumentFields.of(json)::hasDefault : field -> false;
    return Digest.ofState(objects, stored, codec instanceof JsonCodec, hasDefault).orElse(UNKNOWN);
  }

  /** Returns a digest that covers {@code transient} fields too, or {@link #UNKNOWN}. */
  long digestOfAllFields() {
    try {
      return Digest.ofAllFields(objects, mostSteps).orElse(UNKNOWN);
    } catch (RuntimeException changedOrNotListable) {
      return UNKNOWN;
    }
  }

  /** Returns {@link #shapeOf} for an application's codec, which stores all fields. */
  int shape() {
    return shapeOfTypes(types);
  }

  /**
   * Returns a digest of the fields and constants that some objects' classes declare. A codec that
   * takes any class does not change when those do.
   */
  static int shapeOf(List<@Nullable Object> objects) {
    Set<Class<?>> types = new HashSet<>();
    Contents.find(
        objects,
        Comparison.ALL_FIELDS,
        part -> {
          types.add(part.getClass());
          return false;
        });
    return shapeOfTypes(types);
  }

  private static int shapeOfTypes(Collection<Class<?>> types) {
    long shape = 0;
    for (Class<?> type : types) {
      shape += SHAPES.get(type);
    }
    return (int) shape;
  }

  private static long shapeOf(Class<?> type) {
    long shape = 0;
    if (!Structure.isOfJdk(type) && !type.isArray()) {
      for (Field field : Structure.of(type).declared()) {
        Object[] constants = field.getType().getEnumConstants();
        List<String> names =
            constants == null
                ? List.of()
                : Stream.of(constants).map(each -> ((Enum<?>) each).name()).toList();
        shape += Digest.ofText(field.getName() + names);
      }
    }
    return shape;
  }

  boolean isKnown() {
    return digest() != UNKNOWN;
  }

  /** False if the application's code may have stored a field that the digest leaves out. */
  boolean isWhole() {
    return !hidesField;
  }

  /** Whether the same call could have filled some field otherwise, by a setting or the clock. */
  boolean isAdjusted() {
    return isAdjusted;
  }

  private boolean hasAdjustedField(Class<?> type) {
    Set<Field> adjusted = AdjustedFields.of(type);
    return !adjusted.isEmpty() && Stream.of(stored.apply(type)).anyMatch(adjusted::contains);
  }

  private boolean hidesField(Object part) {
    Structure structure = Structure.of(part.getClass());
    if (structure.addsFieldsToCollection) {
      return true; // Its digest has only its elements.
    } else if (structure.kind != Structure.Kind.OBJECT
        || (codec instanceof JsonCodec<?> json
            && JsonArgumentForms.isWrittenByFields(json, part.getClass()))) {
      return false;
    }
    List<Field> digested = Arrays.asList(stored.apply(part.getClass()));
    for (Field field : DECLARED.get(part.getClass())) {
      if (!digested.contains(field) && !Digest.isUnset(field, Structure.read(field, part))) {
        return true;
      }
    }
    return false;
  }
}
