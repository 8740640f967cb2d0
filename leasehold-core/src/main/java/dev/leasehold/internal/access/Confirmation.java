package dev.leasehold.internal.access;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.api.OwnTables;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/**
 * Tells whether the tokens' key may have gone back to an earlier state since an operator last
 * confirmed it. A restore or a repair can lose a withdrawal, and leaves one trace on either store:
 * the key's version leaps to the time in microseconds. So the confirmed version is kept, and a
 * version far beyond it shows a leap. Losing that note can only ask for a needless confirmation.
 */
final class Confirmation {
  private static final String TABLE = "leasehold.tokens-confirmed";

  /** The first leap ends above this, and commits alone never reach it. */
  private static final long LEAST_AFTER_LEAP = Duration.ofDays(1).toMillis() * 1000;

  /** Two repairs are over a second apart. */
  private static final long LEAST_LEAP = 1_000_000;

  private final Table<?> tokens;
  private final String key;
  private final Table<Long> confirmed;

  Confirmation(Leasehold member, Table<?> tokens, String key) {
    this.tokens = tokens;
    this.key = key;
    confirmed = member.table(TABLE, Codecs.int64());
  }

  CompletableFuture<Boolean> isNeeded() {
    return OwnTables.versionOf(tokens, key)
        .thenCompose(
            version ->
                version < LEAST_AFTER_LEAP
                    ? CompletableFuture.completedFuture(false)
                    : confirmed
                        .async()
                        .get(key)
                        .thenApply(last -> last == null || version - last >= LEAST_LEAP));
  }

  /** Confirms the key as it is now. */
  void give() {
    long version = await(OwnTables.versionOf(tokens, key));
    if (version >= LEAST_AFTER_LEAP) {
      confirmed.put(key, version);
    }
  }

  static <T> T await(CompletableFuture<T> call) {
    try {
      return call.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
