package dev.leasehold.internal.codec.json;

import java.util.Map;
import java.util.function.Function;

/** What the codec of one table knows of the other builds that use the table. */
final class TableView {
  final Function<Outline, Map<String, Guest>> guests;

  /** It is replaced whenever the table's entry changes. */
  volatile Map<Property, Assumption> assumptions = Map.of();

  /** Whether a write leaves out no default but an empty one, since no entry would have it. */
  final boolean spellsOutDefaults;

  TableView(Function<Outline, Map<String, Guest>> guests, boolean spellsOutDefaults) {
    this.spellsOutDefaults = spellsOutDefaults;
    this.guests = guests;
  }
}
