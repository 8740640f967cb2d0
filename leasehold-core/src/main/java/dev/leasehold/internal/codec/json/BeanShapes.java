package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.annotation.ObjectIdGenerator;
import com.fasterxml.jackson.databind.AnnotationIntrospector;
import com.fasterxml.jackson.databind.BeanDescription;
import com.fasterxml.jackson.databind.BeanProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.annotation.JsonSerialize;
import com.fasterxml.jackson.databind.deser.BeanDeserializerBase;
import com.fasterxml.jackson.databind.deser.SettableBeanProperty;
import com.fasterxml.jackson.databind.deser.ValueInstantiator;
import com.fasterxml.jackson.databind.deser.impl.ObjectIdReader;
import com.fasterxml.jackson.databind.deser.impl.ObjectIdValueProperty;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedMethod;
import com.fasterxml.jackson.databind.introspect.AnnotatedParameter;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import com.fasterxml.jackson.databind.introspect.BeanPropertyDefinition;
import com.fasterxml.jackson.databind.introspect.ObjectIdInfo;
import com.fasterxml.jackson.databind.ser.AnyGetterWriter;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.PropertyWriter;
import com.fasterxml.jackson.databind.ser.impl.BeanAsArraySerializer;
import com.fasterxml.jackson.databind.ser.impl.ObjectIdWriter;
import com.fasterxml.jackson.databind.ser.std.BeanSerializerBase;
import com.fasterxml.jackson.databind.util.NameTransformer;
import dev.leasehold.Stored;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Describes one class by the names under which a mapper writes and reads its fields. A class that
 * uses more of Jackson than an {@link ObjectShape} can do is a converted leaf.
 */
final class BeanShapes {
  private final MapperShapes shapes;
  private final JavaType type;
  private final Class<?> raw;
  private final MapperShapes.Site site;
  private final NameTransformer naming;
  private final BeanSerializerBase writer;
  private final Callbacks.@Nullable Reading reader;
  private final AnnotationIntrospector annotations;
  private final BeanDescription bean;
  private final BoundClass bound;

  /** What Jackson would read, less what has been matched with something that it writes. */
  private final Map<String, SettableBeanProperty> inputs = new LinkedHashMap<>();

  private final List<Slot> slots = new ArrayList<>();
  private final List<Property> properties = new ArrayList<>();
  private final List<MapperShapes.Later> later = new ArrayList<>();
  private final List<Method> lazyGetters = new ArrayList<>();
  private boolean isConverted;

  /** Whether it unwraps an object that has no shape, so that its names are not all known. */
  private boolean hidesNames;

  BeanShapes(
      MapperShapes shapes,
      JavaType type,
      MapperShapes.Site site,
      NameTransformer naming,
      BeanSerializerBase writer,
      JsonDeserializer<?> reader) {
    this.shapes = shapes;
    this.type = type;
    this.site = site;
    this.naming = naming;
    this.writer = writer;
    this.reader = reader instanceof Callbacks.Reading own ? own : null;
    raw = type.getRawClass();
    annotations = shapes.provider.getAnnotationIntrospector();
    bean = shapes.provider.getConfig().introspect(type);
    bound = shapes.binding.bound(raw);
  }

  /** Returns null for a converted leaf. */
  @Nullable ObjectShape describe() throws IOException {
    ObjectShape shape = layOut();
    if (shape == null) {
      shapes.rules.applyToOpaque(raw);
      return null;
    } else if (isConverted) {
      shapes.rules.applyToConverted(raw, shape.creator, properties);
      return null;
    }
    shapes.rules.apply(shape);
    shapes.later.addAll(later);
    shapes.binding.copies &=
        raw.isRecord()
            && hasOnlyNamedProperties(shape)
            && shape.ids == null
            && properties.size() == shape.creator.absent.length
            && properties.size() == raw.getRecordComponents().length
            && properties.stream().allMatch(BeanShapes::isCopiedAsRead);
    return shape;
  }

  /** Returns the fields of a converted leaf, or null if Jackson does not read it by its fields. */
  @Nullable ObjectShape outline() throws IOException {
    ObjectShape shape = layOut();
    if (shape == null || hidesNames) {
      return null;
    }
    shape.isOnlyOutline = true;
    shapes.rules.apply(shape);
    shapes.later.addAll(later);
    shapes.binding.addOutline(shape);
    return shape;
  }

