package dev.leasehold.internal.api;

import dev.leasehold.Table;
import dev.leasehold.internal.call.KeyVersionCall;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.Key;
import java.util.concurrent.CompletableFuture;

/** Reads what the public API does not show, for the library's own tables. */
public final class OwnTables {
  private OwnTables() {}

  /** Whether no process of 0.12.0 can use the table's cluster any more. */
  public static boolean isUpgraded(Table<?> table) {
    return ((BlockingTable<?>) table).gate.entrance.keys().clusterLevel.has(Level.V0_13);
  }

  /** Gives the version that the store has for a key. */
  public static CompletableFuture<Long> versionOf(Table<?> table, String key) {
    return ((BlockingTable<?>) table)
        .gate.async(
            new PreparedCall<Long, Long>(
                table.name(),
                "get",
                (router, done) -> new KeyVersionCall(router, new Key(table.name(), key), done),
                version -> version));
  }
}
