package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.deser.BeanDeserializer;
import com.fasterxml.jackson.databind.deser.std.StdValueInstantiator;
import com.fasterxml.jackson.databind.introspect.AnnotatedMember;
import com.fasterxml.jackson.databind.introspect.AnnotatedWithParams;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A class whose one field is a scalar, and is stored alone by {@code JsonValue}. Such an object
 * gives back what is stored if it holds that, so nothing has to be encoded again to see.
 */
final class WrapperShape extends Shape {
  /** An array can change, and Jackson gives no creator a fraction that is stored as "NaN". */
  private static final Set<Class<?>> LEFT_TO_JACKSON =
      Set.of(byte[].class, Double.class, Float.class);

  private final Field field;
  private final Creator creator;
  private final ScalarShape content;

  /** Takes a subclass, another spelling, and a scalar that the creator changes. */
  private final Shape converted;

  private WrapperShape(Field field, Creator creator, ScalarShape content, Shape converted) {
    this.field = field;
    this.creator = creator;
    this.content = content;
    this.converted = converted;
  }

  /** Returns null unless a type with a {@code JsonValue} is such a class. */
  static @Nullable Shape of(
      MapperShapes shapes, JavaType type, MapperShapes.Site site, Callbacks.Reading reader)
      throws IOException {
    Class<?> raw = type.getRawClass();
    List<Field> fields = Structure.of(raw).declared();
    AnnotatedMember value = shapes.provider.getConfig().introspect(type).findJsonValueAccessor();
    if (value == null
        || fields.size() != 1
        || Callbacks.isVariant(site.written())
        || !(reader.getDelegatee() instanceof BeanDeserializer bean)
        || !MapperShapes.isStandard(bean)
        || bean.getObjectIdReader() != null) {
      return null;
    }
    Field field = fields.get(0);
    AnnotatedWithParams code =
        OwningInstantiator.plain(bean.getValueInstantiator()) instanceof StdValueInstantiator maker
                && MapperShapes.isStandard(maker)
            ? new Creators(maker).only()
            : null;
    if (code == null
        || field.getDeclaringClass() != raw
        || !isPlain(value, field)
        || !isPlain(code.getParameter(0), field)
        || (value.getMember() instanceof Method getter && !shapes.rules.returns(raw, getter, field))
        || !(code.getMember() instanceof Executable executable && executable.trySetAccessible())
        || !ScalarShape.takes(field.getType())
        || LEFT_TO_JACKSON.contains(ScalarShape.boxed(field.getType()))
        || !(shapes.shapeOf(value.getType(), MapperShapes.Site.NONE)
            instanceof ScalarShape content)) {
      return null;
    }
    shapes.binding.copies &= raw.isRecord();
    return new WrapperShape(
        field, new Creator(executable), content, Conversions.of(shapes.binding, type, site));
  }

  private static boolean isPlain(AnnotatedMember member, Field field) {
    return member.getRawType() == field.getType() && !TypeSurvey.isCustom(member);
  }

  private static final class Creators extends StdValueInstantiator {
    private static final long serialVersionUID = 1;

    Creators(StdValueInstantiator plain) {
      super(plain);
    }

    /** Returns the creator that Jackson gives every scalar, or null if it has none or several. */
    @Nullable AnnotatedWithParams only() {
      List<AnnotatedWithParams> all =
          Stream.of(
                  _delegateCreator,
                  _fromStringCreator,
                  _fromIntCreator,
                  _fromLongCreator,
                  _fromBigIntegerCreator,
                  _fromDoubleCreator,
                  _fromBigDecimalCreator,
                  _fromBooleanCreator)
              .filter(Objects::nonNull)
              .distinct()
              .toList();
      return all.size() == 1 ? all.get(0) : null;
    }
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    if (value.getClass() == field.getDeclaringClass()) {
      content.writeOrNull(out, Structure.read(field, value));
    } else {
      converted.write(out, value);
    }
  }

  @Override
  @Nullable Object read(Decoding in, JsonToken token) throws IOException {
    Object stored = content.readPlain(in.json, token);
    Object made = stored == null ? null : creator.create(new Object[] {stored}, null);
    return made != null
            && made.getClass() == field.getDeclaringClass()
            && Objects.equals(stored, Structure.read(field, made))
        ? made
        : converted.read(in, token);
  }

  @Override
  Object copy(Object value) throws IOException {
    Object held = Structure.read(field, value);
    if (held == null) {
      throw new IOException(
          "a " + value.getClass().getName() + " that holds null would read as null");
    }
    return creator.create(new Object[] {held}, null);
  }

  @Override
  Outline outline() {
    return content;
  }

  @Override
  public String kind() {
    return content.kind();
  }
}
