package dev.leasehold.internal.index;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.List;
import java.util.Set;

/** Refuses an index that could only stay empty, or would not sort as its user expects. */
public final class FieldCheck {
  private static final Set<String> UNSORTED =
      Set.of("list", "set", "map", "unordered-map", "object", "row", "bytes", "Duration", "Period");

  /** What may hold any member. */
  private static final Set<String> OPEN = Set.of("map", "unordered-map", "any", "converted");

  private FieldCheck() {}

  /** Throws {@link IllegalArgumentException} unless the codec can write each of the fields. */
  public static void require(Definition index, Codec<?> codec) {
    if (!codec.kind().equals(JsonCodec.KIND) && !codec.kind().equals(Codecs.bytes().kind())) {
      throw new IllegalArgumentException(
          "Only JSON can be indexed, and the table %s is opened with a codec of the kind '%s'"
              .formatted(index.table(), codec.kind()));
    }
    if (VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json) {
      for (Definition.Field field : index.fields()) {
        if (field.paths().stream().noneMatch(path -> maySort(json.outline(), path))) {
          throw new IllegalArgumentException(
              "%s has no field '%s' that is a number, a text, a boolean, an enum, a date or a time"
                  .formatted(json.type().getTypeName(), field));
        }
      }
    }
  }

  private static boolean maySort(Outline outline, List<String> path) {
    if (path.isEmpty()) {
      return !UNSORTED.contains(outline.kind());
    }
    String name = path.get(0);
    if (outline.kind().equals("one-of")) {
      return outline.typeProperty() == null
          || name.equals(outline.typeProperty())
          || outline.members().stream().anyMatch(subtype -> maySort(subtype.value(), path));
    }
    return outline.members().stream()
        .filter(member -> member.name().equals(name))
        .findAny()
        .map(member -> maySort(member.value(), path.subList(1, path.size())))
        .orElse(OPEN.contains(outline.kind()) || outline.isPartial());
  }
}
