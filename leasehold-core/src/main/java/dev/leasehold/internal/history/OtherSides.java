package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the writes after a state of a key did besides changing its value, which no restore undoes.
 */
public final class OtherSides {
  private static final int PAGE_WRITES = 1000;

  // Each has the first record that names it.
  private final Map<Key, History.Id> partners = new LinkedHashMap<>();
  private final Map<String, History.Id> timedProcedures = new LinkedHashMap<>();

  private boolean lacksRecords;

  private OtherSides() {}

  /** Returns those of a key whose table keeps no history. */
  public static OtherSides unrecorded() {
    OtherSides sides = new OtherSides();
    sides.lacksRecords = true;
    return sides;
  }

  /**
   * Reads the writes that came after a moment.
   *
   * @param present the key's value, for a history that holds none of them
   */
  public static OtherSides after(KeyPast.Moment moment, Value present, KeyPast past) {
    OtherSides sides = new OtherSides();
    Value reached = present;
    History.@Nullable Id next = null;
    do {
      KeyPast.Writes page = past.list(next, PAGE_WRITES);
      next = page.next();
      for (KeyPast.Write write : page.writes()) {
        if (write.record().id().compareTo(moment.end()) < 0) {
          return sides;
        }
        sides.add(write.record());
        reached = write.before();
      }
    } while (next != null);
    sides.lacksRecords = !Arrays.equals(reached.bytes(), moment.value().bytes());
    return sides;
  }

  private void add(HistoryRecord record) {
    record.partners().forEach(other -> partners.put(other.key(), record.id()));
    // No record of a release before 0.10.0 rules that out.
    if (record.kind() == History.Kind.PROCEDURE
        && !Undo.leftTimersAlone(record.id(), record.undo())) {
      timedProcedures.put(record.procedure(), record.id());
    }
  }

  /** Returns the keys with which those writes had transactions. */
  public List<Key> keys() {
    return List.copyOf(partners.keySet());
  }

  /**
   * Returns a line for each thing that would stay as it is; none if a restore undoes everything.
   */
  public List<String> describe(Function<Key, String> naming) {
    List<String> lines = new ArrayList<>();
    partners.forEach(
        (key, first) -> lines.add(from(first, "transactions with " + naming.apply(key))));
    timedProcedures.forEach(
        (name, first) ->
            lines.add(
                from(
                    first,
                    "whatever '"
                        + name
                        + "' sent or received, and any timer that it set, cancelled or ended")));
    if (lacksRecords) {
      lines.add("whatever was done by writes that the history does not hold");
    }
    return lines;
  }

  private static String from(History.Id first, String what) {
    return what + ", from record " + first;
  }
}
