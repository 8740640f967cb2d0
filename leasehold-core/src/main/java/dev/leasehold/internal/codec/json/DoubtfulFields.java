package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The fields that every constructor fills from outside, in classes that a serializer converts.
 * Nothing declares whether it stores them. So each is emptied once in a copy, to see whether its
 * JSON changes.
 */
final class DoubtfulFields {
  /** Each with the reason for refusing its class if it is not stored. */
  private final Map<Field, String> untried = new ConcurrentHashMap<>();

  void add(Field field, String refusal) {
    untried.put(field, refusal);
  }

  /** Tries those that a value has, and notes the classes that cannot be written. */
  void tryIn(JsonCodec<?> codec, byte[] bytes, Object value) {
    for (Iterator<Map.Entry<Field, String>> all = untried.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<Field, String> each = all.next();
      Field field = each.getKey();
      Predicate<Object> holds = field.getDeclaringClass()::isInstance;
      Object holder = Contents.find(value, codec.keptFields, holds);
      if (holder != null) {
        if (isFilledAnew(codec, bytes, field, holds)) {
          codec.binding.unwritable.put(holder.getClass(), each.getValue());
        } else {
          all.remove();
        }
      }
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isFilledAnew(
      JsonCodec<?> codec, byte[] bytes, Field field, Predicate<Object> holds) {
    Object zero = Creator.zeroOf(field.getType());
    Predicate<Object> filled =
        holds.and(part -> !Objects.equals(zero, Structure.read(field, part)));
    try {
      Object copy = codec.read(bytes, true).value();
      Object holder = Contents.find(copy, codec.keptFields, filled);
      Object other = codec.read(bytes, true).value();
      // An object that two readings share is the application's, and neither has filled it.
      if (holder == null
          || Contents.find(other, codec.keptFields, part -> part == holder) != null) {
        return false;
      }
      field.set(holder, zero);
      byte[] emptied = codec.binding.write(codec.binding.root(), copy, null, Map.of());
      return Arrays.equals(
          emptied, codec.binding.write(codec.binding.root(), other, null, Map.of()));
    } catch (IllegalAccessException | IOException | RuntimeException usesTheField) {
      return false;
    }
  }
}
