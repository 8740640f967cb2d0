package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.io.IOException;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A leaf that Jackson or the application converts, such as a date, a cipher's text or a module's
 * collection. It is judged alone: what is read must encode to what was stored.
 */
final class ConvertedShape extends Shape {
  interface Writer {
    void write(Object value, JsonGenerator json, SerializerProvider provider) throws IOException;
  }

  /** It is also called for JSON's null. */
  interface Reader {
    @Nullable Object read(JsonParser json, DeserializationContext context) throws IOException;
  }

  private final String kind;
  final JavaType declared;
  private final Writer writer;
  private final Reader reader;

  /** Whether a scalar is the id of an object that is stored, and checked, in another place. */
  private final boolean refers;

  /** Its class's code gets these last, so that no stored field replaces what it has moved. */
  private final List<String> retired;

  /** Finds what it holds. That is only asked once a table is opened. */
  Supplier<Outline> inside = () -> this;

  /** That of a time, if it has one. */
  @Nullable String pattern;

  private volatile @Nullable Outline outline;

  ConvertedShape(String kind, JavaType type, Writer writer, Reader reader, boolean refers) {
    declared = type;
    this.kind = kind;
    this.writer = writer;
    this.reader = reader;
    this.refers = refers;
    retired = ListedFields.of(type.getRawClass()).retired();
  }

  @Override
  void write(Encoding out, Object value) throws IOException {
    Object outer = Callbacks.enter(out);
    try {
      writer.write(value, out.json, out.provider());
    } finally {
      Callbacks.enter(outer);
    }
  }

  @Override
  @Nullable Object read(Decoding in, JsonToken token) throws IOException {
    if (in.checked || (refers && token.isScalarValue())) {
      return retired.isEmpty() || token.isScalarValue()
          ? convert(in, in.json)
          : convert(in, Node.read(in.json));
    }
    Node stored = Node.read(in.json);
    Object value = stored.isScalar() ? convert(in, in.json) : convert(in, stored);
    if (value == null || !stored.isWrittenAs(in.binding.write(this, value, null, in.echoes()))) {
      new LeafCheck(in).judge(this, stored, value);
    }
    in.forgetEchoes();
    return value;
  }

  @Override
  @Nullable Object readNull(Decoding in) throws IOException {
    Object value = convert(in, in.json);
    if (value != null && !in.checked) {
      new LeafCheck(in).judge(this, Node.read(in.json), value);
    }
    return value;
  }

  @Nullable Object convert(Decoding in, Node stored) throws IOException {
    try (JsonParser json = in.binding.parse(stored.endingWith(retired).toBytes())) {
      json.nextToken();
      return convert(in, json);
    }
  }

  private @Nullable Object convert(Decoding in, JsonParser json) throws IOException {
    Object outer = Callbacks.enter(in);
    int carriers = in.carriers;
    try {
      Object value = reader.read(json, in.context());
      if (in.carriers != carriers) {
        throw in.cannotMoveOut();
      }
      return value;
    } finally {
      Callbacks.enter(outer);
    }
  }

  @Override
  Outline outline() {
    Outline known = outline;
    if (known == null) {
      known = inside.get();
      outline = known;
    }
    return known;
  }

  @Override
  public String takes() {
    return pattern == null ? Takes.scalar(declared.getRawClass()) : Takes.PATTERN + pattern;
  }

  @Override
  public String kind() {
    return kind;
  }

  @Override
  public List<String> retiredByLeaf() {
    return retired;
  }

  @Override
  public boolean open() {
    return true;
  }
}
