package dev.leasehold.postgres;

import dev.leasehold.store.ClusterMemory;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a server is the cluster's own database: whole, safely set up, and the only one in
 * use. A process asks when it starts, and again whenever a call reaches any other server, as after
 * a restart or a promotion. No answer is passed on without a {@link Permit} for its server.
 */
final class Admission {
  private static final long POLL_MILLIS = 100;

  /** What the function {@code await_predecessor} waits. */
  private static final long PREDECESSOR_MILLIS = 300;

  /** A process that is cut off renews its note within this, while others may renew the mark. */
  private static final long NOTE_GAP_MILLIS = 5000;

  private static final String ACCEPT_RESTORE =
      " Check the URL. If this is a restore, and the later writes are to be given up, stop every"
          + " member and gateway, and CALL leasehold.after_restore().";

  final Permit permit;

  private final Database database;
  private final ClusterMemory memory;
  private final String clusterId;
  private final OneCoordinator coordinator;

  /** Names this process in its note that it goes on without the coordinator. */
  final long process = ThreadLocalRandom.current().nextLong();

  private volatile @Nullable Survey admitted;

  /** Whether the last server waited for a standby, and so stops answering once that is promoted. */
  private volatile boolean hadStandby;

  Admission(Database database, ClusterMemory memory, String clusterId) {
    this.database = database;
    this.memory = memory;
    this.clusterId = clusterId;
    coordinator = new OneCoordinator(memory);
    permit = new Permit(memory, System::nanoTime);
  }

  /** Returns the server that the process is admitted to, or throws why there is none. */
  Survey require(Session session) throws SQLException {
    Survey survey = admitted;
    return survey != null ? survey : admit(session, null);
  }

  /** Returns only if the database serves the coordinator that this process has reached. */
  void requireCoordinator(Session session, Survey survey) throws SQLException {
    coordinator.require(session, survey);
  }

  /** Returns only if an answer that has just come from that server may be passed on. */
  void confirm(Session session, Survey survey) throws SQLException {
    if (!permit.covers(survey.server())) {
      obtainPermit(session, survey);
    }
  }

  /**
   * Admits the session's server in place of another, or throws the reason why it must not be used.
   */
  synchronized Survey admit(Session session, @Nullable Survey former) throws SQLException {
    Survey meanwhile = admitted;
    if (meanwhile != null && !meanwhile.equals(former)) {
      return meanwhile;
    }
    boolean isStart = database.lineage() == null;
    Mark remembered = isStart ? permit.look().mark() : null;
    boolean isNewDatabase = !Schema.exists(session);
    // Looked at again, since another process may have created the schema and taken keys meanwhile.
    if (isNewDatabase
        && (!isStart || remembered != null || (memory.hasOwnedKeys() && !Schema.exists(session)))) {
      throw new SQLException(
          "This database is empty, but the cluster has data. Check the URL, and that the server has"
              + " its disk. If the data is lost for good, restore a backup or create a new cluster.");
    }
    Schema.install(session);
    Survey survey = Survey.of(session);
    if (survey.isNewToTheData()) {
      pause(PREDECESSOR_MILLIS);
      session.query(Boolean.class, "CALL leasehold.succeed(?, NULL)", survey.situation());
    }
    session.callIn(survey, String.class, "open_2", clusterId, null);
    // That call has waited for the standby, so it is connected now.
    survey = surveyAgain(session, survey);
    database.standbys.check(survey, isStart);
    database.standbys.checkSenders(survey);
    if (isStart && remembered == null && !isNewDatabase && !memory.equals(ClusterMemory.NONE)) {
      // The coordinator was rebuilt. Any process that runs will tell it of the right database.
      awaitFirstMark();
    }
    requireCoordinator(session, survey);
    obtainPermit(session, survey);
    // A running process goes on looking for the calls that it knows, however old they are by now.
    if (isStart) {
      long markedLane = remembered == null ? 0 : remembered.call().lane();
      session.callIn(survey, Boolean.class, "forget_calls", System.currentTimeMillis(), markedLane);
    }
    hadStandby = !survey.standbyNames().isEmpty();
    admitted = survey;
    return survey;
  }

  /** Takes the server's present senders in place of the former, if their word will do. */
  synchronized Survey resurvey(Session session, Survey former) throws SQLException {
    if (!former.equals(admitted)) {
      return require(session);
    }
    Survey survey = surveyAgain(session, former);
    database.standbys.checkSenders(survey);
    admitted = survey;
    return survey;
  }

