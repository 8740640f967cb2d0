package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.Line.Note;
import dev.leasehold.internal.schema.Line.Step;
import dev.leasehold.internal.version.Layout;
import dev.leasehold.internal.version.Versions;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The stored form of a {@link SchemaEntry}. It is JSON, so that every tool can show it.
 *
 * <p>Release 0.8.0 refuses a step that it does not know, and drops a key that it does not know when
 * it adds a field. So a later step is stored as an ignored name, {@code STEP:name}, which it keeps.
 * Unlike a true one, that has kinds.
 */
final class EntryFormat {
  private static final int VERSION = 1;

  private EntryFormat() {}

  static byte[] write(SchemaEntry entry) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = JsonCodec.FACTORY.createGenerator(bytes)) {
      out.writeStartObject();
      out.writeNumberField("format", VERSION);
      write(out, "codecs", entry.codecs());
      entry.rollout().write(out);
      if (!entry.versions().equals(Versions.NONE)) {
        write(out, entry.versions());
      }
      out.writeArrayFieldStart("places");
      for (List<Line> place : entry.places()) {
        out.writeStartArray();
        for (Line line : place) {
          write(out, line);
        }
        out.writeEndArray();
      }
      out.writeEndArray();
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  private static void write(JsonGenerator out, Versions versions) throws IOException {
    out.writeObjectFieldStart("versions");
    out.writeNumberField("written", versions.written());
    out.writeNumberField("target", versions.target());
    out.writeNumberField("oldest", versions.oldest());
    out.writeNumberField("newest", versions.newest());
    out.writeNumberField("changes", versions.changes());
    out.writeObjectFieldStart("layouts");
    for (Map.Entry<Integer, Layout> each : new TreeMap<>(versions.layouts()).entrySet()) {
      out.writeObjectFieldStart(each.getKey().toString());
      for (Map.Entry<String, String> path : each.getValue().kinds().entrySet()) {
        out.writeStringField(path.getKey(), path.getValue());
      }
      out.writeEndObject();
    }
    out.writeEndObject();
    if (!versions.entries().isEmpty()) {
      out.writeObjectFieldStart("entries");
      for (Map.Entry<Integer, String> each : new TreeMap<>(versions.entries()).entrySet()) {
        out.writeFieldName(each.getKey().toString());
        out.writeRawValue(each.getValue());
      }
      out.writeEndObject();
    }
    out.writeEndObject();
  }

  private static Versions versions(@Nullable Span stored, byte[] bytes) {
    if (stored == null) {
      return Versions.NONE;
    }
    Map<Integer, Layout> layouts = new TreeMap<>();
    for (Span layout : required(stored, "layouts").parts()) {
      SortedMap<String, String> kinds = new TreeMap<>();
      layout.parts().forEach(path -> kinds.put(path.name(), path.text()));
      layouts.put(Integer.valueOf(layout.name()), new Layout(kinds));
    }
    Map<Integer, String> entries = new TreeMap<>();
    Span full = stored.get("entries");
    for (Span entry : full == null ? List.<Span>of() : full.parts()) {
      entries.put(Integer.valueOf(entry.name()), entry.json(bytes));
    }
    return new Versions(
        Integer.parseInt(required(stored, "written").text()),
        Integer.parseInt(required(stored, "target").text()),
        Integer.parseInt(required(stored, "oldest").text()),
        Integer.parseInt(required(stored, "newest").text()),
        Long.parseLong(required(stored, "changes").text()),
        layouts,
        entries);
  }

  private static void write(JsonGenerator out, Line line) throws IOException {
    out.writeStartObject();
    boolean later = line.step().isNewerThan08();
    out.writeStringField("step", (later ? Step.IGNORED : line.step()).name());
    out.writeStringField("name", later ? line.step() + ":" + line.name() : line.name());
    if (line.holds() != SchemaEntry.NOTHING) {
      out.writeNumberField("holds", line.holds());
    }
    write(out, "kinds", line.kinds());
    write(out, "aliases", line.aliases());
    if (line.unset() != null) {
      out.writeStringField("unset", line.unset());
    }
    write(out, "notes", line.notes());
    out.writeEndObject();
  }

  private static void write(JsonGenerator out, String name, Set<?> words) throws IOException {
    if (!words.isEmpty()) {
      out.writeFieldName(name);
      String[] sorted = words.stream().map(Object::toString).sorted().toArray(String[]::new);
      out.writeArray(sorted, 0, sorted.length);
    }
  }

  static SchemaEntry read(byte[] bytes) {
    try {
      Span entry = Span.of(bytes);
      String format = required(entry, "format").text();
      require(format.equals(Integer.toString(VERSION)), "its format is " + format);
      List<Span> places = required(entry, "places").parts();
      require(!places.isEmpty(), "it has no places");
      return new SchemaEntry(
          places.stream()
              .map(place -> place.parts().stream().map(line -> line(line, places.size())).toList())
              .toList(),
          Rollout.read(entry),
          words(entry, "codecs", Function.identity()),
          versions(entry.get("versions"), bytes));
    } catch (IOException | IllegalArgumentException e) {
      throw new CodecException(
          "The table's entry in " + SchemaEntry.TABLE + " cannot be read: " + e.getMessage(), e);
    }
  }

  private static Line line(Span line, int places) {
    Span holds = line.get("holds");
    int place = holds == null ? SchemaEntry.NOTHING : Integer.parseInt(holds.text());
    require(holds == null || (place > SchemaEntry.TOP && place < places), "it lacks a place");
    Span unset = line.get("unset");
    Step step = Step.valueOf(required(line, "step").text());
    String name = required(line, "name").text();
    int colon = step == Step.IGNORED && line.get("kinds") != null ? name.indexOf(':') : -1;
    for (Step later : Step.values()) {
      if (colon == later.name().length() && name.startsWith(later.name())) {
        step = later;
        name = name.substring(colon + 1);
        break;
      }
    }
    return new Line(
        step,
        name,
        place,
        words(line, "kinds", Function.identity()),
        words(line, "aliases", Function.identity()),
        unset == null ? null : unset.text(),
        words(line, "notes", Note::valueOf));
  }

  private static <T> Set<T> words(Span line, String name, Function<String, T> meaning) {
    Span words = line.get(name);
    return words == null
        ? Set.of()
        : words.parts().stream().map(Span::text).map(meaning).collect(Collectors.toSet());
  }

  private static Span required(Span object, String name) {
    Span field = object.get(name);
    if (field == null) {
      throw new IllegalArgumentException("it lacks \"" + name + "\"");
    }
    return field;
  }

  private static void require(boolean holds, String otherwise) {
    if (!holds) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
