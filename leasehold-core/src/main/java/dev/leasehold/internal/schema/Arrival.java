package dev.leasehold.internal.schema;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A member's start with a table, or its return under a new lease. A census that is under way has
 * passed it over, and could allow a {@linkplain ReturnedFields returned field} that it drops. So it
 * first has that field's count of arrivals raised, after which no such census ends the hold.
 */
final class Arrival {
  private final BuildFields build;

  /** The counts that it first saw, by path, of those that nobody has raised since. */
  private @Nullable Map<String, Long> unraised;

  Arrival(BuildFields build) {
    this.build = build;
  }

  boolean hasLooked() {
    return unraised != null;
  }

  /**
   * Returns an entry with this arrival counted. That is an equal one if nothing is left to do. The
   * first one that it is given must have been read after the member arrived.
   */
  SchemaEntry countedIn(SchemaEntry entry) {
    if (unraised == null) {
      unraised = new HashMap<>();
      for (String path : entry.rollout().held()) {
        if (ReturnedFields.has(entry, path)
            && Guests.lackedOrDropped(entry, build).contains(entry.field(path))
            && !Guests.lacked(entry, build).contains(entry.field(path))) {
          unraised.put(path, ReturnedFields.arrivals(entry, path));
        }
      }
    }
    unraised
        .entrySet()
        .removeIf(
            seen ->
                ReturnedFields.has(entry, seen.getKey())
                    && (ReturnedFields.arrivals(entry, seen.getKey()) > seen.getValue()
                        || !entry.rollout().held().contains(seen.getKey())));
    SchemaEntry counted = entry;
    for (String path : unraised.keySet()) {
      counted = ReturnedFields.withArrival(counted, path);
    }
    return counted;
  }
}
