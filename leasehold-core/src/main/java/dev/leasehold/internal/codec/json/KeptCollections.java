package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationConfig;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.BeanDeserializerModifier;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.impl.FieldProperty;
import com.fasterxml.jackson.databind.deser.impl.MethodProperty;
import com.fasterxml.jackson.databind.deser.impl.SetterlessProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.leasehold.internal.codec.Snapshots;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.AccessibleObject;
import java.lang.reflect.Method;
import java.util.Collection;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives a decoded object the sorted collections that its constructor chose. Left alone, Jackson
 * replaces the {@code TreeMap} in {@code Map<Long, String> due = new TreeMap<>()} with a hash map,
 * and forgets the order of a set.
 */
final class KeptCollections extends BeanDeserializerModifier {
  private static final long serialVersionUID = 1;

  static SimpleModule module(boolean orderedSets) {
    SimpleModule module =
        new SimpleModule("leasehold-collections").setDeserializerModifier(new KeptCollections());
    return orderedSets ? module.addAbstractTypeMapping(Set.class, LinkedHashSet.class) : module;
  }

  /** Adds this module to the copy of an application's mapper. Its own choice of set stands. */
  static void addTo(ObjectMapper given) {
    try {
      JavaType set =
          given
              .getDeserializationContext()
              .getFactory()
              .mapAbstractType(given.getDeserializationConfig(), given.constructType(Set.class));
      given.registerModule(module(set.hasRawClass(Set.class)));
    } catch (JsonMappingException e) {
      throw new IllegalArgumentException("The mapper cannot read a Set", e);
    }
  }

  @Override
  public BeanDeserializerBuilder updateBuilder(
      DeserializationConfig config, BeanDescription bean, BeanDeserializerBuilder builder) {
    for (BeanPropertyDefinition definition : bean.findProperties()) {
      SettableBeanProperty property = builder.findProperty(definition.getFullName());
      AnnotatedMember holder =
          property instanceof SetterlessProperty ? property.getMember() : definition.getField();
      if (property instanceof SetterlessProperty
          || ((property instanceof FieldProperty || property instanceof MethodProperty)
              && property.getType().isContainerType())) {
        if (holder != null && ((AccessibleObject) holder.getMember()).trySetAccessible()) {
          builder.addOrReplaceProperty(new Keeping(property, holder), true);
        }
      }
    }
    return builder;
  }

  private static final class Keeping extends SettableBeanProperty.Delegating {
    private static final long serialVersionUID = 1;

    private final AnnotatedMember holder;

    Keeping(SettableBeanProperty plain, AnnotatedMember holder) {
      super(plain);
      this.holder = holder;
    }

    @Override
    protected SettableBeanProperty withDelegate(SettableBeanProperty plain) {
      return new Keeping(plain, holder);
    }

    @Override
    public void deserializeAndSet(JsonParser in, DeserializationContext context, Object bean)
        throws IOException {
      Object held = holder.getValue(bean);
      boolean byGetter = delegate instanceof SetterlessProperty;
      if (byGetter && Snapshots.sizeOf(held) > 0) {
        // What a getter has computed, and perhaps cached, must not get its elements twice.
        in.skipChildren();
      } else if (byGetter || in.hasToken(JsonToken.VALUE_NULL) || emptyLike(held) == null) {
        delegate.deserializeAndSet(in, context, bean);
      } else {
        set(bean, delegate.deserialize(in, context));
      }
    }

    @Override
    public void set(Object bean, @Nullable Object read) throws IOException {
      Object sorted = sortedLike(holder.getValue(bean), read);
      delegate.set(bean, getType().getRawClass().isInstance(sorted) ? sorted : read);
    }
  }

  /** Returns what has been read, in a collection that sorts as another does if that one sorts. */
  static @Nullable Object sortedLike(@Nullable Object model, @Nullable Object read) {
    Object sorted = emptyLike(model);
    return fill(sorted, read) ? sorted : read;
  }

  /**
   * Fills the collection of a getter that has no setter, unless the getter has filled it itself.
   */
  static Object fillIfEmpty(Object holder, Method getter, @Nullable Object read)
      throws IOException {
    Object held = Creator.call(getter, holder);
    if (Snapshots.sizeOf(held) == 0) {
      fill(held, read);
    }
    return holder;
  }

  /**
   * Returns what makes more of one of the JDK's empty collections, or null if that is not known.
   */
  static @Nullable Supplier<Object> makerOf(@Nullable Object empty) {
    if (empty == null || !Structure.isOfJdk(empty.getClass())) {
      return null;
    }
    if (emptyLike(empty) != null) {
      return () -> Objects.requireNonNull(emptyLike(empty));
    }
    try {
      Creator creator = new Creator(empty.getClass().getConstructor());
      return () -> {
        try {
          return creator.create(creator.absent, null);
        } catch (IOException e) {
          throw new UncheckedIOException(e);
        }
      };
    } catch (NoSuchMethodException needsArguments) {
      return null;
    }
  }

  /** Returns an empty collection that sorts as the given one does, or null if that does not. */
  private static @Nullable Object emptyLike(@Nullable Object initial) {
    Class<?> type = initial == null ? null : initial.getClass();
    if (initial instanceof TreeMap<?, ?> map && type == TreeMap.class) {
      return new TreeMap<>(map.comparator());
    }
    if (initial instanceof TreeSet<?> set && type == TreeSet.class) {
      return new TreeSet<>(set.comparator());
    }
    if (initial instanceof PriorityQueue<?> queue && type == PriorityQueue.class) {
      return new PriorityQueue<>(queue.comparator());
    }
    if (initial instanceof EnumMap<?, ?> map) {
      Map<?, ?> copy = map.clone();
      copy.clear();
      return copy;
    }
    Set<?> copy = initial instanceof EnumSet<?> set ? set.clone() : null;
    if (copy != null) {
      copy.clear();
    }
    return copy;
  }

  /**
   * Returns false if something would be lost. A stored value may hold a null, or two keys that the
   * comparator takes for one. It then keeps the plain collection that holds them all.
   */
  @SuppressWarnings("unchecked") // Both hold what the field declares.
  private static boolean fill(@Nullable Object sorted, @Nullable Object read) {
    try {
      if (sorted instanceof Map<?, ?> map && read instanceof Map<?, ?> entries) {
        ((Map<Object, Object>) map).putAll(entries);
        return map.size() == entries.size();
      }
      if (sorted instanceof Collection<?> all && read instanceof Collection<?> elements) {
        ((Collection<Object>) all).addAll(elements);
        return all.size() == elements.size();
      }
      return false;
    } catch (RuntimeException cannotBeSorted) {
      return false;
    }
  }
}
