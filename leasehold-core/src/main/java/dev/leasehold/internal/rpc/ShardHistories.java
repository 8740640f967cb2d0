package dev.leasehold.internal.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The history in which a member has first met each shard. One that has had keys begins a later
 * history only when its loss is accepted, for which every member must be stopped. So a member that
 * meets two was only paused or cut off then, and may have shown what is lost. Any thread may call.
 */
public final class ShardHistories {
  private final Map<GroupId, Long> first = new ConcurrentHashMap<>();
  private volatile @Nullable Runnable onRepair;
  private volatile @Nullable GroupId repaired;

  ShardHistories() {}

  /** Makes the process a member. Servers and commands outlive a repair, and note nothing. */
  public void watch(Runnable whenRepaired) {
    onRepair = whenRepaired;
  }

  /** Takes a term of a group, and returns whether the process may use an answer of that term. */
  public boolean meet(GroupId group, long term) {
    Runnable listener = onRepair;
    if (listener == null || !group.isShard()) {
      return true;
    }
    long history = LogMark.historyOf(term);
    Long known = first.get(group);
    if (known == null) {
      known = first.merge(group, history, (earlier, unused) -> earlier);
    }
    if (history > known && repaired == null) {
      repaired = group;
      listener.run();
    }
    return history <= known;
  }

  /** Returns a shard that has been repaired since the process met it, if it knows of one. */
  public @Nullable GroupId repaired() {
    return repaired;
  }
}
