package dev.leasehold.internal.codec.json;

import java.io.IOException;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A value that a write is about to encode, once {@link Inheritance} has placed unknown fields in
 * it.
 */
public final class Output {
  private final JsonCodec<?> codec;
  private final Node tree;
  final List<Spot> spots;

  Output(JsonCodec<?> codec, Object value, int cell) {
    this.codec = codec;
    try {
      tree = codec.trace(value).tree();
    } catch (IOException | IllegalArgumentException | ClassCastException e) {
      throw codec.failure("cannot be written as JSON", e);
    }
    spots = Spot.allOf(codec, tree, cell);
  }

  /** Returns its JSON. Call it once, after {@link Inheritance#resolve}. */
  public byte[] bytes() {
    IdentityHashMap<Node, @Nullable UnknownFields> unknown = new IdentityHashMap<>();
    spots.forEach(spot -> unknown.put(spot.node, spot.unknown));
    Map<String, Long> ids = codec.objectIds(tree.withUnknownFields(unknown::get));
    for (UnknownFields kept : unknown.values()) {
      if (kept != null && kept.referents() != UnknownFields.referents(kept.fields(), ids)) {
        throw kept.doubt();
      }
    }
    try {
      return tree.toBytes();
    } catch (IOException e) {
      throw codec.failure("cannot be written as JSON", e);
    }
  }
}
