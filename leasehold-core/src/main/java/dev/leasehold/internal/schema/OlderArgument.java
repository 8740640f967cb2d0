package dev.leasehold.internal.schema;

import dev.leasehold.Codec;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.Line.Note;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A procedure's argument from a build that lacks some of its fields. An object in it may be that
 * build's copy of a stored one, and code that puts the copy in place of the original would lose
 * those fields. So the procedure must leave each of them that is set in one of its keys.
 */
public final class OlderArgument {
  private record Lacked(@Nullable Class<?> type, String name) {}

  /** A field that the argument lacks, as it is set in one stored object. */
  public record Setting(@Nullable Class<?> type, String name, String json) {}

  private final Set<Lacked> lacked = new HashSet<>();

  public OlderArgument(JsonCodec<?> codec, byte[] bytes) {
    BuildFields build = new BuildFields(codec);
    for (StoredFields.Lack lack : new StoredFields(build.entry, bytes).lacks) {
      Line line = lack.line();
      if (!line.notes().contains(Note.LEFT_OUT) && !line.kinds().contains(BuildFields.COMPUTED)) {
        lacked.add(new Lacked(typeAt(build, lack.place()), line.name()));
      }
    }
  }

  /** Returns what a value has set of those fields, once for each object. */
  public List<Setting> setIn(Codec<?> codec, byte @Nullable [] value) {
    List<Setting> settings = new ArrayList<>();
    if (value != null && !lacked.isEmpty() && codec instanceof JsonCodec<?> json) {
      BuildFields build = new BuildFields(json);
      StoredFields stored = new StoredFields(build.entry, value);
      for (StoredFields.Field field : stored.fields) {
        Lacked which = new Lacked(typeAt(build, field.place()), field.span().name());
        if (lacked.contains(which) && stored.isSet(field)) {
          settings.add(new Setting(which.type, which.name, stored.json(field)));
        }
      }
    }
    return settings;
  }

  private static @Nullable Class<?> typeAt(BuildFields build, int place) {
    Outline outline = Objects.requireNonNull(build.outline(place));
    return outline.type();
  }
}
