package dev.leasehold.internal.caller;

import dev.leasehold.internal.owner.Host;
import dev.leasehold.store.Key;
import java.util.List;

/**
 * Picks the key at whose owner a transaction runs: the most contended, since lending stalls a key.
 */
final class Runner {
  private static final int QUIET_HERE = 0;
  private static final int BUSY_HERE = 1;
  private static final int UNKNOWN = 2;
  private static final int ELSEWHERE = 3;
  private static final int CONTENDED_HERE = Integer.MAX_VALUE;

  private Runner() {}

  /**
   * Also starts to take the other keys that may be free, so that they do not pile up at the runner.
   */
  static Key chooseKey(Router router, List<Key> keys) {
    Key chosen = keys.get(0);
    int best = -1;
    for (Key key : keys) {
      int rank = rank(router, key);
      if (rank == UNKNOWN) {
        router.host.take(key, null);
      }
      if (rank >= best) {
        best = rank;
        chosen = key;
      }
    }
    return chosen;
  }

  private static int rank(Router router, Key key) {
    Host host = router.host;
    if (host.serves(key)) {
      return host.isContended(key) ? CONTENDED_HERE : host.isBusy(key) ? BUSY_HERE : QUIET_HERE;
    }
    int uses = router.context.hints.uses(key);
    return uses < 0 ? UNKNOWN : ELSEWHERE + uses;
  }
}
