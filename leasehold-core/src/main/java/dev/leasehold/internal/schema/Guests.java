package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.json.Assumption;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.schema.EntryMerge.Pair;
import dev.leasehold.internal.schema.Line.Step;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds a build's guests: the fields of other builds that it can handle for as long as they are
 * unset. Its writes leave such a field out, so nothing has to follow an object.
 */
final class Guests {
  private final SchemaEntry entry;
  private final BuildFields build;
  private final boolean dropsNothing;
  private final Set<Pair> visited = new HashSet<>();
  private final IdentityHashMap<Outline, Map<String, Guest>> found = new IdentityHashMap<>();
  private final Set<Line> lacked = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<Line> absent = Collections.newSetFromMap(new IdentityHashMap<>());

  private Guests(SchemaEntry entry, BuildFields build) {
    this(entry, build, false);
  }

  private Guests(SchemaEntry entry, BuildFields build, boolean dropsNothing) {
    this.dropsNothing = dropsNothing;
    this.entry = entry;
    this.build = build;
    visit(new Pair(SchemaEntry.TOP, SchemaEntry.TOP));
  }

  /** Returns the guests of each class, by their names. */
  static IdentityHashMap<Outline, Map<String, Guest>> of(SchemaEntry entry, BuildFields build) {
    Guests guests = new Guests(entry, build);
    guests.found.values().removeIf(Map::isEmpty);
    return guests.found;
  }

  /** The same, as if every field that the build drops had been brought back. */
  static IdentityHashMap<Outline, Map<String, Guest>> droppingNothing(
      SchemaEntry entry, BuildFields build) {
    return new Guests(entry, build, true).found;
  }

  /** Returns the very lines of the entry that are fields which the build lacks. */
  static Set<Line> lacked(SchemaEntry entry, BuildFields build) {
    return new Guests(entry, build).lacked;
  }

  /** The same, with those that it drops. */
  static Set<Line> lackedOrDropped(SchemaEntry entry, BuildFields build) {
    return new Guests(entry, build).absent;
  }

  /** Returns each place of the entry with the build's place at the same path. */
  static Set<Pair> pairs(SchemaEntry entry, BuildFields build) {
    return new Guests(entry, build).visited;
  }

  /** Has a build keep to the entry's defaults. Returns what it must assume of missing fields. */
  static List<Assumption> keepDefaults(SchemaEntry entry, BuildFields build) {
    List<Assumption> all = new ArrayList<>();
    for (Pair pair : pairs(entry, build)) {
      for (Line known : entry.at(pair.known())) {
        BuildFields.Field own = known.isField() ? build.field(pair.own(), known) : null;
        if (own != null && !build.retired(pair.own()).contains(known.name())) {
          Line remark = entry.find(pair.known(), Step.DEFAULT, known.name());
          own.lines().keepTo(known, remark, own.missing()).ifPresent(all::add);
        }
      }
    }
    return all;
  }

  private void visit(Pair pair) {
    if (!visited.add(pair)) {
      return;
    }
    Outline outline = build.outline(pair.own());
    if (outline != null && !outline.open()) {
      found.merge(outline, guestsAt(pair), Guests::common);
    }
    for (Line own : build.entry.at(pair.own())) {
      Line known = entry.find(pair.known(), own.step(), own.name());
      visit(new Pair(known == null ? SchemaEntry.NOTHING : known.holds(), own.holds()));
    }
  }

  private Map<String, Guest> guestsAt(Pair pair) {
    Map<String, Guest> guests = new LinkedHashMap<>();
    Names names = new Names(entry, build.entry, pair);
    for (Line known : entry.at(pair.known())) {
      if (!known.isField()) {
        continue;
      }
      boolean isAbsent = !EntryMerge.hasUnderAnyName(entry, build, pair, known);
      boolean isBack =
          isAbsent && (dropsNothing || ReturnedFields.isInUse(entry, pair.known(), known));
      if (isAbsent) {
        absent.add(known);
      }
      if (!isBack && build.retired(pair.own()).contains(known.name())) {
        continue;
      }
      if (!isBack && build.dropsColumn(pair.own(), known)) {
        guests.put(known.name(), Guest.DROPPED);
      } else if (isAbsent) {
        lacked.add(known);
        guests.put(known.name(), known.asGuest());
      }
      Line own = names.underOtherName(known).orElse(null);
      if (own != null && !own.aliases().contains(known.name())) {
        String unset = guests.getOrDefault(known.name(), Guest.NEVER_UNSET).json();
        guests.put(known.name(), new Guest(unset, own.name(), false));
      }
    }
    MovedFields.droppedAt(entry, build, pair).forEach(name -> guests.put(name, Guest.MOVED));
    return guests;
  }

  /** Code may move an object between any two places of its class, so all of them must agree. */
  private static Map<String, Guest> common(Map<String, Guest> some, Map<String, Guest> others) {
    some.entrySet().retainAll(others.entrySet());
    return some;
  }
}
