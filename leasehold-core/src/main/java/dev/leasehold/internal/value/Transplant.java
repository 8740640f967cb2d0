package dev.leasehold.internal.value;

import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives the objects of one decoding the excused fields of their counterparts in another. */
final class Transplant {
  private final Function<Class<?>, Field[]> kept;
  private final Set<Object> met = Collections.newSetFromMap(new IdentityHashMap<>());

  Transplant(Function<Class<?>, Field[]> kept) {
    this.kept = kept;
  }

  /**
   * Follows fields, lists and maps. Returns false if a field cannot be set.
   *
   * @param twin a second decoding of the target's bytes. What it shares with that is left alone
   */
  @SuppressWarnings("ReferenceEquality")
  boolean giveExcused(@Nullable Object target, @Nullable Object twin, @Nullable Object donor) {
    if (target == null || twin == null || donor == null || target == twin || !met.add(target)) {
      return true;
    }
    Class<?> type = target.getClass();
    boolean given = type == twin.getClass() && type == donor.getClass();
    if (target instanceof List<?> own
        && twin instanceof List<?> twins
        && donor instanceof List<?> donors) {
      for (int i = 0; i < Math.min(own.size(), Math.min(twins.size(), donors.size())); i++) {
        given = given && giveExcused(own.get(i), twins.get(i), donors.get(i));
      }
    } else if (target instanceof Map<?, ?> own
        && twin instanceof Map<?, ?> twins
        && donor instanceof Map<?, ?> donors) {
      for (Map.Entry<?, ?> each : own.entrySet()) {
        given =
            given
                && giveExcused(
                    each.getValue(), twins.get(each.getKey()), donors.get(each.getKey()));
      }
    }
    for (Field field : Structure.of(type).declared()) {
      given = given && giveField(field, target, twin, donor);
    }
    return given;
  }

  private boolean giveField(Field field, Object target, Object twin, Object donor) {
    try {
      if (List.of(kept.apply(target.getClass())).contains(field)) {
        return giveExcused(field.get(target), field.get(twin), field.get(donor));
      }
      field.set(target, field.get(donor));
      return true;
    } catch (IllegalAccessException ofARecord) {
      return false;
    }
  }
}
