package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Comparison;
import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/** Takes the order out of a set or a map that a getter shows as something else, such as a list. */
final class ShownSets {
  private ShownSets() {}

  /** Returns what stands for a field in a fingerprint. {@code shown} is what it was written as. */
  static Node withoutOrder(Property property, Object holder, Node shown) throws IOException {
    if (property.getter == null || property.backing.size() != 1) {
      return shown;
    }
    Object state = Structure.read(property.backing.get(0), holder);
    Collection<?> parts =
        state instanceof Map<?, ?> map
            ? map.values()
            : state instanceof Set<?> set ? set : Set.of();
    if (state == null || parts.size() < 2) {
      return shown;
    }
    if (state instanceof Set
        && shown.kind == Node.Kind.ARRAY
        && property.valueIn(holder) instanceof Collection<?> given
        && new HashSet<>(parts).equals(new HashSet<>(given))) {
      shown.source = state;
      return shown;
    }
    // The order of what is shown may say something that its parts do not, such as a map's keys.
    OptionalLong digest =
        Contents.isUnordered(state)
            ? Digest.ofFieldsInUse(state, Comparison.ALL_FIELDS, true)
            : OptionalLong.empty();
    return digest.isEmpty()
        ? shown
        : Node.parse(Long.toString(digest.getAsLong()).getBytes(StandardCharsets.UTF_8), Map.of())
            .named(shown.name);
  }
}
