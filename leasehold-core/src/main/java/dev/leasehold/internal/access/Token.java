package dev.leasehold.internal.access;

import dev.leasehold.Limits;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.wire.Text;
import java.util.List;

/**
 * What one client may do. A right is {@code read:TABLE}, {@code write:TABLE}, {@code history:TABLE}
 * or {@code run:PROCEDURE:TABLE,TABLE...}.
 *
 * @param digests the SHA-256 of each of its secrets, the newest last. It has two during a rotation
 */
public record Token(String name, List<String> digests, List<String> rights) {
  public boolean mayRead(String table) {
    return rights.contains("read:" + table);
  }

  public boolean mayWrite(String table) {
    return rights.contains("write:" + table);
  }

  public boolean mayReadHistory(String table) {
    return rights.contains("history:" + table);
  }

  /**
   * Returns each list of tables on which it may run a procedure. A procedure does not know its
   * tables, so only the right keeps a client from paying gems with gold.
   */
  public List<List<String>> tablesFor(String procedure) {
    return rights.stream()
        .map(right -> right.split(":", 3))
        .filter(parts -> parts[0].equals("run") && parts[1].equals(procedure))
        .map(parts -> List.of(parts[2].split(",", -1)))
        .toList();
  }

  /** Returns the right, or throws {@link IllegalArgumentException}. */
  static String checkRight(String right) {
    String[] parts = right.split(":", right.startsWith("run:") ? 3 : 2);
    if (parts.length == 3) {
      Text.check("A procedure's name", parts[1], Limits.MAX_NAME_BYTES);
      List.of(parts[2].split(",", -1)).forEach(Token::checkTable);
    } else if (parts.length == 2 && List.of("read", "write", "history").contains(parts[0])) {
      checkTable(parts[1]);
    } else {
      throw new IllegalArgumentException(
          "'%s' is not a right. Write read:TABLE, write:TABLE, history:TABLE, or run:PROCEDURE:TABLES with a table for each key, as in run:deposit:player,guild"
              .formatted(right));
    }
    return right;
  }

  private static void checkTable(String table) {
    if (TableNames.isReserved(table)) {
      throw new IllegalArgumentException(
          "The table '" + table + "' is the library's own, and no token has a right to it");
    }
    if (TableNames.check(table).equals("*")) {
      throw new IllegalArgumentException("A right names its table. There is no * for all tables");
    }
  }
}
