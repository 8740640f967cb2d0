package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.Line.Step;
import dev.leasehold.internal.version.Layout;
import dev.leasehold.internal.version.VersionMark;
import java.io.IOException;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Says, without any classes, why no build of a table could use a value that an operator has
 * written.
 */
public final class ValueCheck {
  private static final int MOST_NAMED = 10;

  private final SchemaEntry entry;
  private final IdentityHashMap<Line, PartCheck> parts = new IdentityHashMap<>();

  private final Map<Integer, ValueCheck> versions = new ConcurrentHashMap<>();

  public ValueCheck(SchemaEntry entry) {
    this.entry = entry;
    int places = entry.isOfRelease08() ? 0 : entry.places().size();
    for (int place = 0; place < places; place++) {
      for (Line line : entry.at(place)) {
        if (line.isStored() && line.step() != Step.CONSTANT) {
          parts.put(line, new PartCheck(entry, place, line));
        }
      }
    }
  }

  /** Throws {@link CodecException} with the reason. A table with no entry takes any bytes. */
  public void require(String table, byte[] value) {
    if (table.equals(SchemaEntry.TABLE)) {
      requireEntry(value);
      return;
    }
    CodecException refusal = null;
    for (String kind : CodecKinds.of(entry)) {
      try {
        requireOfKind(table, kind, value);
        return;
      } catch (CodecException e) {
        refusal = e;
      }
    }
    if (refusal != null) {
      throw refusal;
    }
  }

  /** Only its own codec could judge a value of any other kind. */
  private void requireOfKind(String table, String kind, byte[] stored) {
    if (kind.equals(JsonCodec.KIND)) {
      requireJson(table, stored);
    }
    VersionMark.Split split = VersionMark.ofKind(kind).split(stored);
    byte[] value = split.body();
    if (kind.equals(JsonCodec.KIND)) {
      requireOfVersion(table, split.version(), value);
      return;
    }
    try {
      PlainCodecs.ofKind(kind).ifPresent(codec -> codec.decode(value));
    } catch (CodecException e) {
      throw new CodecException(
          "the table '%s' has a codec of the kind '%s', and %s"
              .formatted(table, kind, e.getMessage()),
          e);
    }
  }

  /** A version has only a layout if release 0.12.0 has recorded it, or it is a payload's first. */
  private void requireOfVersion(String table, int version, byte[] value) {
    ValueCheck check =
        version == 0
            ? this
            : versions.computeIfAbsent(
                version, unused -> new ValueCheck(VersionEntries.of(entry, version)));
    Layout layout = entry.versions().layouts().get(version);
    if (check.entry.hasFields()) {
      check.requireReadable(table, version, value);
    } else if (layout != null) {
      String stranger = layout.strangerIn(value);
      if (stranger != null) {
        throw new CodecException(
            "the value has %s, which version %d cannot hold".formatted(stranger, version), null);
      }
    }
  }

  /** Throws {@link CodecException} if an entry would replace another one that can be read. */
  public static void requireNoOtherEntry(byte[] entry, byte @Nullable [] present) {
    SchemaEntry replaced;
    try {
      replaced = SchemaEntry.of(present);
    } catch (CodecException isBeingMended) {
      return;
    }
    if (present != null && !replaced.equals(SchemaEntry.of(entry))) {
      throw new CodecException(
          "that table has another entry, which says what its values mean. To give it up, stop the"
              + " table's users and delete it first. What its values mean is then lost, and they can be misread",
          null);
    }
  }

  private static void requireEntry(byte[] value) {
    try {
      var unused = SchemaEntry.of(value);
    } catch (CodecException e) {
      throw new CodecException("the value is no entry. " + e.getMessage(), e);
    }
  }

  private void requireReadable(String table, int version, byte[] value) {
    Set<String> misfits = new LinkedHashSet<>();
    Set<String> unlisted = new HashSet<>();
    StoredFields.Visitor look =
        (line, path, part) -> {
          PartCheck check = parts.get(line);
          String misfit = check == null ? null : check.misfit(part, value);
          if (check != null && part.token() == JsonToken.START_OBJECT && !check.listsFields()) {
            unlisted.add(path + ".");
          }
          if (misfit != null) {
            misfits.add(misfit + " in " + path);
          }
        };
    StoredFields stored = new StoredFields(entry, value, look);
    if (version > 0) {
      stored.repeated().forEach(path -> misfits.add(path + " beside another name of that field"));
    }
    stored.strangers().stream()
        .filter(field -> unlisted.stream().noneMatch(field::startsWith))
        .forEach(misfits::add);
    if (!misfits.isEmpty()) {
      throw new CodecException(
          "the value has %s, which no build of %s can read. `leasehold schema` lists its fields"
              .formatted(
                  String.join(" and ", misfits.stream().limit(MOST_NAMED).toList()),
                  version == 0 ? "the table '" + table + "'" : "version " + version),
          null);
    }
  }

  private static void requireJson(String table, byte[] value) {
    try (JsonParser in = JsonCodec.FACTORY.createParser(value)) {
      if (in.nextToken() == null || in.skipChildren().nextToken() != null) {
        throw new JsonParseException(in, "It must be one value");
      } else if (in.currentLocation().getByteOffset() < 0) {
        // Jackson also reads UTF-16, but the tools and PostgreSQL's views do not.
        throw new CodecException("the value must be saved as UTF-8", null);
      }
    } catch (IOException e) {
      String line =
          e instanceof JsonParseException at ? ", at its line " + at.getLocation().getLineNr() : "";
      throw new CodecException(
          "the table '%s' holds JSON, and the value is %s"
              .formatted(table, value.length == 0 ? "empty" : "not JSON" + line),
          e);
    }
  }
}
