package dev.leasehold.postgres;

import dev.leasehold.internal.log.Logs;
import dev.leasehold.postgres.Survey.Follower;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.slf4j.Logger;

/**
 * Refuses a primary whose synchronous standby could be promoted without an acknowledged write. An
 * operator who knows better declares that by name.
 */
final class Standbys {
  static final String EVERY_STANDBY = "every_standby";
  static final String STANDBY_NAMES = "standby_names";
  static final String STANDBY_FSYNC = "standby_fsync";
  static final String MINOR_RELEASE = "minor_release";

  private static final Logger LOG = Logs.of(Standbys.class);

  /** Before these minor releases of May 2025, a commit just after a start may not wait. */
  private static final Map<Integer, Integer> FIRST_SAFE_MINOR = Map.of(15, 13, 16, 9, 17, 5);

  private final Database.Connector connector;
  private final Set<String> declared;

  /** The standby at the other end of a connection to the primary, as it was when first seen. */
  private final Map<Link, Standby> ends = new ConcurrentHashMap<>();

  private record Link(String primary, Follower follower) {}

  /** The standbys among a URL's hosts, and why the hosts that gave no answer did not. */
  record Found(List<Standby> standbys, List<String> failures) {
    static final Found NONE = new Found(List.of(), List.of());
  }

  Standbys(Database.Connector connector, String durableWithout) {
    this.connector = connector;
    declared = Set.copyOf(List.of(durableWithout.split(",", -1)));
  }

  /**
   * Throws if a promotion could lose a write. Only a start is refused because a standby cannot be
   * asked: the one that replaces a promoted standby may be in no running process's URL.
   */
  void check(Survey primary, boolean isStart) throws SQLException {
    if (primary.standbyNames().isEmpty()) {
      return;
    }
    if (!primary.takesStandbys()) {
      throw new SQLException(
          "With max_wal_senders = 0, PostgreSQL waits for none of its synchronous_standby_names.");
    }
    checkRelease(primary.release() / 10_000, primary.release() % 10_000);
    boolean asks = !declared.contains(STANDBY_FSYNC) && !declared.contains("fsync");
    Found found = asks ? connector.standbys() : Found.NONE;
    List<Follower> living = living(primary, found);
    checkSpares(primary, living);
    checkNamed(primary);
    if (asks) {
      checkFsync(StandbyNames.of(primary), living, found, isStart);
    }
  }

  /** Whether an answer counts only while the primary has the senders that were checked. */
  boolean dependsOnSenders(Survey primary) {
    return !primary.standbyNames().isEmpty() && !declared.contains(EVERY_STANDBY);
  }

  /** Throws unless these senders' word will do. It asks other hosts only if they seem too many. */
  void checkSenders(Survey primary) throws SQLException {
    if (!dependsOnSenders(primary)) {
      return;
    }
    StandbyNames names = StandbyNames.of(primary);
    if (primary.backups().stream().anyMatch(names::has)) {
      throw new SQLException(
          "A base backup has the name of a synchronous standby, so it can acknowledge a write that"
              + " the standby lacks. Wait until it has ended, or give it another application_name.",
          Session.MAY_PASS);
    } else if (names.candidates(primary.followers()) > names.awaited()) {
      check(primary, false);
    } else if (names.hasWildcard() && primary.followers().size() < names.awaited()) {
      // A backup's stream of the log could acknowledge in its place.
      throw new SQLException("The synchronous standby is not connected.", Session.MAY_PASS);
    }
  }

  private void checkRelease(int major, int minor) throws SQLException {
    int safe = FIRST_SAFE_MINOR.getOrDefault(major, 0);
    if (minor < safe && !declared.contains(MINOR_RELEASE)) {
      throw new SQLException(
          ("PostgreSQL %s.%s can acknowledge a write without its standby just after a restart."
                  + " Install the minor release %s.%s or a later one, or declare"
                  + " durable-without=%s if this build has the fix.")
              .formatted(major, minor, major, safe, MINOR_RELEASE));
    }
  }

