package dev.leasehold.http;

import dev.leasehold.Ranking;
import dev.leasehold.Table;
import java.util.Objects;

/**
 * A ranking that HTTP clients may read, if they may read its table. Pass it to {@link
 * LeaseholdHttp.Builder#serve}, or make it a Spring bean.
 *
 * @param table the one that it ranks
 * @param name its part of the path: letters, digits, {@code _} and {@code -}
 */
public record HttpRanking(Table<?> table, String name, Ranking ranking) implements AutoCloseable {
  /** Checks the name, and that the right to read the table guards no other table's scores. */
  public HttpRanking {
    Objects.requireNonNull(table, "table");
    Objects.requireNonNull(ranking, "ranking");
    if (!ranking.tableName().equals(table.name())) {
      throw new IllegalArgumentException(
          "The ranking '%s' is of the table '%s', so it cannot be served as one of '%s'"
              .formatted(name, ranking.tableName(), table.name()));
    } else if (!name.matches("[\\w-]{1,80}")) {
      throw new IllegalArgumentException(
          "A ranking's name has 1 to 80 letters, digits, _ and -, unlike '" + name + "'");
    }
  }

  /** Closes the ranking. A server never does. */
  @Override
  public void close() {
    ranking.close();
  }
}
