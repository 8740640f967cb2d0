package dev.leasehold.internal.api;

import dev.leasehold.internal.feed.ConsumerState;

/**
 * The library's tables whose keys are true of one cluster alone. In another they would pass for
 * work that has been done there, so no list of tables names them, and no import takes them.
 */
public final class LocalTables {
  /** The table that says which lines have been imported. */
  public static final String IMPORTS = "leasehold.imports";

  private LocalTables() {}

  public static boolean contains(String table) {
    return table.equals(IMPORTS) || table.equals(ConsumerState.TABLE);
  }
}
