package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.PropertyMetadata;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBuilder;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.PropertyValueBuffer;
import com.fasterxml.jackson.databind.introspect.AnnotatedConstructor;
import com.fasterxml.jackson.databind.introspect.AnnotatedField;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import dev.leasehold.internal.codec.Copies;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Holds Jackson to a class's {@link Ownership}, where it reads an object without its shape. */
final class OwningInstantiator extends ValueInstantiator.Delegating {
  private static final long serialVersionUID = 1;

  private record Original(Object object, boolean isSingleton) {}

  /** The shared objects that one reading has copied, by their copies. */
  private static final class Originals {
    final IdentityHashMap<Object, Original> byCopy = new IdentityHashMap<>();
  }

  final transient Ownership ownership;

  /** Whether anything is given to an object once it has been made. */
  private final boolean fills;

  private OwningInstantiator(ValueInstantiator plain, Ownership ownership, boolean fills) {
    super(plain);
    this.ownership = ownership;
    this.fills = fills;
  }

  /** Wraps a class's instantiator, unless all that it makes is sure to be new. */
  static void addTo(BeanDeserializerBuilder builder, BeanDescription bean, Binding binding) {
    ValueInstantiator plain = builder.getValueInstantiator();
    List<AnnotatedMember> takers = new ArrayList<>();
    List<AnnotatedMember> filled = new ArrayList<>();
    List<AnnotatedMember> merged = new ArrayList<>();
    for (Iterator<SettableBeanProperty> all = builder.getProperties(); all.hasNext(); ) {
      SettableBeanProperty property = all.next();
      AnnotatedMember member = property.getMember();
      PropertyMetadata.MergeInfo merge = property.getMetadata().getMergeInfo();
      if (member instanceof AnnotatedMethod getter && getter.getParameterCount() == 0) {
        filled.add(getter);
      } else if (!(member instanceof AnnotatedParameter)) {
        takers.add(member);
        if (merge != null) {
          filled.add(merge.getter);
          merged.add(merge.getter);
        }
      }
    }
    AnnotatedMember further = bean.findAnySetterAccessor();
    if (further != null) {
      (further instanceof AnnotatedField ? filled : takers).add(further);
    }
    boolean refersBack = bean.findBackReferences() != null;
    boolean hasSetters = takers.stream().anyMatch(AnnotatedMethod.class::isInstance);
    Ownership ownership =
        new Ownership(
            mayShare(plain),
            new Ownership.Filling(hasSetters, refersBack, filled, merged),
            type -> binding.bound(type).kept);
    if (ownership.isInDoubt()) {
      builder.setValueInstantiator(
          new OwningInstantiator(
              plain, ownership, refersBack || !takers.isEmpty() || !filled.isEmpty()));
    }
  }

  private static boolean mayShare(ValueInstantiator maker) {
    return isSingleton(maker)
        || (maker.canCreateFromObjectWith()
            ? !(maker.getWithArgsCreator() instanceof AnnotatedConstructor)
            : maker.canCreateUsingDefault()
                && !(maker.getDefaultCreator() instanceof AnnotatedConstructor));
  }

  private static boolean isSingleton(ValueInstantiator maker) {
    return maker instanceof KotlinClasses.Instantiator kotlin && kotlin.singleton != null;
  }

  static ValueInstantiator plain(ValueInstantiator maker) {
    return maker instanceof OwningInstantiator wrapper ? wrapper.delegate() : maker;
  }

  /**
   * Takes what Jackson has read, and returns the shared object instead if that is a copy in which
   * nothing has changed. So it does for a singleton that stands for it, whose difference {@link
   * LeafCheck} then finds.
   */
  static @Nullable Object finished(DeserializationContext context, @Nullable Object read) {
    if (read == null || !(context.getAttribute(Originals.class) instanceof Originals all)) {
      return read;
    }
    Original original = all.byCopy.remove(read);
    return original != null
            && (Copies.isUnchanged(original.object, read)
                || (original.isSingleton && Ownership.standsFor(original.object, read)))
        ? original.object
        : read;
  }

  /** Takes an object that its holder has made, before Jackson merges into it. */
  void prepare(DeserializationContext context, Object merged) throws IOException {
    if (!ownership.mayShare && canCreateUsingDefault()) {
      ownership.separate(merged, delegate().createUsingDefault(context));
    }
  }

  private Object own(
      DeserializationContext context, Ownership.Making making, @Nullable Object[] arguments)
      throws IOException {
    if (!fills) {
      return making.run(arguments);
    }
    Ownership.Made made = ownership.make(making, arguments);
    if (!made.isShared()) {
      return made.object();
    }
    Object copy = ownership.copyOf(made.object());
    if (ownership.alwaysCopies()) {
      return copy;
    }
    Originals all =
        context.getAttribute(Originals.class) instanceof Originals known ? known : new Originals();
    all.byCopy.put(copy, new Original(made.object(), isSingleton(delegate())));
    context.setAttribute(Originals.class, all);
    return copy;
  }

  @Override
  public Object createUsingDefault(DeserializationContext context) throws IOException {
    return own(context, none -> delegate().createUsingDefault(context), new Object[0]);
  }

  @Override
  public Object createFromObjectWith(DeserializationContext context, Object[] arguments)
      throws IOException {
    return own(context, given -> delegate().createFromObjectWith(context, given), arguments);
  }

  @Override
  public Object createFromObjectWith(
      DeserializationContext context, SettableBeanProperty[] properties, PropertyValueBuffer read)
      throws IOException {
    @Nullable Object[] arguments = new Object[properties.length];
    for (int i = 0; i < arguments.length; i++) {
      arguments[i] =
          read.hasParameter(properties[i])
              ? read.getParameter(properties[i])
              : Creator.zeroOf(properties[i].getType().getRawClass());
    }
    return own(
        context,
        given ->
            given == arguments
                ? delegate().createFromObjectWith(context, properties, read)
                : delegate().createFromObjectWith(context, given),
        arguments);
  }

  // Jackson's wrapper does not pass these three on.

  @Override
  public Object createUsingDefaultOrWithoutArguments(DeserializationContext context)
      throws IOException {
    return own(
        context, none -> delegate().createUsingDefaultOrWithoutArguments(context), new Object[0]);
  }

  @Override
  public boolean canCreateFromBigInteger() {
    return delegate().canCreateFromBigInteger();
  }

  @Override
  public boolean canCreateFromBigDecimal() {
    return delegate().canCreateFromBigDecimal();
  }
}
