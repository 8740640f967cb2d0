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
 * @param situation the server's name and its {@code synchronous_standby_names}. Each call carries
 *     it, and is refused where it differs.
 */
record Survey(
    boolean isNewToTheData,
    int release,
    boolean takesStandbys,
    String senders,
    List<Follower> followers,
    String situation) {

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
    return new Survey(
        Boolean.parseBoolean(lines[2]),
        Integer.parseInt(lines[3]),
        Boolean.parseBoolean(lines[4]),
        lines[0],
        lines[1].isEmpty()
            ? List.of()
            : Stream.of(lines[1].split("\t", -1)).map(Follower::parse).toList(),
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
