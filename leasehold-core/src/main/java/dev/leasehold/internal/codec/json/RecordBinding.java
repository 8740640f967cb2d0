package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import dev.leasehold.Identity;
import dev.leasehold.Retired;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.annotation.Annotation;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Binds a plain record straight to Jackson's parser and generator, and writes the bytes that the
 * mapper would. The mapper takes half a second and 1,400 classes to start, and only decoding can
 * show what it does to a value.
 *
 * <p>A record is plain if it has no type parameter, no getter beside its components, and no
 * annotation but this library's, and holds only the types that {@link Forms} has, and other plain
 * records. JSON that needs a conversion, such as a number in quotes, is left to the mapper.
 */
final class RecordBinding implements Binding {
  private final Class<?> type;
  private final Map<Class<?>, RecordForm> records = new HashMap<>();
  private final StringBuilder description = new StringBuilder();
  private final @Nullable Form root;
  private final long model;
  private volatile @Nullable Binding converter;

  static {
    // Loads the parser and the generator while a table is opened, and not in an engine's turn.
    try {
      Node.parse("{\"a\":[1,\"b\"]}".getBytes(StandardCharsets.UTF_8)).toBytes();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private RecordBinding(Class<?> type) {
    this.type = type;
    root = formOf(type);
    model = Digest.ofText(description.toString()) | 1;
  }

  /** Returns null unless the type is a plain record. */
  static @Nullable Binding of(Type type) {
    if (!(type instanceof Class<?> record) || !record.isRecord()) {
      return null;
    }
    RecordBinding binding = new RecordBinding(record);
    return binding.root == null ? null : binding;
  }

  private @Nullable Form formOf(Type declared) {
    if (declared instanceof ParameterizedType generic) {
      description.append(generic.getRawType().getTypeName()).append('<');
      Type[] arguments = generic.getActualTypeArguments();
      Form key = generic.getRawType() == Map.class ? formOf(arguments[0]) : null;
      Form content = formOf(arguments[arguments.length - 1]);
      return content == null ? null : Containers.of(generic.getRawType(), key, content);
    }
    if (!(declared instanceof Class<?> plain) || !hasOnlyOwnAnnotations(plain)) {
      return null;
    }
    if (plain.isRecord()) {
      return recordForm(plain);
    }
    description.append(plain.isEnum() ? Forms.names(plain) : plain.getName()).append(';');
    return Forms.of(plain);
  }

  private @Nullable Form recordForm(Class<?> record) {
    RecordForm form = records.get(record);
    if (form != null) {
      description.append(form.number).append(';');
      return form;
    }
    Structure structure = Structure.of(record);
    RecordComponent[] components = record.getRecordComponents();
    if (record.getTypeParameters().length > 0
        || structure.state().size() != components.length
        || hasBeanMethods(record, components)) {
      return null;
    }
    form = RecordForm.of(record, components, structure.state(), records.size());
    if (form == null) {
      return null;
    }
    records.put(record, form);
    for (int i = 0; i < components.length; i++) {
      description.append(components[i].getName()).append(':');
      Form part = formOf(components[i].getGenericType());
      if (part == null) {
        return null;
      }
      form.parts[i] = part;
    }
    description.append(Members.declarations(record, List.of(form.names))).append('}');
    return form;
  }

  private static boolean hasBeanMethods(Class<?> record, RecordComponent[] components) {
    List<Method> methods = new ArrayList<>(List.of(record.getMethods()));
    for (RecordComponent component : components) {
      if (!component.getName().startsWith("get")) {
        methods.remove(component.getAccessor());
      }
    }
    for (Method method : methods) {
      String name = method.getName();
      boolean beanLike =
          method.getParameterCount() == 0
              ? name.startsWith("get") || name.startsWith("is")
              : name.startsWith("set");
      if (beanLike
          && method.getDeclaringClass() != Object.class
          && !Modifier.isStatic(method.getModifiers())) {
        return true;
      }
    }
    return false;
  }

  private static boolean hasOnlyOwnAnnotations(Class<?> type) {
    if (type.isArray() || Structure.isOfJdk(type)) {
      return true;
    }
    List<Annotation> all = new ArrayList<>(List.of(type.getDeclaredAnnotations()));
    for (Field field : type.getDeclaredFields()) {
      Collections.addAll(all, field.getDeclaredAnnotations());
    }
    List<Executable> code = new ArrayList<>(List.of(type.getDeclaredMethods()));
    Collections.addAll(code, type.getDeclaredConstructors());
    for (Executable executable : code) {
      Collections.addAll(all, executable.getDeclaredAnnotations());
      for (Annotation[] ofParameter : executable.getParameterAnnotations()) {
        Collections.addAll(all, ofParameter);
      }
    }
    for (Annotation annotation : all) {
      Class<?> kind = annotation.annotationType();
      if (kind != Identity.class && kind != Retired.class && !Structure.isOfJdk(kind)) {
        return false;
      }
    }
    for (Class<?> implemented : type.getInterfaces()) {
      if (!hasOnlyOwnAnnotations(implemented)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public byte[] write(Object value) throws IOException {
    Bytes bytes = new Bytes();
    try (JsonGenerator out = Node.FACTORY.createGenerator(bytes)) {
      root().writeOrNull(out, value);
    }
    return bytes.take();
  }

  @Override
  public Trace trace(Object value) throws IOException {
    return Trace.of(value, Node.FACTORY::createGenerator, out -> root().writeOrNull(out, value));
  }

  @Override
  public Parsed read(byte[] bytes) throws IOException {
    try (JsonParser parser = Node.FACTORY.createParser(bytes)) {
      Form.Input in = new Form.Input(parser);
      Object value = root().readOrNull(in, parser.nextToken());
      if (parser.nextToken() != null) {
        throw new IOException("more follows the value");
      }
      return new Parsed(value, in.exact);
    } catch (Form.NeedsConversion e) {
      Binding mapper = converter;
      if (mapper == null) {
        converter = mapper = new MapperBinding(null, type);
      }
      return mapper.read(bytes);
    }
  }

  @Override
  public @Nullable Object copy(Object value) throws IOException {
    return root().copyOrNull(value);
  }

  private Form root() {
    return Objects.requireNonNull(root);
  }

  @Override
  public long model() {
    return model;
  }

  @Override
  public Members members(Class<?> of) {
    List<Field> fields = Structure.of(of).state();
    List<Members.Property> properties = new ArrayList<>();
    for (Field field : fields) {
      properties.add(new Members.Property(field.getName(), field.getType(), List.of(), true, true));
    }
    return new Members(of, properties, fields);
  }

  /** The generator hands a small value over in one piece, which then needs no second array. */
  private static final class Bytes extends OutputStream {
    private final List<byte[]> pieces = new ArrayList<>(1);
    private int length;

    @Override
    public void write(int one) {
      write(new byte[] {(byte) one}, 0, 1);
    }

    @Override
    public void write(byte[] piece, int from, int count) {
      pieces.add(Arrays.copyOfRange(piece, from, from + count));
      length += count;
    }

    byte[] take() {
      if (pieces.size() == 1) {
        return pieces.get(0);
      }
      ByteBuffer whole = ByteBuffer.allocate(length);
      pieces.forEach(whole::put);
      return whole.array();
    }
  }
}
