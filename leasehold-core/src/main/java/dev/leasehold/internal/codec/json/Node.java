package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import dev.leasehold.CodecException;
import dev.leasehold.Limits;
import dev.leasehold.internal.codec.Digest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A JSON tree that remembers which Java object wrote each of its objects and arrays. Numbers stay
 * as their text: a double would round them, and a decimal has no minus zero.
 */
final class Node {
  enum Kind {
    OBJECT,
    ARRAY,
    TEXT,
    NUMBER,
    TRUTH,
    NULL
  }

  /** For all JSON that passes through no mapper. It never holds an application's class. */
  static final JsonFactory FACTORY = newFactory();

  private static final int MAX_SCANNED_FIELDS = 8;

  final Kind kind;

  /** Its name in the object that holds it, or "" in an array and at the root. */
  final String name;

  final String text;
  final List<Node> children;
  @Nullable Object source;

  private @Nullable Map<String, Node> byName;
  private long digest;

  private Node(Kind kind, String name, String text, List<Node> children) {
    this.kind = kind;
    this.name = name;
    this.text = text;
    this.children = children;
  }

  /** Jackson writes names and numbers of any length, so it must read them too. */
  static JsonFactory newFactory() {
    return JsonFactory.builder()
        .streamReadConstraints(
            StreamReadConstraints.builder()
                .maxNameLength(Limits.MAX_VALUE_BYTES)
                .maxNumberLength(Limits.MAX_VALUE_BYTES)
                .build())
        .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
        // Players choose map keys. If many collide, the table of names is dropped, and no read
        // fails.
        .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
        .build();
  }

  /** Parses JSON, given the sources of its objects and arrays by the offsets at which they end. */
  static Node parse(byte[] json, Map<Long, Object> sources) throws IOException {
    try (JsonParser in = FACTORY.createParser(json)) {
      in.nextToken();
      return parse(in, "", sources);
    }
  }