  private boolean hasOnlyNamedProperties(ObjectShape shape) {
    return shape.unnamed.isEmpty() && slots.stream().allMatch(Property.class::isInstance);
  }

  private @Nullable ObjectShape layOut() throws IOException {
    if (reader == null || !(reader.getDelegatee() instanceof BeanDeserializerBase fields)) {
      return null;
    }
    Creator creator = creatorOf(fields, reader);
    if (creator == null) {
      return null;
    }
    findInputs(fields, reader);
    isConverted |=
        !MapperShapes.isStandard(writer) || !MapperShapes.isStandard(fields) || usesMore(reader);
    boolean further = bean.findAnyGetter() != null || reader.bean.findAnySetterAccessor() != null;
    for (Iterator<PropertyWriter> all = writer.properties(); all.hasNext(); ) {
      Object next = all.next();
      if (next instanceof AnyGetterWriter) {
        addFurther(reader);
        further = false;
      } else {
        add((BeanPropertyWriter) next);
      }
    }
    if (further) {
      addFurther(reader); // Before 2.19, Jackson does not list it among the properties.
    }
    inputs.values().forEach(this::addInput);
    ObjectShape shape = new ObjectShape(shapes.binding, raw, creator);
    AnnotatedMember any = bean.findAnyGetter();
    if (any != null && any.getType().isMapLikeType() && !any.hasAnnotation(JsonSerialize.class)) {
      shape.furtherType = any.getType().getContentType();
      later.add(
          () ->
              shape.further =
                  shapes.shapeOf(any.getType().getContentType(), MapperShapes.Site.NONE));
    }
    shape.isRow = writer instanceof BeanAsArraySerializer;
    shape.isFiltered = isFiltered();
    shape.ids = idsOf(fields);
    shape.isReachedByItsParts =
        shape.ids != null
            || bean.findProperties().stream().anyMatch(each -> each.findReferenceType() != null);
    shape.typeIdName = bound.typeIdName;
    shape.lazyGetters.addAll(lazyGetters);
    if (fields.isCaseInsensitive()) {
      shape.byName = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    }
    shape.define(slots, properties, naming::transform);
    List<String> names =
        shape.withUnwrapped().flatMap(each -> each.byName.keySet().stream()).toList();
    isConverted |=
        (shape.isRow && (!hasOnlyNamedProperties(shape) || shape.ids != null))
            || Set.copyOf(names).size() < names.size();
    return shape;
  }

  private static boolean isCopiedAsRead(Property property) {
    return property.field != null
        && property.parameter >= 0
        && (property.omission == null || (property.isAssignedAsGiven && !property.required));
  }

  /** Whether a filter, a view, an injected value or a field for the type id takes part. */
  private boolean usesMore(Callbacks.Reading reading) {
    Map<Object, AnnotatedMember> injected = reading.bean.findInjectables();
    return isFiltered()
        || shapes.context.getActiveView() != null
        || (injected != null && !injected.isEmpty())
        || type.isThrowable()
        || bean.findProperties().stream().anyMatch(BeanPropertyDefinition::isTypeId);
  }

  private boolean isFiltered() {
    BeanProperty field = site.written();
    return annotations.findFilterId(bean.getClassInfo()) != null
        || (field != null && annotations.findFilterId(field.getMember()) != null)
        || shapes.provider.getActiveView() != null;
  }

  private @Nullable Creator creatorOf(BeanDeserializerBase fields, Callbacks.Reading reading)
      throws JsonMappingException {
    ValueInstantiator maker = OwningInstantiator.plain(fields.getValueInstantiator());
    AnnotatedWithParams code =
        maker.canCreateFromObjectWith() ? maker.getWithArgsCreator() : maker.getDefaultCreator();
    if (code == null
        || maker.canCreateUsingDelegate()
        || !(code.getMember() instanceof Executable executable)
        || !executable.trySetAccessible()) {
      return null;
    }
    Creator creator = new Creator(executable);
    AnnotatedMethod build = reading.buildMethod();
    if (build != null && build.getAnnotated().trySetAccessible()) {
      creator.build = build.getAnnotated();
    } else if (!reading.bean.getType().hasRawClass(raw)) {
      return null;
    }
    if (fields.getValueInstantiator() instanceof OwningInstantiator owning) {
      creator.ownership = owning.ownership;
    }
    if (maker instanceof KotlinClasses.Instantiator kotlin) {
      creator.singleton = kotlin.singleton;
      creator.withDefaults = creator.absent.length == 0 ? null : kotlin.withDefaults;
    }
    isConverted |= !MapperShapes.isStandard(maker) || maker.canCreateUsingArrayDelegate();
    for (Iterator<SettableBeanProperty> all = fields.creatorProperties(); all.hasNext(); ) {
      SettableBeanProperty parameter = all.next();
      if (parameter.hasValueDeserializer() && !parameter.getType().isPrimitive()) {
        creator.absent[parameter.getCreatorIndex()] =
            parameter.getValueDeserializer().getAbsentValue(shapes.context);
      }
    }
    return creator;
  }

