package dev.leasehold.internal.schema;

import dev.leasehold.internal.codec.Setting;
import dev.leasehold.internal.schema.EntryMerge.Pair;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A table's {@link Rollout}, with each field named by this build's class for it. That holds
 * wherever an object of the class is kept.
 *
 * @param held the path in the entry of each held field
 * @param givenUp those that this build lacks, and that have been retired and not allowed since
 * @param inUse those that this build lacks, and that writes may set
 */
record ClassFields(Map<Setting, String> held, Set<Setting> givenUp, Set<Setting> inUse) {
  static final ClassFields NONE = new ClassFields(Map.of(), Set.of(), Set.of());

  static ClassFields of(SchemaEntry entry, BuildFields build, Set<Line> lacked) {
    IdentityHashMap<Line, String> held = linesAt(entry, entry.rollout().held());
    IdentityHashMap<Line, String> retired = linesAt(entry, entry.rollout().retired());
    ClassFields found = new ClassFields(new HashMap<>(), new HashSet<>(), new HashSet<>());
    Set<Pair> pairs = Guests.pairs(entry, build);
    for (Pair pair : pairs) {
      for (Line line : entry.at(pair.known())) {
        Setting field = build.fieldOfClass(pair.own(), line.name());
        String path = held.get(line);
        if (path != null && !lacked.contains(line)) {
          found.held.put(field, path);
        } else if (path != null && retired.containsKey(line)) {
          found.givenUp.add(field);
        } else if (path == null && lacked.contains(line)) {
          found.inUse.add(field);
        }
      }
    }
    for (String path : entry.rollout().retired()) {
      int dot = path.lastIndexOf('.');
      if (dot > 0 && entry.field(path) == null) {
        // No build has it, so only its holder has a line.
        entry.list().stream()
            .filter(holder -> holder.path().equals(path.substring(0, dot)))
            .flatMap(holder -> pairs.stream().filter(pair -> pair.known() == holder.line().holds()))
            .forEach(
                pair -> found.givenUp.add(build.fieldOfClass(pair.own(), path.substring(dot + 1))));
      }
    }
    return found;
  }

  private static IdentityHashMap<Line, String> linesAt(SchemaEntry entry, List<String> paths) {
    IdentityHashMap<Line, String> lines = new IdentityHashMap<>();
    paths.forEach(path -> lines.put(entry.field(path), path));
    return lines;
  }
}
