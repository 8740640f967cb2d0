package dev.leasehold.postgres;

import java.sql.SQLException;

/**
 * One run of a primary, as the function {@code situation} describes it.
 *
 * @param name differs between copies of the data, and after a restart
 * @param standbyNames its {@code synchronous_standby_names}
 */
record Server(String name, String standbyNames) {
  static Server of(Link link) throws SQLException {
    String[] words = link.query(String.class, "SELECT leasehold.situation()").split(" ", 2);
    return new Server(words[0], words[1]);
  }

  /** Each call carries this, and is refused where it differs. */
  String situation() {
    return name + " " + standbyNames;
  }

  boolean hasStandby() {
    return !standbyNames.isEmpty();
  }
}
