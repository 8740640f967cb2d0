package dev.leasehold.internal.index;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.json.FieldValues;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.version.VersionedCodec;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Refuses an index that could only stay empty, or would not sort as its user expects. */
public final class FieldCheck {
  private static final Set<String> UNSORTED =
      Set.of("list", "set", "map", "unordered-map", "object", "row", "bytes", "Duration", "Period");

  /** What may hold any member. */
  private static final Set<String> OPEN = Set.of("map", "unordered-map", "any", "converted");

  private static final Set<String> NUMBERS = Set.of("number", "float", "any", "converted");

  private FieldCheck() {}

  /** Does as {@link #require}, and the first field must be a number. */
  public static void requireScore(Definition ranking, Codec<?> codec) {
    require(ranking, codec);
    Definition.Field score = ranking.fields().get(0);
    if (VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json
        && score.paths().stream()
            .noneMatch(path -> mayHold(json.outline(), path, NUMBERS::contains))) {
      throw new IllegalArgumentException(
          "A ranking's first field must be a number, and '" + score + "' is not");
    }
  }

  /** Throws {@link IllegalArgumentException} unless the codec can write each of the fields. */
  public static void require(Definition index, Codec<?> codec) {
    if (!codec.kind().equals(JsonCodec.KIND) && !codec.kind().equals(Codecs.bytes().kind())) {
      throw new IllegalArgumentException(
          "Only JSON can be indexed, and the table %s is opened with a codec of the kind '%s'"
              .formatted(index.table(), codec.kind()));
    }
    if (VersionedCodec.plainOf(codec) instanceof JsonCodec<?> json) {
      for (Definition.Field field : index.fields()) {
        if (field.paths().stream()
            .noneMatch(path -> mayHold(json.outline(), path, kind -> !UNSORTED.contains(kind)))) {
          throw new IllegalArgumentException(
              "%s has no field '%s' that is stored by name, and is a number, a text, a boolean, an enum, a date or a time"
                  .formatted(json.type().getTypeName(), field));
        }
        String obstacle = new FieldSurvey(json, field).obstacle();
        if (obstacle != null) {
          throw new IllegalArgumentException(
              "The field '%s' cannot be sorted, since %s".formatted(field, obstacle));
        }
      }
    }
  }

  private static boolean mayHold(Outline outline, List<String> path, Predicate<String> kinds) {
    if (path.isEmpty()) {
      return kinds.test(outline.kind());
    }
    String name = path.get(0);
    if (outline.kind().equals("one-of")) {
      List<String> rest = path.subList(FieldValues.isWrapped(outline) ? 1 : 0, path.size());
      return name.equals(outline.typeProperty())
          || outline.members().isEmpty()
          || FieldValues.subtypesAt(outline, path).stream()
              .anyMatch(subtype -> mayHold(subtype.value(), rest, kinds));
    }
    if (outline.kind().equals("row")) {
      return false;
    }
    return outline.members().stream()
        .filter(member -> member.name().equals(name) || member.aliases().contains(name))
        .findAny()
        .map(member -> mayHold(member.value(), path.subList(1, path.size()), kinds))
        .orElse(OPEN.contains(outline.kind()) || outline.isPartial());
  }
}
