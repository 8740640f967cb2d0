package dev.leasehold.postgres;

import dev.leasehold.store.ClusterMemory;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Arrays;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Decides, before a process serves anything, whether its database is the cluster's own. */
final class Admission {
  /** Within this time a running process renews the mark, even if the one that last did is gone. */
  private static final long RENEWAL_NANOS = Upkeep.PERIOD_NANOS * 5 / 2;

  private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
  private static final String ACCEPT_RESTORE =
      " Check the URL. If this is a restore, and the later writes are to be given up, stop every"
          + " member and gateway, and CALL leasehold.after_restore().";

  private final Session session;
  private final RowAges ages;
  private final ClusterMemory memory;

  Admission(Session session, RowAges ages, ClusterMemory memory) {
    this.session = session;
    this.ages = ages;
    this.memory = memory;
  }

  /** Returns the database's lineage, or throws the reason why it must not be used. */
  UUID admit(String clusterId) throws SQLException {
    byte[] remembered = memory.mark();
    Mark first = Mark.parse(remembered);
    // Looked at again, since another process may have created the schema and taken keys meanwhile.
    if (!Schema.exists(session)
        && (first != null || (memory.hasOwnedKeys() && !Schema.exists(session)))) {
      throw new SQLException(
          "This database is empty, but the cluster has data. Check the URL, and that the server has"
              + " its disk. If the data is lost for good, restore a backup or create a new cluster.");
    }
    Schema.install(session);
    session.call(String.class, "open_2", clusterId, first == null ? 0L : first.call().lane());
    boolean waited = false;
    while (true) {
      Mark last = Mark.parse(remembered);
      Mark.Fresh here = Mark.make(session, ages, last);
      UUID lineage = here.mark().lineage();
      if (last != null) {
        check(here, last, !last.equals(first));
        if (lineage.equals(last.lineage()) && here.mark().server().equals(last.server())) {
          return lineage;
        }
      }
      if (last != null && !waited) {
        // Another server has all that was marked. It is a fresh copy if the next mark is not in it.
        waited = true;
        awaitRenewal(remembered);
      } else if (memory.replaceMark(remembered, here.mark().toBytes())) {
        return lineage;
      }
      remembered = memory.mark();
    }
  }

  private static void check(Mark.Fresh here, Mark last, boolean isInUse) throws SQLException {
    Instant marked = Instant.ofEpochMilli(last.wallMillis());
    if (here.mark().lineage().equals(last.lineage())) {
      if (!here.hasRemembered()) {
        throw new SQLException(
            "This database lacks what the cluster wrote by "
                + marked
                + ", so it is a copy, an old backup or a standby that was behind."
                + ACCEPT_RESTORE);
      }
    } else if (isInUse || here.horizonMillis() < last.wallMillis()) {
      // Only after_restore brings the horizon up to the present.
      throw new SQLException(
          "This is not the database that the cluster used at " + marked + "." + ACCEPT_RESTORE);
    }
  }

  private void awaitRenewal(byte[] remembered) {
    long untilNanos = System.nanoTime() + RENEWAL_NANOS;
    while (System.nanoTime() - untilNanos < 0 && Arrays.equals(memory.mark(), remembered)) {
      LockSupport.parkNanos(POLL_NANOS);
    }
  }
}
