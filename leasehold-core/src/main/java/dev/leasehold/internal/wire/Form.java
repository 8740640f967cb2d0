package dev.leasehold.internal.wire;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a type is written, as its declaration says. So a change to a record's components changes what
 * is sent and stored.
 *
 * <ul>
 *   <li>A record is its components, in order, and a list is its size and its items.
 *   <li>A number takes as few bytes as it needs, unless it is {@link Fixed}.
 *   <li>A constant is its ordinal, and what may be null starts with a flag.
 *   <li>A class with a static {@code put(Buffer, T)} and {@code get(Buffer)} writes itself.
 * </ul>
 */
sealed interface Form {
  void put(Buffer out, Object value) throws ReflectiveOperationException;

  Object get(Buffer in) throws ReflectiveOperationException;

  private static Form of(AnnotatedType declared, boolean fixed)
      throws ReflectiveOperationException {
    if (declared instanceof AnnotatedParameterizedType list) {
      return new OfList(of(list.getAnnotatedActualTypeArguments()[0], fixed));
    }
    Class<?> type = (Class<?>) declared.getType();
    if (type == long.class || type == Long.class) {
      return fixed ? Plain.LONG : Plain.SHORTENED_LONG;
    } else if (type == int.class || type == Integer.class) {
      return fixed ? Plain.INT : Plain.SHORTENED_INT;
    } else if (type == boolean.class) {
      return Plain.BOOLEAN;
    } else if (type == String.class) {
      return Plain.STRING;
    } else if (type == byte[].class) {
      return Plain.BYTES;
    } else if (type.isEnum()) {
      return new OfEnum(List.of(type.getEnumConstants()));
    }
    try {
      Method put = type.getDeclaredMethod("put", Buffer.class, type);
      Method get = type.getDeclaredMethod("get", Buffer.class);
      Method.setAccessible(new Method[] {put, get}, true);
      return new Own(put, get);
    } catch (NoSuchMethodException none) {
      return ofRecord(type);
    }
  }

  static Form ofRecord(Class<?> type) throws ReflectiveOperationException {
    List<Class<?>> types = new ArrayList<>();
    List<Part> parts = new ArrayList<>();
    for (RecordComponent component : type.getRecordComponents()) {
      Field field = type.getDeclaredField(component.getName());
      field.setAccessible(true);
      AnnotatedType declared = component.getAnnotatedType();
      boolean fixed =
          type.isAnnotationPresent(Fixed.class) || component.isAnnotationPresent(Fixed.class);
      types.add(component.getType());
      parts.add(new Part(field, of(declared, fixed), declared.isAnnotationPresent(Nullable.class)));
    }
    Constructor<?> constructor = type.getDeclaredConstructor(types.toArray(new Class<?>[0]));
    constructor.setAccessible(true);
    return new OfRecord(parts, constructor);
  }

  enum Plain implements Form {
    SHORTENED_LONG,
    SHORTENED_INT,
    LONG,
    INT,
    BOOLEAN,
    STRING,
    BYTES;

    @Override
    public void put(Buffer out, Object value) {
      switch (this) {
        case SHORTENED_LONG, SHORTENED_INT -> Wire.putNumber(out, ((Number) value).longValue());
        case LONG -> out.writeLong((Long) value);
        case INT -> out.writeInt((Integer) value);
        case BOOLEAN -> out.writeBoolean((Boolean) value);
        case STRING -> Wire.putString(out, (String) value);
        case BYTES -> Wire.putBytes(out, (byte[]) value);
      }
    }

    @Override
    public Object get(Buffer in) {
      return switch (this) {
        case SHORTENED_LONG -> Wire.getNumber(in);
        case SHORTENED_INT -> Math.toIntExact(Wire.getNumber(in));
        case LONG -> in.readLong();
        case INT -> in.readInt();
        case BOOLEAN -> in.readBoolean();
        case STRING -> Wire.getString(in);
        case BYTES -> Wire.getBytes(in);
      };
    }
  }

  record OfEnum(List<Object> constants) implements Form {
    @Override
    public void put(Buffer out, Object value) {
      out.writeByte(((Enum<?>) value).ordinal());
    }

    @Override
    public Object get(Buffer in) {
      return Wire.getEnum(in, constants);
    }
  }

  record OfList(Form item) implements Form {
    @Override
    public void put(Buffer out, Object value) throws ReflectiveOperationException {
      Wire.putNumber(out, ((List<?>) value).size());
      for (Object each : (List<?>) value) {
        item.put(out, each);
      }
    }

    @Override
    public Object get(Buffer in) throws ReflectiveOperationException {
      List<Object> items = new ArrayList<>();
      for (int left = Wire.getCount(in); left > 0; left--) {
        items.add(item.get(in));
      }
      return items;
    }
  }

  record Own(Method writer, Method reader) implements Form {
    @Override
    public void put(Buffer out, Object value) throws ReflectiveOperationException {
      writer.invoke(null, out, value);
    }

    @Override
    public Object get(Buffer in) throws ReflectiveOperationException {
      return reader.invoke(null, in);
    }
  }

  record Part(Field field, Form form, boolean optional) {}

  record OfRecord(List<Part> parts, Constructor<?> constructor) implements Form {
    @Override
    public void put(Buffer out, Object value) throws ReflectiveOperationException {
      for (Part part : parts) {
        Object held = part.field.get(value);
        if (part.optional) {
          out.writeBoolean(held != null);
        }
        if (held != null || !part.optional) {
          part.form.put(out, held);
        }
      }
    }

    @Override
    public Object get(Buffer in) throws ReflectiveOperationException {
      Object[] values = new Object[parts.size()];
      for (int i = 0; i < values.length; i++) {
        if (!parts.get(i).optional || in.readBoolean()) {
          values[i] = parts.get(i).form.get(in);
        }
      }
      return constructor.newInstance(values);
    }
  }
}
