package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.deser.impl.ObjectIdReader;
import com.fasterxml.jackson.databind.deser.impl.ReadableObjectId;
import com.fasterxml.jackson.databind.ser.impl.ObjectIdWriter;
import com.fasterxml.jackson.databind.ser.impl.WritableObjectId;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * The ids that {@code JsonIdentityInfo} gives the objects of one class. Jackson keeps the lists.
 */
record ObjectIds(ObjectIdWriter writer, ObjectIdReader reader) {
  /** Writes only the id of an object that has been written before, and returns whether it has. */
  boolean writeReference(Encoding out, Object value) throws IOException {
    return find(out, value).writeAsId(out.json, out.provider(), writer);
  }

  void writeField(Encoding out, Object value) throws IOException {
    WritableObjectId id = find(out, value);
    id.generateId(value);
    id.writeAsField(out.json, out.provider(), writer);
  }

  private WritableObjectId find(Encoding out, Object value) {
    return out.provider().findObjectId(value, writer.generator);
  }

  String name() {
    return reader.propertyName.getSimpleName();
  }

  @Nullable Object readId(Decoding in) throws IOException {
    return in.json.hasToken(JsonToken.VALUE_NULL)
        ? null
        : reader.readObjectReference(in.json, in.context());
  }

  Object readReference(Decoding in) throws IOException {
    Object known = find(in, readId(in)).resolve();
    if (known == null) {
      throw new IOException("an id stands for no object that has been read");
    }
    return known;
  }

  void bind(Decoding in, Object id, Object value) throws IOException {
    find(in, id).bindItem(value);
  }

  private ReadableObjectId find(Decoding in, @Nullable Object id) {
    return in.context().findObjectId(id, reader.generator, reader.resolver);
  }
}
