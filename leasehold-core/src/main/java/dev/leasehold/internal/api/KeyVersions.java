package dev.leasehold.internal.api;

import dev.leasehold.Table;
import dev.leasehold.internal.call.KeyVersionCall;
import dev.leasehold.store.Key;
import java.util.concurrent.CompletableFuture;

/** Reads what the public API does not show of a key, for the library's own tables. */
public final class KeyVersions {
  private KeyVersions() {}

  /** Gives the version that the store has for a key. */
  public static CompletableFuture<Long> of(Table<?> table, String key) {
    return ((BlockingTable<?>) table)
        .gate.async(
            new PreparedCall<Long, Long>(
                table.name(),
                "get",
                (router, done) -> new KeyVersionCall(router, new Key(table.name(), key), done),
                version -> version));
  }
}