  private void findInputs(BeanDeserializerBase fields, Callbacks.Reading reading) {
    Consumer<SettableBeanProperty> add = input -> inputs.put(input.getName(), input);
    reading.declared.forEach(add);
    Set<String> resolved = new HashSet<>();
    fields.properties().forEachRemaining(add.andThen(input -> resolved.add(input.getName())));
    ObjectIdReader ids = fields.getObjectIdReader();
    if (ids != null && ids.idProperty != null) {
      add.accept(ids.idProperty);
    }
    inputs
        .values()
        .removeIf(
            input ->
                !resolved.contains(input.getName())
                    && unwrapping(input) == null
                    && !input.hasValueTypeDeserializer());
    fields.creatorProperties().forEachRemaining(add);
    inputs
        .values()
        .removeIf(input -> input.isIgnorable() || input instanceof ObjectIdValueProperty);
  }

  private @Nullable NameTransformer unwrapping(BeanProperty property) {
    AnnotatedMember member = property.getMember();
    return member == null ? null : annotations.findUnwrappingNameTransformer(member);
  }

  private void add(BeanPropertyWriter output) throws IOException {
    String name = output.getName();
    if (output instanceof DerivedGetters.IfFoundStored && !bound.isOptional(name)) {
      return; // A creator has taken this second name, so it is never written.
    }
    OpenedWriter opened = new OpenedWriter(output);
    isConverted |= !MapperShapes.isStandard(output) || output.isVirtual() || opened.convertsNull();
    SettableBeanProperty input = bound.isOptional(name) ? null : takeInput(output);
    if (!bound.isOptional(name)
        && opened.source() instanceof Method getter
        && shapes.rules.fillsAField(raw, getter)) {
      lazyGetters.add(getter);
    }
    if (input == null) {
      addOutput(output, opened);
      return;
    }
    Property property = propertyOf(input, name);
    slots.add(property);
    link(property, opened.source(), StoredMarks.on(output, bean));
    property.assignedField = input.getMember().getMember() instanceof Field direct ? direct : null;

    Field field = property.field;
    // A getter may wrap a field that can be null in an Optional.
    boolean wraps =
        output.getType().hasRawClass(Optional.class)
            && field != null
            && !input.getType().hasRawClass(Optional.class);
    if (opened.mayOmit()) {
      shapes.binding.omits = true;
      property.omission =
          (providers, value) -> opened.omits(providers, wraps ? Optional.ofNullable(value) : value);
    }
    JavaType written = wraps ? output.getType().getContentType() : output.getType();
    if (StoredMarks.on(output, bean) == Stored.As.FIELD
        && field != null
        && !ScalarShape.boxed(written.getRawClass())
            .isAssignableFrom(ScalarShape.boxed(field.getType()))
        && !field.getType().isAssignableFrom(written.getRawClass())) {
      throw new IllegalArgumentException(
          property.place
              + " has another type than its getter, so only @Stored(GETTER) can store it");
    }
    isConverted |= !isAlike(written, input.getType());
    MapperShapes.Site own = new MapperShapes.Site(output, input, raw.isRecord());
    property.site = own;
    NameTransformer inner = unwrapping(output);
    if (inner != null) {
      addUnwrapped(property, input.getType(), own, inner);
    } else if (FieldConversions.isConverted(shapes, output, input, own)) {
      isConverted |= !written.equals(output.getType());
      ConvertedShape leaf = Conversions.of(shapes.binding, opened, input, own);
      leaf.inside =
          () -> shapes.binding.lookInto(leaf, () -> shapes.leaves.ofField(leaf, output, own));
      property.shape = leaf;
      property.isConverted = true;
      shapes.binding.copies = false;
      shapes.binding.hasLeaves = true;
    } else {
      later.add(() -> property.shape = shapes.shapeOf(input.getType(), own));
    }
    property.merges = input.getMetadata().getMergeInfo() != null && property.parameter < 0;
    if (property.merges && inner == null) {
      later.add(() -> shapes.leaves.merge(property, input.getType(), own));
    }
  }

