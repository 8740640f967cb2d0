package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.PropertyName;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.ser.BeanPropertyWriter;
import com.fasterxml.jackson.databind.ser.std.NullSerializer;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Member;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A copy of what Jackson writes one property with, whose rules can be asked one by one. */
final class OpenedWriter extends BeanPropertyWriter {
  private static final long serialVersionUID = 1;

  OpenedWriter(BeanPropertyWriter plain) {
    super(plain);
  }

  /** Returns one that reads a field in place of its getter. */
  static BeanPropertyWriter reading(Field field, BeanPropertyWriter plain) {
    OpenedWriter writer = new OpenedWriter(plain);
    writer._field = field;
    writer._accessorMethod = null;
    return writer;
  }

  private OpenedWriter(OpenedWriter plain, PropertyName name) {
    super(plain, name);
  }

  @Override
  protected BeanPropertyWriter _new(PropertyName name) {
    return new OpenedWriter(this, name);
  }

  /** Returns the field or the getter that it reads, or null if it has neither. */
  @Nullable Member source() {
    return _accessorMethod != null ? _accessorMethod : _field;
  }

  boolean convertsNull() {
    return _nullSerializer != null && !(_nullSerializer instanceof NullSerializer);
  }

  boolean mayOmit() {
    return _suppressNulls || _suppressableValue != null;
  }

  boolean omits(Supplier<SerializerProvider> providers, @Nullable Object value) throws IOException {
    if (value == null || _suppressableValue == null) {
      return value == null && _suppressNulls;
    }
    if (!_suppressableValue.equals(MARKER_FOR_EMPTY)) {
      return _suppressableValue.equals(value);
    }
    SerializerProvider provider = providers.get();
    return serializerOf(value, provider).isEmpty(provider, value);
  }

  void writeValue(Object value, JsonGenerator json, SerializerProvider provider)
      throws IOException {
    if (_typeSerializer == null) {
      serializerOf(value, provider).serialize(value, json, provider);
    } else {
      serializerOf(value, provider).serializeWithType(value, json, provider, _typeSerializer);
    }
  }

  private JsonSerializer<Object> serializerOf(Object value, SerializerProvider provider)
      throws IOException {
    if (_serializer != null) {
      return _serializer;
    }
    JsonSerializer<Object> known = _dynamicSerializers.serializerFor(value.getClass());
    return known != null
        ? known
        : _findAndAddDynamic(_dynamicSerializers, value.getClass(), provider);
  }
}
