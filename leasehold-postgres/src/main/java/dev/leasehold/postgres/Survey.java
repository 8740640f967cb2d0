package dev.leasehold.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;

/**
 * What a primary says of itself before a process is admitted to it.
 *
 * @param isNewToTheData no call has been answered since its start or promotion
 * @param release as in {@code server_version_num}
 * @param takesStandbys whether {@code max_wal_senders} is above 0
 * @param senders changes whenever the followers do. A call that carries it gives no answer where it
 *     differs.
 * @param followers the standbys, subscribers and archivers that are connected
 * @param backups the names of the base backups that are under way, which are not among the
 *     followers
 * @param situation the server's name and its {@code synchronous_standby_names}. Each call carries
 *     it, and is refused where it differs.
 */
record Survey(
    boolean isNewToTheData,
    int release,
    boolean takesStandbys,
    String senders,
    List<Follower> followers,
    List<String> backups,
    String situation) {

  /** A backup's stream of the log may have a slot of any name, or outlast the copy of the files. */
  private static final String BACKUPS =
      """
      SELECT coalesce(string_agg(application_name, chr(9)), '') FROM pg_stat_replication
      WHERE pid IN (SELECT pid FROM pg_stat_progress_basebackup)
        OR pid IN (SELECT active_pid FROM pg_replication_slots
                   WHERE temporary AND starts_with(slot_name, 'pg_basebackup_'))
      """;

  /**
   * One connection that takes the primary's log.
   *
   * @param pid the primary's process for it
   * @param isNoStandby it is a subscriber or an archiver of the log, so it cannot be promoted
   * @param slot its lasting replication slot, or else empty
   */
  record Follower(int pid, boolean isNoStandby, String slot, String name) {
    private static Follower parse(String text) {
      String[] words = text.split(" ", 4);
      return new Follower(
          Integer.parseInt(words[0]), Boolean.parseBoolean(words[1]), words[2], words[3]);
    }
  }

  static Survey of(Session session) throws SQLException {
    String[] lines = session.query(String.class, "SELECT leasehold.survey_2()").split("\n", 8);
    // Read after the senders, so that no backup among them is missed.
    String backups = session.query(String.class, BACKUPS);
    return new Survey(
        Boolean.parseBoolean(lines[2]),
        Integer.parseInt(lines[3]),
        Boolean.parseBoolean(lines[4]),
        lines[0],
        lines[1].isEmpty()
            ? List.of()
            : Stream.of(lines[1].split("\t", -1)).map(Follower::parse).toList(),
        backups.isEmpty() ? List.of() : List.of(backups.split("\t", -1)),
        lines[7]);
  }

  /** Returns the name by which a {@link Mark} knows this server. */
  String server() {
    return situation.substring(0, situation.indexOf(' '));
  }

  String standbyNames() {
    return situation.substring(situation.indexOf(' ') + 1).strip();
  }
}