  /** An unwrapped parameter has no name, so its annotation and its type identify it. */
  private @Nullable SettableBeanProperty takeInput(BeanPropertyWriter output) {
    JsonUnwrapped mark = output.getAnnotation(JsonUnwrapped.class);
    String name = output.getName();
    for (SettableBeanProperty input : inputs.values()) {
      if (mark != null
          && !inputs.containsKey(name)
          && mark.equals(input.getAnnotation(JsonUnwrapped.class))
          && input.getType().equals(output.getType())) {
        name = input.getName();
      }
    }
    return inputs.remove(name);
  }

  private static boolean isAlike(JavaType written, JavaType read) {
    boolean fits =
        ScalarShape.boxed(written.getRawClass())
                .isAssignableFrom(ScalarShape.boxed(read.getRawClass()))
            || (written.isCollectionLikeType() && read.isCollectionLikeType())
            || (written.isMapLikeType() && read.isMapLikeType());
    if (written.getContentType() == null || read.getContentType() == null) {
      return fits && (written.isJavaLangObject() == read.isJavaLangObject());
    }
    return fits
        && isAlike(written.getContentType(), read.getContentType())
        && (written.getKeyType() == null || isAlike(written.getKeyType(), read.getKeyType()));
  }

  private void link(Property property, @Nullable Member source, Stored.@Nullable As mark) {
    List<Field> readable = Structure.of(raw).declared();
    if (source instanceof Method getter && getter.trySetAccessible()) {
      property.isDeclaredConversion = mark == Stored.As.GETTER;
      shapes.rules.link(raw, property, getter);
    } else if (source instanceof Field field && readable.contains(field)) {
      property.storeField(readable.get(readable.indexOf(field)));
    } else {
      isConverted = true;
    }
  }

  private Property propertyOf(SettableBeanProperty input, String name) {
    Property property = new Property(raw, naming.transform(name), input.getType().getRawClass());
    properties.add(property);
    property.aliases =
        input.findAliases(shapes.context.getConfig()).stream()
            .map(alias -> naming.transform(alias.getSimpleName()))
            .toList();
    AnnotatedMember member = input.getMember();
    Member code = member == null ? null : member.getMember();
    if (member instanceof AnnotatedParameter parameter) {
      property.parameter = parameter.getIndex();
      property.required =
          input.isRequired()
              || shapes.context.isEnabled(
                  DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES);
      isConverted |=
          annotations.findReferenceType(member) != null || input.getInjectableValueId() != null;
    } else if (code instanceof Method getter && getter.getParameterCount() == 0) {
      property.setter = (target, value) -> KeptCollections.fillIfEmpty(target, getter, value);
    } else {
      boolean chained = reader != null && reader.buildMethod() != null;
      property.setter =
          (target, value) -> {
            if (chained) {
              return input.setAndReturn(target, value);
            }
            input.set(target, value);
            return target;
          };
      if (code instanceof Method setter) {
        property.setterMethod = setter;
      }
    }
    isConverted |= member == null || FieldConversions.needsItsHolder(input);
    return property;
  }

  private void addOutput(BeanPropertyWriter output, OpenedWriter opened) {
    String name = output.getName();
    OutputSlot.Sort sort = OutputSlot.Sort.READ_ONLY;
    if (bound.shown.contains(name)) {
      sort = OutputSlot.Sort.SHOWN;
    } else if (bound.isOptional(name)) {
      sort = bound.copies.containsKey(name) ? OutputSlot.Sort.COPY : OutputSlot.Sort.COMPUTED;
    } else if (opened.source() instanceof Method getter && StoredMarks.on(output, bean) == null) {
      shapes.rules.checkGetter(raw, getter, field -> null);
    }
    MapperShapes.Site own = new MapperShapes.Site(output, null, false);
    OutputSlot slot =
        new OutputSlot(
            raw, sort, output.rename(naming), Conversions.of(shapes.binding, opened, null, own));
    String original = bound.copies.get(name);
    slot.original = original == null ? null : naming.transform(original);
    slots.add(slot);
    isConverted |= output.isUnwrapping();
  }