  private static Survey surveyAgain(Session session, Survey former) throws SQLException {
    Survey survey = Survey.of(session);
    if (!survey.situation().equals(former.situation())) {
      throw new SQLException("The server, or one of its settings, has changed.", Session.MAY_PASS);
    }
    return survey;
  }

  /** Makes the next call ask for admission again. */
  void revoke() {
    admitted = null;
  }

  private void obtainPermit(Session session, Survey survey) throws SQLException {
    try {
      Permit.Look look = permit.look();
      for (int renewals = 0; !permit.covers(survey.server()); ) {
        if (claimMark(session, survey, look, renewals)) {
          return;
        }
        Permit.Look next = nextLook(look);
        renewals += next.shows(look) ? 0 : 1;
        look = next;
      }
    } catch (UncheckedIOException noCoordinator) {
      if (!permit.covers(survey.server())) {
        throw noCoordinator;
      }
    }
  }

  /** Returns whether the mark now names this server, and gives a permit. */
  private boolean claimMark(Session session, Survey survey, Permit.Look look, int renewals)
      throws SQLException {
    // That look may have reached another coordinator, which members would join once it had a mark.
    requireCoordinator(session, survey);
    Mark last = look.mark();
    Mark.Fresh here = Mark.make(session, survey, last);
    boolean isMarked = last != null && last.hasPlaceOf(here.mark());
    if (last != null) {
      check(here, last, isMarked ? 0 : renewals);
      if (!isMarked && !hadStandby && here.mark().lineage().equals(last.lineage())) {
        checkUnmarkedUse(session, survey, last);
      }
    }
    if (isMarked) {
      database.serve(here.mark().lineage());
      permit.grant(survey.server(), look);
    }
    // Even on the marked server the mark must be new, since a rival may be waiting for it to age.
    boolean granted =
        permit.covers(survey.server())
            || ((last == null || isMarked || permit.hasRunOut(look))
                && permit.replace(look, here.mark()));
    if (granted) {
      database.serve(here.mark().lineage());
    }
    return granted;
  }

  private static void check(Mark.Fresh here, Mark last, int renewals) throws SQLException {
    Instant marked = Instant.ofEpochMilli(last.wallMillis());
    if (!here.mark().lineage().equals(last.lineage())) {
      // Only after_restore brings the horizon up to the present.
      if (renewals > 0 || here.horizonMillis() < last.wallMillis()) {
        throw new SQLException(
            "This is not the database that the cluster used at " + marked + "." + ACCEPT_RESTORE);
      }
    } else if (!here.hasRemembered()) {
      throw new SQLException(
          "This database lacks what the cluster wrote by "
              + marked
              + ", so it is a copy, an old backup or a standby that was behind."
              + ACCEPT_RESTORE);
    } else if (renewals > 1) {
      // The first may be of a call from before a promotion. The second was made after this one's.
      throw new SQLException(
          "The cluster is using another server, which this one follows. Check the URL.");
    }
  }

  /** A process that is cut off from the coordinator keeps its server, and renews no mark. */
  private void checkUnmarkedUse(Session session, Survey survey, Mark last) throws SQLException {
    if (!isUsedElsewhere(session, last)) {
      return;
    }
    if (database.lineage() != null) {
      // This one has just heard the coordinator, so its own note no longer holds.
      session.callIn(survey, Boolean.class, "note_unmarked_use", process, false);
    }
    if (isUsedElsewhere(session, last)) {
      throw new SQLException(
          "A process that was cut off from the coordinator may still be using the server that this"
              + " one was copied from. Check the URL. If this one is to take its place, stop every"
              + " member and gateway, and CALL leasehold.after_restore().",
          Session.MAY_PASS);
    }
  }

  /** Notes from before the mark may be another server's, so they must not excuse later ones. */
  private static boolean isUsedElsewhere(Session session, Mark last) throws SQLException {
    return session.query(
        Boolean.class,
        "SELECT leasehold.is_used_elsewhere(?) OR leasehold.is_used_elsewhere(?)",
        last.wallMillis(),
        last.wallMillis() - NOTE_GAP_MILLIS);
  }

  private void awaitFirstMark() throws SQLException {
    Permit.Look look = permit.look();
    if (look.mark() == null) {
      nextLook(look);
    }
  }

  private Permit.Look nextLook(Permit.Look look) throws SQLException {
    Permit.Look next = permit.look();
    while (next.shows(look)) {
      pause(POLL_MILLIS);
      next = permit.look();
      if (permit.hasRunOut(next)) {
        break;
      }
    }
    return next;
  }

  private static void pause(long millis) throws SQLException {
    try {
      TimeUnit.MILLISECONDS.sleep(millis);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new SQLException("The process is stopping.", "57014", e);
    }
  }
}
