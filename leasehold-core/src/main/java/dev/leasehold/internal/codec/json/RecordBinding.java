package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Describes a plain record without Jackson's mapper, which takes half a second and 1,400 classes to
 * start. Its shapes write the bytes that the mapper's would.
 *
 * <p>A record is plain if it has no type parameter, no getter beside its components, and no
 * annotation but those of {@link ListedFields}, and holds only scalars, lists, sets, maps and other
 * plain records. JSON that needs a conversion is left to the mapper.
 */
final class RecordBinding extends Binding {

  private final List<Class<?>> records = new ArrayList<>();
  private final StringBuilder description = new StringBuilder();
  private final @Nullable Shape root;
  private @Nullable MapperBinding mapped;

  static {
    // Loads the parser and the generator while a table is opened, and not in an engine's turn.
    Node.parse("{\"a\":[1,\"b\"]}").toBytes();
  }

  private RecordBinding(Class<?> type) {

    root = shapeOf(type);
    model = Digest.ofText(description.toString()) | 1;
  }

  /** Returns null unless the type is a plain record. */
  static @Nullable Binding of(Type type) {
    if (!(type instanceof Class<?> record) || !record.isRecord()) {
      return null;
    }
    RecordBinding binding = new RecordBinding(record);
    if (binding.root == null) {
      return null;
    }
    ClassRules rules = new ClassRules(binding);
    for (Class<?> each : binding.records) {
      rules.apply(Objects.requireNonNull(binding.objects.get(each)));
    }
    return binding;
  }

  private @Nullable Shape shapeOf(Type declared) {
    Supplier<Shape> converted = () -> mapped().converted(declared);
    if (declared instanceof ParameterizedType generic) {
      Type raw = generic.getRawType();
      description.append(raw.getTypeName()).append('<');
      reorders |= raw != List.class;
      Type[] arguments = generic.getActualTypeArguments();
      Shape key = raw == Map.class ? shapeOf(arguments[0]) : null;
      Shape content = shapeOf(arguments[arguments.length - 1]);
      if (content != null && (raw == List.class || raw == Set.class)) {
        return SequenceShape.frozen(raw == Set.class, content, converted);
      }
      return content != null && key instanceof ScalarShape name && name.canBeKey()
          ? new MapShape(name, content, null, converted)
          : null;
    }
    if (!(declared instanceof Class<?> plain) || !Annotations.arePlain(plain)) {
      return null;
    }
    if (plain.isRecord()) {
      return recordShape(plain);
    }
    description.append(plain.isEnum() ? ScalarShape.namesIn(plain) : plain.getName()).append(';');
    if (!ScalarShape.takes(plain)) {
      return null;
    }
    ScalarShape scalar = new ScalarShape(plain, converted);
    scalar.hasOnlyItsNames = plain.isEnum();
    for (Object constant : plain.isEnum() ? plain.getEnumConstants() : new Object[0]) {
      scalar.name(constant, ((Enum<?>) constant).name());
    }
    return scalar;
  }

  private @Nullable Shape recordShape(Class<?> record) {
    if (records.contains(record)) {
      description.append(records.indexOf(record)).append(';');
      return objects.get(record);
    }
    List<Field> fields = Structure.of(record).state();
    Constructor<?> canonical = hasBeanMethods(record) ? null : canonical(record, fields);
    if (canonical == null) {
      return null;
    }
    ObjectShape shape = new ObjectShape(this, record, new Creator(canonical));
    records.add(record);
    objects.put(record, shape);
    classes.add(record);
    List<Property> properties = new ArrayList<>();
    for (Field field : fields) {
      description.append(field.getName()).append(':');
      Shape part = shapeOf(field.getGenericType());
      if (part == null) {
        return null;
      }
      Property property = new Property(record, field.getName(), field.getType());
      property.storeField(field);
      property.parameter = properties.size();
      property.shape = part;
      properties.add(property);
    }
    shape.define(properties, properties, UnaryOperator.identity());
    description.append(ListedFields.of(record).asText()).append('}');
    return shape;
  }

  /** Returns null if the record cannot be reached, is generic, or has no components. */
  private static @Nullable Constructor<?> canonical(Class<?> record, List<Field> fields) {
    List<String> names =
        Arrays.stream(record.getRecordComponents()).map(RecordComponent::getName).toList();
    if (names.isEmpty()
        || record.getTypeParameters().length > 0
        || !names.equals(fields.stream().map(Field::getName).toList())) {
      return null;
    }
    Class<?>[] types = fields.stream().map(Field::getType).toArray(Class<?>[]::new);
    try {
      Constructor<?> canonical = record.getDeclaredConstructor(types);
      return canonical.trySetAccessible() ? canonical : null;
    } catch (NoSuchMethodException e) {
      throw new LinkageError("Every record has a canonical constructor", e);
    }
  }

  private static boolean hasBeanMethods(Class<?> record) {
    List<String> components = Structure.of(record).state().stream().map(Field::getName).toList();
    return Arrays.stream(record.getMethods())
        .filter(m -> m.getDeclaringClass() != Object.class && !Modifier.isStatic(m.getModifiers()))
        .anyMatch(
            m ->
                m.getParameterCount() > 0
                    ? m.getName().startsWith("set")
                    : m.getName().startsWith("get")
                        || (m.getName().startsWith("is") && !components.contains(m.getName())));
  }

  @Override
  Shape root() {
    return Objects.requireNonNull(root);
  }

  @Override
  synchronized MapperBinding mapped() {
    if (mapped == null) {
      mapped = new MapperBinding(null, Object.class);
    }
    return mapped;
  }

  @Override
  JsonGenerator open(OutputStream bytes) throws IOException {
    return Node.FACTORY.createGenerator(bytes);
  }

  @Override
  JsonParser parse(byte[] bytes) throws IOException {
    return Node.FACTORY.createParser(bytes);
  }

  @Override
  BoundClass bind(Class<?> of) {
    List<Field> fields = Structure.of(of).state();
    List<BoundClass.Property> properties = new ArrayList<>();
    for (Field field : fields) {
      properties.add(new BoundClass.Property(field.getName(), field.getType(), List.of(), true));
    }
    return new BoundClass(of, properties, fields);
  }
}
