package dev.leasehold.internal.codec.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.SerializerProvider;
import java.util.Deque;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One writing of a value. */
final class Encoding {
  final Binding binding;
  final JsonGenerator json;
  final @Nullable TableView view;

  /**
   * While a converted leaf is judged: what was stored for each object inside it, each time that it
   * was met. They have been checked as they were read, so that is written in their places.
   */
  final Map<Object, Deque<Node>> echoes;

  /** Whether it only makes a fingerprint, which leaves out all that 0.7.2 did. */
  boolean isRequest;

  /** Whether a serializer has handed this part back. */
  boolean isInLeaf;

  private @Nullable SerializerProvider provider;

  Encoding(
      Binding binding,
      JsonGenerator json,
      @Nullable TableView view,
      Map<Object, Deque<Node>> echoes) {
    this.binding = binding;
    this.json = json;
    this.view = view;
    this.echoes = echoes;
  }

  /** Goes on where Jackson is writing a converted leaf. */
  Encoding within(JsonGenerator other, SerializerProvider its) {
    Encoding inner = new Encoding(binding, other, null, echoes);
    inner.provider = its;
    inner.isInLeaf = true;
    inner.isRequest = isRequest;
    return inner;
  }

  /** One serves the whole value, since it numbers the objects that have ids. */
  SerializerProvider provider() {
    if (provider == null) {
      provider = binding.mapped().mapper.getSerializerProviderInstance();
    }
    return provider;
  }
}
