package dev.leasehold.internal.codec.code;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.PerClass;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.code.SettingGraph.Node;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.text.Format;
import java.text.SimpleDateFormat;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.Date;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.Spliterator;
import java.util.function.LongSupplier;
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
  record Found(LongSupplier digest, List<Object> objects) {}

  /** These exist to be changed while a program runs. */
  private static final Pattern SHARED_STATE =
      Pattern.compile("java\\.util\\.(concurrent\\.|WeakHashMap|Collections\\$Synchronized)");

  private static final PerClass<Boolean> IS_SHARED =
      new PerClass<>(type -> SHARED_STATE.matcher(type.getName()).lookingAt());

  private final Set<Field> read;
  private final WorkingFields working;

  /** Whether the code goes through any set or map. Otherwise it only looks things up. */
  private final boolean seesOrder;

  private final HeldDetails details;
  private final SettingGraph graph = new SettingGraph();
  private final IdentityHashMap<Object, Node> nodes = new IdentityHashMap<>();
  private final Deque<Runnable> undescribed = new ArrayDeque<>();

  private HeldSettings(
      Set<Field> read, WorkingFields working, boolean seesOrder, HeldDetails details) {
    this.seesOrder = seesOrder;
    this.details = details;
    this.read = read;
    this.working = working;
  }

  static Found in(
      @Nullable Object value,
      Set<Field> read,
      WorkingFields working,
      boolean seesOrder,
      HeldDetails details) {
    return new HeldSettings(read, working, seesOrder, details).survey(value);
  }

  private Found survey(@Nullable Object root) {
    nodeOf(root);
    while (!undescribed.isEmpty()) {
      undescribed.remove().run();
    }
    return graph.sum();
  }

  private Node nodeOf(@Nullable Object value) {
    if (value == null) {
      return graph.add();
    }
    return nodes.computeIfAbsent(
        value,
        first -> {
          Node node = graph.add();
          undescribed.add(() -> describe(first, node));
          return node;
        });
  }

  private void describe(Object value, Node node) {
    Class<?> type = value.getClass();
    String text = SettingTexts.of(value);
    if (text != null) {
      node.label = Digest.ofText(text);
      details.addWeeksOf(value);
      details.addCalendarOf(value);
      node.object = value instanceof Class<?> named && named.isEnum() ? value : null;
    } else if (value instanceof ThreadLocal<?> local && local.get() instanceof Format format) {
      describe(format, node);
      return;
    } else if (!IS_SHARED.get(type)) {
      Collection<?> elements = elementsOf(value);
      if (elements != null) {
        Node content = graph.add();
        content.label = Digest.ofText("elements");
        content.isOrdered = countsInOrder(value);
        elements.forEach(each -> content.parts.add(nodeOf(each)));
        node.parts.add(content);
      }
    }
    if (!ConversionCode.isLibrary(type)) {
      node.object = value;
      settingsOf(value).forEach(each -> node.parts.add(nodeOf(each)));
    } else if (text == null && node.parts.isEmpty()) {
      node.object = value;
    }
  }

  /** A linked copy of {@code Map.of} has an order, but another in each JVM. */
  private boolean countsInOrder(Object value) {
    Object keys = value instanceof Map<?, ?> map ? map.keySet() : value;
    return !(keys instanceof Set<?> set)
        || (seesOrder && set.spliterator().hasCharacteristics(Spliterator.ORDERED));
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

  private List<Object> settingsOf(Object holder) {
    List<Object> parts = new ArrayList<>();
    List<Field> fields = new ArrayList<>(Structure.of(holder.getClass()).readable());
    Lambdas origin = Lambdas.around(holder);
    if (origin != null) {
      parts.add(origin.constants().toString());
    }
    fields.sort(Comparator.comparing(Field::getName));
    for (Field field : fields) {
      Object held = Structure.read(field, holder);
      if (held != null && isSetting(field, held)) {
        parts.add(field.getName());
        parts.add(held);
        if (held instanceof JsonNode tree && !working.fillsTreeIn(field)) {
          details.addTree(field.getName(), tree);
        }
        if (working.givesPlaces(field)
            && held instanceof List<?> list
            && ConversionCode.isLibrary(held.getClass())
            && !IS_SHARED.get(held.getClass())) {
          details.addOrderOf(list);
        }
      } else if (held instanceof SimpleDateFormat format
          && isReadAndKept(field)
          && !working.appliesPatterns()) {
        parts.add(format.toPattern());
        details.addCalendarOf(format);
      }
    }
    return parts;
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
}
