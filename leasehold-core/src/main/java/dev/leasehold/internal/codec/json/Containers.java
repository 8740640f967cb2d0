package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.FrozenList;
import java.io.IOException;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The forms of lists, sets and maps. What they read cannot be modified, and keeps its order. */
final class Containers {
  private Containers() {}

  /** Returns null for a type that only the mapper can bind. */
  static @Nullable Form of(Type raw, @Nullable Form key, Form content) {
    if (raw == List.class || raw == Set.class) {
      return new Elements(raw == Set.class, content);
    }
    return key instanceof Leaf name && name.isKey() ? new Entries(name, content) : null;
  }

  static Collection<?> frozen(boolean set, @Nullable Object[] elements) {
    FrozenList<?> list = new FrozenList<>(elements);
    return set ? Collections.unmodifiableSet(new LinkedHashSet<>(list)) : list;
  }

  private static final class Elements extends Form {
    private final boolean set;
    private final Form element;

    Elements(boolean set, Form element) {
      this.set = set;
      this.element = element;
    }

    @Override
    void write(JsonGenerator out, Object value) throws IOException {
      out.writeStartArray(value);
      for (Object each : set ? (Set<?>) value : (List<?>) value) {
        element.writeOrNull(out, each);
      }
      out.writeEndArray();
    }

    @Override
    Object read(Input in, JsonToken token) throws IOException {
      expect(token == JsonToken.START_ARRAY);
      List<@Nullable Object> elements = new ArrayList<>();
      for (JsonToken next; (next = in.parser.nextToken()) != JsonToken.END_ARRAY; ) {
        elements.add(element.readOrNull(in, next));
      }
      Collection<?> read = frozen(set, elements.toArray());
      in.exact &= read.size() == elements.size();
      return read;
    }

    /** A list that a write has passed on untouched is not copied again. */
    @Override
    Object copy(Object value) throws IOException {
      if (value instanceof FrozenList<?> list && list.isDeeplyImmutable()) {
        return value;
      }
      @Nullable Object[] elements =
          new ArrayList<@Nullable Object>((Collection<?>) value).toArray();
      for (int i = 0; i < elements.length; i++) {
        elements[i] = element.copyOrNull(elements[i]);
      }
      return frozen(set, elements);
    }
  }

  private static final class Entries extends Form {
    private final Leaf key;
    private final Form content;

    Entries(Leaf key, Form content) {
      this.key = key;
      this.content = content;
    }

    @Override
    void write(JsonGenerator out, Object value) throws IOException {
      out.writeStartObject(value);
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        if (entry.getKey() == null) {
          throw new IOException("a map's key is null");
        }
        out.writeFieldName(key.print(entry.getKey()));
        content.writeOrNull(out, entry.getValue());
      }
      out.writeEndObject();
    }

    @Override
    Object read(Input in, JsonToken token) throws IOException {
      expect(token == JsonToken.START_OBJECT);
      Map<Object, @Nullable Object> map = new LinkedHashMap<>();
      while (in.parser.nextToken() != JsonToken.END_OBJECT) {
        map.put(key.parse(in.parser.currentName()), content.readOrNull(in, in.parser.nextToken()));
      }
      return Collections.unmodifiableMap(map);
    }

    @Override
    Object copy(Object value) throws IOException {
      Map<Object, @Nullable Object> map = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
        map.put(entry.getKey(), content.copyOrNull(entry.getValue()));
      }
      return Collections.unmodifiableMap(map);
    }
  }
}
