package dev.leasehold.postgres;

import java.sql.SQLException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Refuses the settings under which the primary's wait proves nothing, if no standby is asked. */
final class UnaskedStandby {
  static final String EVERY_STANDBY = "every_standby";
  static final String STANDBY_NAMES = "standby_names";
  static final String MINOR_RELEASE = "minor_release";

  private static final Pattern AWAITED =
      Pattern.compile("(?i)\\s*(?:FIRST|ANY)?\\s*(\\d{1,9})\\s*\\(");
  private static final String IS_OLD =
      "SELECT v < 150013 OR v BETWEEN 160000 AND 160008 OR v BETWEEN 170000 AND 170004"
          + " FROM CAST(current_setting('server_version_num') AS integer) v";

  private UnaskedStandby() {}

  static void check(Link primary, String names, List<String> declared) throws SQLException {
    Matcher count = AWAITED.matcher(names);
    int awaited = count.lookingAt() ? Integer.parseInt(count.group(1)) : 1;
    int listed = names.replaceAll("\"[^\"]*\"", "name").split(",", -1).length;
    if (primary.query(String.class, "SHOW max_wal_senders").equals("0")) {
      throw new SQLException("With max_wal_senders = 0, no commit waits for a standby.");
    } else if (names.contains("*") && !declared.contains(STANDBY_NAMES)) {
      throw refusal(
          "With * in synchronous_standby_names, an archiver or a backup can acknowledge a write. Name the standby",
          STANDBY_NAMES);
    } else if (listed > awaited && !declared.contains(EVERY_STANDBY)) {
      throw refusal(
          "A commit waits for only some of synchronous_standby_names. Have it wait for all",
          EVERY_STANDBY);
    } else if (primary.query(Boolean.class, IS_OLD) && !declared.contains(MINOR_RELEASE)) {
      throw refusal(
          "Before 15.13, 16.9 and 17.5, a commit just after a restart may not wait for the standby. Upgrade PostgreSQL",
          MINOR_RELEASE);
    }
  }

  private static SQLException refusal(String advice, String name) {
    return new SQLException(advice + ", or declare durable-without=" + name + ".");
  }
}
