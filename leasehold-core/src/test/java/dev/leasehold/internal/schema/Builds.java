package dev.leasehold.internal.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.util.List;

/** Builds that open one table in turn. JSON is spelt with single quotes. */
final class Builds {
  SchemaEntry entry = SchemaEntry.NONE;

  static Builds of(Class<?>... types) {
    return new Builds().then(types);
  }

  /** Starts from the entry that 0.8.0 wrote for an object with these lines. */
  static Builds after08(String lines) {
    Builds builds = new Builds();
    builds.entry =
        SchemaEntry.of(
            json(
                "{'format':1,'places':[[{'step':'VALUE','name':'','holds':1,'kinds':['object']}],["
                    + lines
                    + "]]}"));
    return builds;
  }

  Builds then(Class<?>... types) {
    List.of(types).forEach(this::open);
    return this;
  }

  <V> Codec<V> open(Class<V> type) {
    return open(Codecs.json(type));
  }

  @SuppressWarnings("unchecked")
  <V> Codec<V> open(Codec<V> codec) {
    TableSchema schema = new TableSchema("t", (JsonCodec<V>) codec);
    entry = SchemaEntry.of(schema.addedTo(entry).toBytes());
    schema.learn(entry);
    assertThat(schema.addedTo(entry)).as("a second start of " + codec).isEqualTo(entry);
    return (Codec<V>) schema.codec;
  }

  <V> V read(Class<V> build, String stored) {
    return Value.of(json(stored)).decodeWhole(open(build));
  }

  <V> String write(Class<V> build, V value) {
    return text(Value.encode(open(build), value).bytes());
  }

  <V> String rewrite(Class<V> build, String stored) {
    return write(build, read(build, stored));
  }

  void refuses(Class<?> build, String... words) {
    assertThatThrownBy(() -> open(build))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll(words);
  }

  static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  static String text(byte[] json) {
    return new String(json, UTF_8).replace('"', '\'');
  }
}
