package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.internal.codec.Contents;
import java.io.IOException;
import java.lang.reflect.Member;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A map whose keys are scalars. */
final class MapShape extends Shape {
  private final ScalarShape key;
  final Shape content;

  /** Is null for a record's map, which cannot be modified and keeps its order. */
  private final @Nullable Supplier<Map<Object, @Nullable Object>> maker;

  private final Supplier<Shape> converted;

  MapShape(
      ScalarShape key,
      Shape content,
      @Nullable Supplier<Map<Object, @Nullable Object>> maker,
      Supplier<Shape> converted) {
    this.key = key;
    this.content = content;
    this.maker = maker;
    this.converted = converted;
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    out.json.writeStartObject(value);
    writeEntries(out, value);
    out.json.writeEndObject();
  }

  void writeEntries(Encoding out, Object value) throws IOException {
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
      if (entry.getKey() == null) {
        throw new IOException("a map's key is null");
      }
      out.json.writeFieldName(key.print(entry.getKey()));
      content.writeOrNull(out, entry.getValue());
    }
  }

  @Override
  @Nullable Object read(Decoding in, JsonToken token) throws IOException {
    if (token != JsonToken.START_OBJECT) {
      return converted.get().read(in, token);
    }
    Map<Object, @Nullable Object> map = unfinished();
    for (String name; (name = in.json.nextFieldName()) != null; ) {
      Object parsed = key.parse(name);
      Object own = parsed != null ? parsed : convertKey(in, name);
      int size = map.size();
      map.put(own, content.readOrNull(in, in.json.nextToken()));
      if (map.size() == size && !(own instanceof String)) {
        in.changed("its map takes two keys for one");
      }
    }
    return finished(map);
  }

  /** Jackson converts keys only as parts of a map, so it is given one with no other. */
  private Object convertKey(Decoding in, String name) throws IOException {
    Node entry = Node.parse("{\"\":null}");
    entry.children.replaceAll(field -> field.named(name));
    if (in.read(converted.get(), entry) instanceof Map<?, ?> one && one.size() == 1) {
      return one.keySet().iterator().next();
    }
    throw new IOException("a map's key is none of its type");
  }

  @Override
  Object copy(Object value) throws IOException {
    Map<Object, @Nullable Object> map = unfinished();
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) value).entrySet()) {
      map.put(entry.getKey(), content.copyOrNull(entry.getValue()));
    }
    return finished(map);
  }

  private Map<Object, @Nullable Object> unfinished() {
    return maker == null ? new LinkedHashMap<>() : maker.get();
  }

  private Object finished(Map<Object, @Nullable Object> map) {
    return maker == null ? Collections.unmodifiableMap(map) : map;
  }

  @Override
  Object empty() {
    return finished(unfinished());
  }

  @Override
  public String takes() {
    return Takes.KEYS + key.takes();
  }

  @Override
  public String kind() {
    return ContainerOutline.kindOf(true, Contents.keepsOrder(unfinished()));
  }

  @Override
  public List<EnumConstant> constants() {
    return key.constants();
  }

  @Override
  public List<Member> members() {
    return List.of(content.asMember(""));
  }
}
