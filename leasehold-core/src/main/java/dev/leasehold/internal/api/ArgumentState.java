package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.AdjustedFields;
import dev.leasehold.internal.codec.json.JsonArgumentForms;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.ArgumentFields;
import dev.leasehold.internal.value.Value;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The objects that a call's arguments decode to. They outlast a cipher and a hashed order. */
final class ArgumentState {
  /** Stands for the digest of arguments with a part that cannot be read, or that need none. */
  static final long UNKNOWN = 0;

  private final Codec<?> codec;
  private final List<@Nullable Object> objects = new ArrayList<>();
  private final Function<Class<?>, Field[]> stored;

  private ArgumentState(Codec<?> codec) {
    this.codec = codec;
    stored = codec instanceof JsonCodec<?> json ? json::storedFields : Comparison.ALL_FIELDS;
  }

  static ArgumentState of(Arguments arguments) {
    ArgumentState state = new ArgumentState(arguments.codec());
    if (!arguments.form().equals(ArgumentForm.FIXED)) {
      try {
        // A shared decoding may have filled caches since.
        arguments
            .values()
            .forEach(each -> state.objects.add(Value.of(each.bytes()).decode(state.codec)));
      } catch (CodecException unreadable) {
        // Whoever needs the argument reports that.
        state.objects.clear();
      }
    }
    return state;
  }

  long digest() {
    if (objects.isEmpty()) {
      return UNKNOWN;
    }
    Predicate<Field> hasDefault =
        codec instanceof JsonCodec<?> json ? ArgumentFields.of(json)::hasDefault : field -> false;
    return Digest.ofState(objects, stored, codec instanceof JsonCodec, hasDefault).orElse(UNKNOWN);
  }

  boolean isKnown() {
    return digest() != UNKNOWN;
  }

  /** False if the application's code may have stored a field that the digest leaves out. */
  boolean isWhole() {
    return Contents.find(objects, stored, this::hidesField) == null;
  }

  /** Whether the same call could have filled some field otherwise, by a setting or the clock. */
  boolean isAdjusted() {
    return Contents.find(objects, stored, this::hasAdjustedField) != null;
  }

  private boolean hasAdjustedField(Object part) {
    Class<?> type = part.getClass();
    return AdjustedFields.of(type).stream()
        .anyMatch(field -> List.of(stored.apply(type)).contains(field));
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
    List<Field> digested = List.of(stored.apply(part.getClass()));
    return structure.declared().stream()
        .anyMatch(
            field ->
                !digested.contains(field) && !Digest.isUnset(field, Structure.read(field, part)));
  }
}
