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
  /** Checks the name. */
  public HttpRanking {
    Objects.requireNonNull(table, "table");
    Objects.requireNonNull(ranking, "ranking");
    if (!name.matches("[\\w-]{1,80}")) {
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
