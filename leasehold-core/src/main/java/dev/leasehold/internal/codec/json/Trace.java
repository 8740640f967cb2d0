package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.JsonGeneratorDelegate;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A value's JSON as this build writes it, with the Java object behind each JSON object and array.
 * Jackson's serializers tell their generator what they write, so this works with any mapper.
 */
final class Trace {
  interface Opener {
    JsonGenerator open(OutputStream bytes) throws IOException;
  }

  interface Writing {
    void to(JsonGenerator out, @Nullable Object value) throws IOException;
  }

  final @Nullable Object value;
  final Map<Long, Object> sourcesByEnd = new HashMap<>();
  final ByteArrayOutputStream json = new ByteArrayOutputStream();

  Trace(@Nullable Object value, Opener opener, Writing writing) throws IOException {
    this.value = value;
    try (Recorder recorder = new Recorder(opener.open(json))) {
      writing.to(recorder, value);
    }
  }

  /**
   * Parses what has been written.
   *
   * @param isRootOfValue the outermost object counts as the value's, even if a part of it wrote
   *     that
   */
  Node tree(boolean isRootOfValue) throws IOException {
    Node root = Node.parse(json.toByteArray(), sourcesByEnd);
    boolean wrapper = root.children.size() == 1 && root.children.get(0).source == value;
    if (root.kind == Node.Kind.OBJECT && !wrapper && (root.source == null || isRootOfValue)) {
      root.source = value;
    }
    return root;
  }

  private final class Recorder extends JsonGeneratorDelegate {
    private final List<@Nullable Object> open = new ArrayList<>();

    Recorder(JsonGenerator out) {
      super(out, false);
    }

    @Override
    public void writeStartObject() throws IOException {
      writeStartObject(null);
    }

    @Override
    public void writeStartObject(@Nullable Object source) throws IOException {
      super.writeStartObject(source);
      open.add(source);
    }

    @Override
    public void writeStartObject(Object source, int size) throws IOException {
      writeStartObject(source);
    }

    @Override
    public void writeEndObject() throws IOException {
      // An unwrapped property replaces the current value, so the first one named counts.
      Object named = open.remove(open.size() - 1);
      Object source = named != null ? named : currentValue();
      super.writeEndObject();
      record(source);
    }

    @Override
    public void writeEndArray() throws IOException {
      Object source = currentValue();
      super.writeEndArray();
      record(source);
    }

    @Override
    public void writeArray(int[] array, int offset, int length) throws IOException {
      super.writeArray(array, offset, length);
      record(array);
    }

    @Override
    public void writeArray(long[] array, int offset, int length) throws IOException {
      super.writeArray(array, offset, length);
      record(array);
    }

    @Override
    public void writeArray(double[] array, int offset, int length) throws IOException {
      super.writeArray(array, offset, length);
      record(array);
    }

    private void record(@Nullable Object source) {
      if (source != null) {
        sourcesByEnd.put((long) json.size() + getOutputBuffered(), source);
      }
    }
  }
}
