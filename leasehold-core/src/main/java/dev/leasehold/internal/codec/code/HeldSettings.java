package dev.leasehold.internal.codec.code;

import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.text.Format;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What a serializer holds at any depth, in the fields that its code reads and never changes. */
final class HeldSettings {
  /**
   * The settings behind one object.
   *
   * @param objects those that have code or whose state cannot be read, and the classes of enums, in
   *     a steady order
   */
  record Found(long digest, List<Object> objects) {}

  /** These exist to be changed while a program runs. */
  private static final Pattern SHARED_STATE =
      Pattern.compile("java\\.util\\.(concurrent\\.|WeakHashMap|Collections\\$Synchronized)");

  private static final Found NOTHING = new Found(0, List.of());

  private final Set<Field> read;
  private final WorkingFields working;

  /** Whether the code goes through any set or map. Otherwise it only looks things up. */
  private final boolean seesOrder;

  private final Set<Object> above = Collections.newSetFromMap(new IdentityHashMap<>());

  HeldSettings(Set<Field> read, WorkingFields working, boolean seesOrder) {
    this.seesOrder = seesOrder;
    this.read = read;
    this.working = working;
  }

  Found in(@Nullable Object value) {
    if (value == null || !above.add(value)) {
      return NOTHING;
    }
    Found found = describe(value);
    above.remove(value);
    return found;
  }

  private Found describe(Object value) {
    Class<?> type = value.getClass();
    String text = SettingTexts.of(value);
    List<Found> parts = new ArrayList<>();
    if (text != null) {
      boolean namesEnum = value instanceof Class<?> named && named.isEnum();
      parts.add(new Found(Digest.ofText(text), namesEnum ? List.of(value) : List.of()));
    } else if (value instanceof ThreadLocal<?> local && local.get() instanceof Format format) {
      return in(format);
    } else if (!SHARED_STATE.matcher(type.getName()).lookingAt()) {
      Collection<?> elements = elementsOf(value);
      if (elements != null) {
        elements.forEach(each -> parts.add(in(each)));
        if (!countsInOrder(value)) {
          parts.sort(
              Comparator.comparingLong(Found::digest).thenComparing(HeldSettings::classesOf));
        }
        parts.add(new Found(Digest.ofText("elements"), List.of()));
      }
    }
    if (!ConversionCode.isLibrary(type)) {
      parts.add(fieldsOf(value));
    }
    return parts.isEmpty() ? new Found(0, List.of(value)) : joined(parts);
  }

  /** A linked copy of {@code Map.of} has an order, but another in each JVM. */
  private boolean countsInOrder(Object value) {
    Object keys = value instanceof Map<?, ?> map ? map.keySet() : value;
    return !(keys instanceof Set<?> set)
        || (seesOrder && set.spliterator().hasCharacteristics(Spliterator.ORDERED));
  }

  private static String classesOf(Found found) {
    return found.objects.stream()
        .map(each -> each.getClass().getName().replaceAll("\\$\\$Lambda.*", ""))
        .toList()
        .toString();
  }

  private static @Nullable Collection<?> elementsOf(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map.entrySet().stream().map(HeldSettings::elementsOf).toList();
    } else if (value instanceof Map.Entry<?, ?> entry) {
      return Arrays.asList(entry.getKey(), entry.getValue());
    } else if (value instanceof Optional<?> optional) {
      return optional.stream().toList();
    } else if (value.getClass().isArray()) {
      return IntStream.range(0, Array.getLength(value)).mapToObj(i -> Array.get(value, i)).toList();
    }
    return value instanceof Collection<?> elements ? elements : null;
  }

  private Found fieldsOf(Object holder) {
    List<Found> parts = new ArrayList<>(List.of(new Found(0, List.of(holder))));
    List<Field> fields = new ArrayList<>(Structure.of(holder.getClass()).readable());
    Lambdas origin = Lambdas.around(holder);
    if (origin != null) {
      parts.add(new Found(Digest.ofText(origin.constants().toString()), List.of()));
    }
    fields.sort(Comparator.comparing(Field::getName));
    for (Field field : fields) {
      Object held = Structure.read(field, holder);
      if (held != null && isSetting(field, held)) {
        parts.add(new Found(Digest.ofText(field.getName()), List.of()));
        parts.add(in(held));
      } else if (held instanceof SimpleDateFormat format
          && isReadAndKept(field)
          && !working.appliesPatterns()) {
        parts.add(in(format.toPattern()));
      }
    }
    return joined(parts);
  }

  private boolean isSetting(Field field, Object held) {
    if (ConversionCode.isLibrary(field.getDeclaringClass())) {
      // The code of Jackson's parent classes is not read, and their other fields are caches.
      return !(held instanceof Class) && SettingTexts.of(held) != null;
    }
    boolean canBeFilled =
        held instanceof Collection
            || held instanceof Map
            || held instanceof Date
            || held instanceof Format
            || held instanceof ThreadLocal
            || held instanceof BitSet
            || held.getClass().isArray();
    return isReadAndKept(field) && !(canBeFilled && working.isFilled(field));
  }

  private boolean isReadAndKept(Field field) {
    return (read.contains(field) || field.getDeclaringClass().isHidden())
        && !working.isAssigned(field);
  }

  private static Found joined(List<Found> parts) {
    long digest = 0;
    List<Object> objects = new ArrayList<>();
    for (Found part : parts) {
      digest = Digest.mix(digest + 1, part.digest);
      objects.addAll(part.objects);
    }
    return new Found(parts.stream().allMatch(part -> part.digest == 0) ? 0 : digest, objects);
  }
}
