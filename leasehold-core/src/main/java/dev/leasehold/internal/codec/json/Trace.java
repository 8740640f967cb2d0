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
record Trace(Object value, byte[] json, Map<Long, Object> sourcesByEnd) {
  interface Opener {
    JsonGenerator open(OutputStream bytes) throws IOException;
  }

  interface Writing {
    void to(JsonGenerator out) throws IOException;
  }

  static Trace of(Object value, Opener opener, Writing writing) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    Recorder recorder = new Recorder(opener.open(bytes), bytes);
    try (recorder) {
      writing.to(recorder);
    }
    return new Trace(value, bytes.toByteArray(), recorder.sourcesByEnd);
  }

  Node tree() throws IOException {
    Node root = Node.parse(json, sourcesByEnd);
    boolean wrapper = root.children.size() == 1 && root.children.get(0).source == value;
    if (root.kind == Node.Kind.OBJECT && !wrapper) {
      root.source = value;
    }
    return root;
  }

  private static final class Recorder extends JsonGeneratorDelegate {
    private final ByteArrayOutputStream flushed;
    private final Map<Long, Object> sourcesByEnd = new HashMap<>();
    private final List<@Nullable Object> open = new ArrayList<>();

    Recorder(JsonGenerator out, ByteArrayOutputStream flushed) {
      super(out, false);
      this.flushed = flushed;
    }

    @Override
    public void writeStartObject() throws IOException {
      super.writeStartObject();
      open.add(null);
    }

    @Override
    public void writeStartObject(Object source) throws IOException {
      super.writeStartObject(source);
      open.add(source);
    }

    @Override
    public void writeStartObject(Object source, int size) throws IOException {
      super.writeStartObject(source, size);
      open.add(source);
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

    private void record(@Nullable Object source) {
      if (source != null) {
        sourcesByEnd.put((long) flushed.size() + getOutputBuffered(), source);
      }
    }
  }
}
