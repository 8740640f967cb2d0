package dev.leasehold.internal.codec.json;

import java.util.Map;
import java.util.function.Function;

/** What the codec of one table knows of the other builds that use the table. */
final class TableView {
  final Function<Outline, Map<String, Guest>> guests;

  /** It is replaced whenever the table's entry changes. */
  volatile Map<Property, Assumption> assumptions = Map.of();

  TableView(Function<Outline, Map<String, Guest>> guests) {
    this.guests = guests;
  }
}
