package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What a server has, compared with the cluster's anchor.
 *
 * @param anchor the one that would name this server. Its only call is the one that compared them.
 * @param horizonMillis the one that it has stored
 * @param isDeclared whether it was declared a restore after the cluster's last call
 * @param hasCalls whether it has all the calls of the cluster's anchor
 */
record Candidate(Anchor anchor, long horizonMillis, boolean isDeclared, boolean hasCalls) {
  private static final String ACCEPT_RESTORE =
      " Check the URL. If this is a restore, and the later writes are to be given up, stop every"
          + " member and gateway, and CALL leasehold.after_restore().";

  static Candidate open(Session session, Server server, String clusterId, Anchor last)
      throws SQLException {
    Session.Answer<String> answer =
        session.callIn(
            server,
            Admission.ANY_COORDINATOR,
            String.class,
            "open_5",
            clusterId,
            Columns.pairs(last.calls()));
    String[] words = answer.value().split(" ", -1);
    long id = ThreadLocalRandom.current().nextLong();
    Anchor anchor =
        new Anchor(id, words[0], server.name(), Long.parseLong(words[1]), List.of(answer.call()));
    // Only after_restore brings the horizon up to the present.
    long horizonMillis = Long.parseLong(words[2]);
    boolean isDeclared =
        last.isRestoredBy(anchor)
            && (horizonMillis >= last.databaseMillis() || isDeclaredAgain(session, server, last));
    return new Candidate(anchor, horizonMillis, isDeclared, Boolean.parseBoolean(words[3]));
  }

  private static boolean isDeclaredAgain(Session session, Server server, Anchor last)
      throws SQLException {
    return session
        .callIn(
            server,
            Admission.ANY_COORDINATOR,
            Boolean.class,
            "restore_is_meant",
            last.databaseMillis(),
            System.currentTimeMillis())
        .value();
  }

  Anchor.Call call() {
    return anchor.calls().get(0);
  }

  boolean isNamedBy(Anchor other) {
    return anchor.lineage().equals(other.lineage()) && anchor.server().equals(other.server());
  }

  /**
   * Throws unless the cluster may go on here.
   *
   * @param timesInUse how often a move to this server has failed because the other answered a call
   */
  void requireSuccessorOf(Anchor last, int timesInUse) throws SQLException {
    Instant used = Instant.ofEpochMilli(last.databaseMillis());
    if (last.isRestoredBy(anchor)) {
      if (timesInUse > 0 || !isDeclared) {
        throw new SQLException(
            "This is not the database that the cluster used at "
                + used
                + "."
                + ACCEPT_RESTORE
                + " If you have, call it once more: by the two servers' clocks, that was too early.");
      }
    } else if (!hasCalls) {
      throw new SQLException(
          "This database lacks what the cluster wrote by "
              + used
              + ", so it is a copy, an old backup or a standby that was behind."
              + ACCEPT_RESTORE);
    } else if (timesInUse > 1 && !isNamedBy(last)) {
      // Calls from before a promotion can be recorded late, so this may yet pass.
      throw new SQLException(
          "The cluster is using another server, which this one follows. Check the URL.",
          Session.MAY_PASS);
    }
  }
}
