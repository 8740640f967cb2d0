package dev.leasehold.internal.codec.json;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** What the codec of one table knows of the other builds that use the table. */
final class TableView {
  final Function<Outline, Map<String, Guest>> guests;

  /**
   * The fields that this build could leave out, and has found stored all the same. Their writer may
   * read a missing one as something else, so they are stored from then on.
   */
  final Set<Property> alwaysStored = ConcurrentHashMap.newKeySet();

  TableView(Function<Outline, Map<String, Guest>> guests) {
    this.guests = guests;
  }
}
