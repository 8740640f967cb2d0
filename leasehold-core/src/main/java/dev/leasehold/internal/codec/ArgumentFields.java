package dev.leasehold.internal.codec;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.code.AdjustedFields;
import dev.leasehold.internal.codec.json.HandedClasses;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.lang.reflect.Field;
import java.util.Set;
import java.util.stream.Stream;

/** Sorts the fields of an argument's classes by what they can prove about two requests. */
public record ArgumentFields(Codec<?> codec) {
  private static final WeakIdentityMap<HandedClasses> HANDED = new WeakIdentityMap<>();

  /** Returns those that a fingerprint sums, if it cannot go by the bytes. */
  public Field[] summed(Class<?> type) {
    return codec instanceof JsonCodec<?> json
        ? json.keptFields.apply(type)
        : Comparison.ALL_FIELDS.apply(type);
  }

  /** Returns those that are certainly stored. */
  public Field[] stored(Class<?> type) {
    return codec instanceof JsonCodec<?> json ? json.storedFields(type) : summed(type);
  }

  /** Returns those that may be stored. If all of them are equal, the arguments are. */
  public Field[] possiblyStored(Class<?> type) {
    Field[] stored = stored(type);
    Structure structure = Structure.of(type);
    if (stored.length == structure.fields.length
        || structure.equalsIsComplete
        || !ArgumentForm.of(codec).runsCode()
        || (codec instanceof JsonCodec<?> json && !handedBy(json).include(type))) {
      return stored;
    }
    return Stream.concat(Stream.of(stored), structure.declared().stream())
        .distinct()
        .toArray(Field[]::new);
  }

  private static HandedClasses handedBy(JsonCodec<?> json) {
    HandedClasses handed = HANDED.get(json);
    if (handed == null) {
      handed = new HandedClasses(json);
      HANDED.put(json, handed);
    }
    return handed;
  }

  /** Returns those that only the caller decides. If one differs in one form, the requests do. */
  public Field[] given(Class<?> type) {
    Set<Field> adjusted = Structure.of(type).equalsIsComplete ? Set.of() : AdjustedFields.of(type);
    return adjusted.isEmpty()
        ? stored(type)
        : Stream.of(stored(type)).filter(field -> !adjusted.contains(field)).toArray(Field[]::new);
  }
}
