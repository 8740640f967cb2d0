package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.StoreMarks;
import dev.leasehold.store.ClusterMemory;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;

/**
 * What a release before 0.8.0 left at the coordinator, from which the first anchor is made. Its
 * words are a format, the lineage, the server, the database's time, and one call's lane and number.
 */
record LastMark(String text) {
  /** Those releases use no database, and change no mark, once it has a format unknown to them. */
  private static final String ENDED = "postgres-2";

  static LastMark in(ClusterMemory memory) {
    return new LastMark(new String(memory.mark(), StandardCharsets.US_ASCII));
  }

  Anchor toAnchor() throws SQLException {
    if (text.isEmpty()) {
      return Anchor.NONE;
    }
    String[] words = text.split(" ", -1);
    if (!words[0].equals(StoreMarks.POSTGRES) && !words[0].equals(ENDED)) {
      throw new SQLException("This cluster's data is in another kind of store, or a newer one.");
    }
    Anchor.Call call = new Anchor.Call(Long.parseLong(words[4]), Long.parseLong(words[5]));
    return new Anchor(call.lane(), words[1], words[2], Long.parseLong(words[3]), List.of(call));
  }

  /** Makes this mark the last. Returns false if another has replaced it. */
  boolean end(ClusterMemory memory) {
    return memory.replaceMark(
        text.getBytes(StandardCharsets.US_ASCII),
        text.replace(StoreMarks.POSTGRES, ENDED).getBytes(StandardCharsets.US_ASCII));
  }
}
