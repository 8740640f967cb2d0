package dev.leasehold.internal.schema;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.Line.Step;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * The fields and maps that a caller has, and that may hold a name which it has missed elsewhere.
 * Builds need not name their classes alike, so a caller gives the ways to them from the top of a
 * value: {@code {"0":{"$":1},"1":{".level":-1}}} has the steps from each of its places.
 */
final class Namesakes {
  private final SchemaEntry own;
  private final Span ways;
  private final Set<List<Integer>> visited = new HashSet<>();
  private final Set<Line> lacked = Collections.newSetFromMap(new IdentityHashMap<>());

  private Namesakes(SchemaEntry own, Span ways) {
    this.own = own;
    this.ways = ways;
  }

  /** Returns the ways in a caller's build, or "" if it has no namesake. */
  static String waysIn(SchemaEntry build, Collection<String> missed) {
    Set<Integer> places = new TreeSet<>();
    for (int before = -1; before < places.size(); ) {
      before = places.size();
      for (int place = build.places().size() - 1; place >= 0; place--) {
        if (!stepsFrom(build, place, missed, places).isEmpty()) {
          places.add(place);
        }
      }
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator out = JsonCodec.FACTORY.createGenerator(text)) {
      out.writeStartObject();
      for (int place : places) {
        out.writeObjectFieldStart(Integer.toString(place));
        for (Line line : stepsFrom(build, place, missed, places)) {
          out.writeNumberField(line.pathBelow(""), line.holds());
        }
        out.writeEndObject();
      }
      out.writeEndObject();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return places.isEmpty() ? "" : text.toString();
  }

  private static List<Line> stepsFrom(
      SchemaEntry build, int place, Collection<String> missed, Set<Integer> goals) {
    return build.at(place).stream()
        .filter(
            line ->
                line.step() == Step.MAP_VALUE
                    || (line.isField() && missed.contains(line.name()))
                    || goals.contains(line.holds()))
        // Only a field that is read has a default. One that is only written can be missed.
        .filter(line -> !line.isField() || build.find(place, Step.DEFAULT, line.name()) != null)
        .toList();
  }

  /**
   * Returns a test for the very lines of this build that the caller has. Code may move an object
   * between any two places of its class, so the caller must have a field in all of them.
   */
  static Predicate<Line> among(SchemaEntry own, String ways) {
    try {
      Namesakes walk = new Namesakes(own, Span.of(ways.getBytes(StandardCharsets.UTF_8)));
      walk.visit(SchemaEntry.TOP, SchemaEntry.TOP);
      return line ->
          (line.isField() || line.step() == Step.MAP_VALUE) && !walk.lacked.contains(line);
    } catch (IOException | NumberFormatException unreadable) {
      return line -> false;
    }
  }

  private void visit(int place, int callers) {
    if (!visited.add(List.of(place, callers))) {
      return;
    }
    Span steps = ways.get(Integer.toString(callers));
    for (Line line : own.at(place)) {
      Span step = steps == null ? null : steps.get(line.pathBelow(""));
      if (step == null) {
        lacked.add(line);
      }
      visit(line.holds(), step == null ? SchemaEntry.NOTHING : Integer.parseInt(step.text()));
    }
  }
}
