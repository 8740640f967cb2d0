package dev.leasehold.http;

import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.internal.access.TokenTable;
import java.util.List;

/**
 * Adds and withdraws a cluster's tokens from a program, such as a test. The command {@code
 * leasehold tokens} does the same, and more. Each call is a write, with the outcomes of any other.
 */
public final class HttpTokens {
  private final TokenTable tokens;

  /** Works on the tokens of this member's cluster. */
  public HttpTokens(Leasehold member) {
    tokens = new TokenTable(member);
  }

  /**
   * Adds a token, and returns its secret, of which the cluster keeps only a digest.
   *
   * @param rights each is {@code read:TABLE}, {@code write:TABLE}, {@code history:TABLE}, or {@code
   *     run:PROCEDURE:TABLES} with a table for each key, as in {@code run:deposit:player,guild}.
   *     The last table stands for any further keys. That right covers all of the procedure's
   *     versions, and lets the client see its results and refusals
   * @throws IllegalArgumentException if the name or a right is malformed
   * @throws RefusedException if the token exists already
   */
  public String add(String name, String... rights) {
    return tokens.add(name, List.of(rights));
  }

  /**
   * Removes a token. No member admits a request with it of which a part is sent after this returns.
   *
   * @throws RefusedException if there is no such token
   */
  public void withdraw(String name) {
    tokens.withdraw(name);
  }
}
