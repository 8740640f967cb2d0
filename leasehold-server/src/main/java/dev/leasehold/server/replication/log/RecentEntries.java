package dev.leasehold.server.replication.log;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.leasehold.internal.actor.LongMap;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The newest entries. JRaft forgets an entry once it is applied, yet fetches all of it for its term
 * before each next append, and for the slower follower.
 */
final class RecentEntries {
  private static final long MAX_BYTES = 2 << 20;

  private LongMap<LogEntry> byIndex = new LongMap<>();
  private final ArrayDeque<LogEntry> oldestFirst = new ArrayDeque<>();
  private long bytes;

  synchronized void addAll(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      byIndex.put(entry.getId().getIndex(), entry);
      oldestFirst.add(entry);
      bytes += entry.estimatedSize();
    }
    while (bytes > MAX_BYTES && oldestFirst.size() > 1) {
      LogEntry oldest = oldestFirst.remove();
      byIndex.remove(oldest.getId().getIndex());
      bytes -= oldest.estimatedSize();
    }
  }

  synchronized @Nullable LogEntry get(long index) {
    return byIndex.get(index);
  }

  synchronized void clear() {
    byIndex = new LongMap<>();
    oldestFirst.clear();
    bytes = 0;
  }
}