  private void addInput(SettableBeanProperty input) {
    isConverted |= unwrapping(input) != null;
    if (bound.readable.containsKey(input.getName())
        || (reader != null && reader.buildMethod() != null)) {
      Property target = propertyOf(input, input.getName());
      target.shape =
          Conversions.of(
              shapes.binding, null, input, new MapperShapes.Site(null, input, raw.isRecord()));
      slots.add(new InputSlot(raw, target));
    }
  }

  private void addUnwrapped(
      Property property, JavaType inner, MapperShapes.Site own, NameTransformer more)
      throws IOException {
    property.placement = Property.Placement.UNWRAPPED;
    ObjectShape shape =
        inner.equals(type) || shapes.provider.findTypeSerializer(inner) != null
            ? null
            : shapes.describe(inner, own, NameTransformer.chainedTransformer(naming, more));
    BeanProperty output = Objects.requireNonNull(own.written());
    if (shape == null
        || shape.isRow
        || shape.ids != null
        || output.getAnnotation(JsonSerialize.class) != null) {
      isConverted = true;
      hidesNames = true;
    } else {
      property.shape = shape;
    }
  }

  /** Adds the map of {@code JsonAnyGetter} and {@code JsonAnySetter}. */
  private void addFurther(Callbacks.Reading reading) {
    AnnotatedMember getter = bean.findAnyGetter();
    AnnotatedMember setter = reading.bean.findAnySetterAccessor();
    JavaType content =
        getter == null || setter == null ? null : FurtherFields.contentOf(getter, setter);
    if (getter == null
        || setter == null
        || content == null
        || shapes.provider.isEnabled(SerializationFeature.ORDER_MAP_ENTRIES_BY_KEYS)) {
      isConverted = true;
      return;
    }
    Property property = new Property(raw, getter.getName(), Map.class);
    property.placement = Property.Placement.FURTHER;
    property.setter = FurtherFields.setterOf(setter.getMember());
    if (setter.getMember() instanceof Method method) {
      property.setterMethod = method;
    }
    Stored mark = getter.getAnnotation(Stored.class);
    link(property, getter.getMember(), mark == null ? null : mark.value());
    slots.add(property);
    properties.add(property);
    later.add(
        () -> {
          Shape entry = shapes.shapeOf(content, MapperShapes.Site.NONE);
          property.shape =
              new MapShape(
                  new ScalarShape(String.class, () -> entry),
                  entry,
                  LinkedHashMap::new,
                  () -> entry);
        });
  }

  private @Nullable ObjectIds idsOf(BeanDeserializerBase fields) throws JsonMappingException {
    ObjectIdReader ids = fields.getObjectIdReader();
    ObjectIdInfo info = bean.getObjectIdInfo();
    BeanProperty field = site.written();
    if (field != null && ids != null) {
      ObjectIdInfo own = annotations.findObjectIdInfo(field.getMember());
      info = annotations.findObjectReferenceInfo(field.getMember(), own != null ? own : info);
    }
    if (ids == null || info == null || info.getAlwaysAsId() || ids.maySerializeAsObject()) {
      isConverted |= ids != null || writer.usesObjectId();
      return null;
    }
    ObjectIdGenerator<?> generator = ids.generator;
    for (Iterator<PropertyWriter> all = writer.properties();
        ids.idProperty != null && all.hasNext(); ) {
      if (all.next() instanceof BeanPropertyWriter output
          && output.getName().equals(ids.idProperty.getName())) {
        generator =
            new com.fasterxml.jackson.databind.ser.impl.PropertyBasedObjectIdGenerator(
                info, output);
      }
    }
    PropertyName name = ids.idProperty == null ? ids.propertyName : null;
    return new ObjectIds(
        ObjectIdWriter.construct(ids.getIdType(), name, generator, false)
            .withSerializer(shapes.provider.findValueSerializer(ids.getIdType(), field)),
        ids);
  }
}