  /** Parses JSON that this library has written. */
  static Node parse(String json) {
    try {
      return parse(json.getBytes(StandardCharsets.UTF_8), Map.of());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Reads the value that starts with a parser's current token. */
  static Node read(JsonParser in) throws IOException {
    return parse(in, "", Map.of());
  }

  /**
   * Reads an object or an array of which a parser has come no further than the first value's start.
   */
  static Node resume(JsonParser in, JsonToken start) throws IOException {
    boolean object = start == JsonToken.START_OBJECT;
    Node node = new Node(object ? Kind.OBJECT : Kind.ARRAY, "", "", new ArrayList<>());
    for (JsonToken token = in.currentToken(); !token.isStructEnd(); token = in.nextToken()) {
      String name = object ? in.currentName() : "";
      if (token == JsonToken.FIELD_NAME) {
        in.nextToken();
      }
      node.children.add(parse(in, name, Map.of()));
    }
    return node;
  }

  private static Node parse(JsonParser in, String name, Map<Long, Object> sources)
      throws IOException {
    JsonToken token = in.currentToken();
    if (!token.isStructStart()) {
      return new Node(kindOf(token), name, in.getText(), List.of());
    }
    boolean object = token == JsonToken.START_OBJECT;
    Node node = new Node(object ? Kind.OBJECT : Kind.ARRAY, name, "", new ArrayList<>());
    while (!in.nextToken().isStructEnd()) {
      String childName = "";
      if (object) {
        childName = in.currentName();
        in.nextToken();
      }
      node.children.add(parse(in, childName, sources));
    }
    if (!sources.isEmpty()) {
      node.source = sources.get(in.currentLocation().getByteOffset());
      // A wrapper that names a subtype has the same source as the object inside it.
      if (node.children.size() == 1 && node.children.get(0).source == node.source) {
        node.source = null;
      }
    }
    return node;
  }

  private static Kind kindOf(JsonToken token) {
    if (token.isNumeric()) {
      return Kind.NUMBER;
    }
    if (token.isBoolean()) {
      return Kind.TRUTH;
    }
    return token == JsonToken.VALUE_NULL ? Kind.NULL : Kind.TEXT;
  }

  boolean isScalar() {
    return kind != Kind.OBJECT && kind != Kind.ARRAY;
  }

  /** Whether it is null, false, zero, or text or a container with nothing in it. */
  boolean isEmpty() {
    return children.isEmpty()
        && (kind == Kind.TEXT ? text.isEmpty() : text.matches("|null|false|0|0\\.0"));
  }

  /** Returns the class that wrote it, or {@code Object} if its serializer did not say. */
  Class<?> type() {
    return source == null ? Object.class : source.getClass();
  }

  @Nullable Node field(String wanted) {
    if (children.size() <= MAX_SCANNED_FIELDS) {
      for (Node child : children) {
        if (child.name.equals(wanted)) {
          return child;
        }
      }
      return null;
    }
    if (byName == null) {
      byName =
          children.stream().collect(Collectors.toMap(c -> c.name, c -> c, (one, last) -> last));
    }
    return byName.get(wanted);
  }

  /** Returns a digest of what it held when first asked, but not of the order of fields or sets. */
  long digest() {
    if (digest == 0) {
      long sum = Digest.mix(kind.ordinal(), Digest.ofText(text));
      if (kind == Kind.ARRAY && !(source instanceof Set)) {
        for (Node child : children) {
          sum = Digest.mix(sum, child.digest());
        }
      } else {
        sum += digestOf(children);
      }
      digest = sum;
    }
    return digest;
  }

  /** Returns it and all that is inside it. */
  Stream<Node> all() {
    return Stream.concat(Stream.of(this), children.stream().flatMap(Node::all));
  }

  /** Returns a digest of some fields and their names, in any order. */
  private static long digestOf(List<Node> fields) {
    long sum = 0;
    for (Node field : fields) {
      sum += Digest.mix(Digest.ofText(field.name), field.digest());
    }
    return sum;
  }

  /** Returns the same under another name. */
  Node named(String other) {
    Node renamed = new Node(kind, other, text, children);
    renamed.source = source;
    return renamed;
  }

  private Node holding(List<Node> others) {
    return new Node(kind, name, text, others);
  }

  /** Returns a copy with another node in the place of one. */
  Node replacing(Node one, Node other) {
    return equals(one)
        ? other
        : holding(children.stream().map(c -> c.replacing(one, other)).toList());
  }

  /** Returns an object with these of its fields after the others. Any other node stays as it is. */
  Node endingWith(List<String> names) {
    if (kind != Kind.OBJECT || names.isEmpty()) {
      return this;
    }
    return holding(
        children.stream().sorted(Comparator.comparing(c -> names.contains(c.name))).toList());
  }

  /** Whether it is a chosen set or map, with enough parts to have an order. */
  boolean isSortable(Predicate<Object> chosen) {
    return children.size() > 1
        && source != null
        && (source instanceof Map || (source instanceof Set && kind == Kind.ARRAY))
        && chosen.test(source);
  }

  /** Returns a copy in which the chosen sets and maps are sorted, at any depth. */
  Node sorting(Predicate<Object> chosen) {
    Stream<Node> parts = children.stream().map(child -> child.sorting(chosen));
    if (isSortable(chosen)) {
      parts =
          source instanceof Map
              ? parts.sorted(Comparator.comparing(entry -> entry.name))
              : parts.sorted(Comparator.comparing(Node::toBytes, Arrays::compare));
    }
    return holding(parts.toList());
  }

  byte[] toBytes() {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = FACTORY.createGenerator(bytes)) {
      write(out);
    } catch (IOException e) {
      throw new CodecException("The value cannot be written as JSON: " + e.getMessage(), e);
    }
    return bytes.toByteArray();
  }

  String toJson() {
    return new String(toBytes(), StandardCharsets.UTF_8);
  }

  /** Whether some JSON is exactly what it would be written as. */
  boolean isWrittenAs(byte[] json) {
    int quotes = kind == Kind.TEXT ? 1 : 0;
    boolean same =
        isScalar()
            && json.length == text.length() + 2 * quotes
            && (json[0] == '"') == (kind == Kind.TEXT);
    for (int i = 0; same && i < text.length(); i++) {
      same = json[i + quotes] == text.charAt(i) && text.charAt(i) != '\\';
    }
    return same || Arrays.equals(json, toBytes());
  }

  void write(JsonGenerator out) throws IOException {
    switch (kind) {
      case OBJECT -> {
        out.writeStartObject();
        writeContents(out);
        out.writeEndObject();
      }
      case ARRAY -> {
        out.writeStartArray();
        writeContents(out);
        out.writeEndArray();
      }
      case TEXT -> out.writeString(text);
      default -> out.writeRawValue(text);
    }
  }

  void writeContents(JsonGenerator out) throws IOException {
    for (Node child : children) {
      if (kind == Kind.OBJECT) {
        out.writeFieldName(child.name);
      }
      child.write(out);
    }
  }
}
