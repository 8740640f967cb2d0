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

  private static final int WORDS = 6;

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

  /**
   * Replaces this mark by the last, which describes the first anchor. Members of 0.7.2 join again
   * only if there is one. Returns false if another has replaced this.
   */
  boolean endWith(Anchor first, ClusterMemory memory) {
    return replace(ended(first), note(), memory);
  }

  /** Returns what follows the six words, which earlier releases ignore. See {@link IdsAhead}. */
  String note() {
    String[] words = text.split(" ", WORDS + 1);
    return words.length > WORDS ? words[WORDS] : "";
  }

  /** Replaces this mark by one with another note. Returns false if another has replaced it. */
  boolean replaceNote(String note, Anchor present, ClusterMemory memory) {
    String words = text.substring(0, text.length() - note().length()).strip();
    return replace(words.isEmpty() ? ended(present) : words, note, memory);
  }

  private static String ended(Anchor anchor) {
    Anchor.Call call = anchor.calls().get(0);
    return "%s %s %s %s %s %s"
        .formatted(
            ENDED,
            anchor.lineage(),
            anchor.server(),
            anchor.databaseMillis(),
            call.lane(),
            call.number());
  }

  private boolean replace(String words, String note, ClusterMemory memory) {
    String next = note.isEmpty() ? words : words + " " + note;
    return memory.replaceMark(
        text.getBytes(StandardCharsets.US_ASCII), next.getBytes(StandardCharsets.US_ASCII));
  }
}
