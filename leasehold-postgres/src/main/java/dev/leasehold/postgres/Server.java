package dev.leasehold.postgres;

import java.sql.SQLException;

/**
 * One run of a primary, as the function {@code situation} describes it.
 *
 * @param name differs between copies of the data, and after a restart
 * @param hasStandby whether {@code synchronous_standby_names} is set
 */
record Server(String name, boolean hasStandby) {
  static Server of(Link link) throws SQLException {
    String[] words = link.query(String.class, "SELECT leasehold.situation()").split(" ", 2);
    return new Server(words[0], Boolean.parseBoolean(words[1]));
  }

  /** Each call carries this, and is refused where it differs. */
  String situation() {
    return name + " " + hasStandby;
  }
}
