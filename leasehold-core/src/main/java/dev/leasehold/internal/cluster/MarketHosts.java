package dev.leasehold.internal.cluster;

import dev.leasehold.internal.protocol.Member;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Which member has lately said that it gathers the keys which transactions use in a table. That may
 * be this one. Of several, the last is remembered.
 */
public final class MarketHosts {
  private record Notice(Member host, long untilNanos) {}

  private final Map<String, Notice> byTable = new HashMap<>();

  public void put(String table, Member host, long untilNanos) {
    byTable.put(table, new Notice(host, untilNanos));
  }

  public @Nullable Member of(String table, long nowNanos) {
    Notice notice = byTable.isEmpty() ? null : byTable.get(table);
    return notice != null && nowNanos < notice.untilNanos ? notice.host : null;
  }

  void forget(LongPredicate gone) {
    byTable.values().removeIf(notice -> gone.test(notice.host.id()));
  }
}