  /** The primary goes on listing a connection that was lost without a word, for a minute. */
  private List<Follower> living(Survey primary, Found found) {
    List<Link> links =
        primary.followers().stream().map(each -> new Link(primary.server(), each)).toList();
    ends.keySet().retainAll(links);
    List<Follower> living = new ArrayList<>();
    for (Link link : links) {
      Standby then = ends.get(link);
      if (then == null || found.standbys.stream().noneMatch(now -> now.hasReconnectedSince(then))) {
        living.add(link.follower);
      }
    }
    for (Follower follower : living) {
      List<Standby> known = standbysOf(follower, living, found);
      if (known.size() == 1) {
        ends.putIfAbsent(new Link(primary.server(), follower), known.get(0));
      }
    }
    return living;
  }

  /**
   * Returns the standbys one of which is that follower. There are none if each of them may be
   * another follower, such as an asynchronous replica.
   */
  private static List<Standby> standbysOf(Follower follower, List<Follower> all, Found found) {
    List<Standby> alike = found.standbys.stream().filter(each -> each.mayBe(follower)).toList();
    long theirs =
        all.stream().filter(other -> alike.stream().anyMatch(each -> each.mayBe(other))).count();
    return alike.size() >= theirs ? alike : List.of();
  }

  private void checkSpares(Survey primary, List<Follower> living) throws SQLException {
    StandbyNames names = StandbyNames.of(primary);
    long candidates = names.candidates(living);
    if (candidates > names.awaited() && !declared.contains(EVERY_STANDBY)) {
      List<Follower> connected = names.among(living);
      // Two of one name may be one standby's lost connection and its new one.
      boolean hasNamesakes =
          connected.stream().map(Follower::name).distinct().count() < connected.size();
      throw new SQLException(
          ("With synchronous_standby_names = '%s', a commit waits for %s of %s standbys. So a"
                  + " promoted one can lack writes, and the old primary can go on acknowledging"
                  + " them. Name only the standbys that it must wait for, or declare"
                  + " durable-without=%s if a failover first stops the old primary and then promotes"
                  + " the standby that has the most.")
              .formatted(primary.standbyNames(), names.awaited(), candidates, EVERY_STANDBY),
          hasNamesakes ? Session.MAY_PASS : null);
    }
  }

  /**
   * A wildcard matches whatever takes the log, and a plain user cannot see what that is. It may
   * pass, since Patroni sets one for as long as it has no standby to name.
   */
  private void checkNamed(Survey primary) throws SQLException {
    if (StandbyNames.of(primary).hasWildcard() && !declared.contains(STANDBY_NAMES)) {
      throw new SQLException(
          ("With synchronous_standby_names = '%s', a base backup or an archiver of the log can"
                  + " acknowledge a write that the standby lacks. Name the standby instead, by its"
                  + " application_name in pg_stat_replication. Or declare durable-without=%s if"
                  + " nothing but standbys ever takes the log.")
              .formatted(primary.standbyNames(), STANDBY_NAMES),
          Session.MAY_PASS);
    }
  }

  private static void checkFsync(
      StandbyNames names, List<Follower> living, Found found, boolean isStart) throws SQLException {
    String declare = "declare durable-without=" + STANDBY_FSYNC;
    if (!found.standbys.stream().allMatch(Standby::syncs)) {
      throw new SQLException(
          "A standby has fsync = off, so its promotion can lose acknowledged writes. Set it to on,"
              + " or "
              + declare
              + " if its storage makes up for it.");
    }
    List<Follower> connected = names.among(living);
    boolean isAway = connected.size() < names.awaited();
    if (isAway || connected.stream().anyMatch(each -> standbysOf(each, living, found).isEmpty())) {
      String reason =
          "The synchronous standby cannot be asked whether it has fsync = on. List it in the URL. To"
              + " tell it from other replicas, list those too, give it a replication slot, or grant"
              + " this user pg_read_all_stats. Or make sure of that setting and "
              + declare
              + "."
              + found.failures.stream().map(" "::concat).collect(Collectors.joining());
      if (isStart) {
        // A host that gave no answer, or that is not connected, may be about to.
        boolean mayPass =
            isAway
                || !found.failures.isEmpty()
                || found.standbys.stream().anyMatch(each -> each.receiver() == 0);
        throw new SQLException(reason, mayPass ? Session.MAY_PASS : null);
      }
      LOG.debug(reason);
    }
  }
}
