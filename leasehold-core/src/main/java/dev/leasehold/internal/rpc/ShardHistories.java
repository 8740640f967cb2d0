package dev.leasehold.internal.rpc;

import dev.leasehold.internal.rpc.ServerMessages.Sighting;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The history in which a member has first met each shard. One that has had keys begins a later
 * history only when its loss is accepted, for which every member must be stopped. So a member that
 * meets two was only paused or cut off then, and may have shown what is lost. Any thread may call.
 *
 * <p>A shard that is added while a member is away may get its keys and lose them, and the member
 * then meets only the later history. So without a lease it waits for the coordinator's word on a
 * shard that it has never met.
 */
public final class ShardHistories {
  /** Stands for a history that the member may have missed. It is before every other. */
  private static final long UNSEEN = -1;

  private final Map<GroupId, Long> first = new ConcurrentHashMap<>();
  private volatile @Nullable Runnable onRepair;
  private volatile @Nullable GroupId repaired;
  private volatile BooleanSupplier holdsLease = () -> false;

  /** Whether the coordinator has listed the shards while the member held a lease. */
  private volatile boolean isKeptInformed;

  ShardHistories() {}

  /** Makes the process a member. Servers and commands outlive a repair, and note nothing. */
  public void watch(Runnable whenRepaired) {
    onRepair = whenRepaired;
  }

  /** Takes the test of the member's newest lease. No loss is accepted while that holds. */
  public void admitted(BooleanSupplier leaseHolds) {
    holdsLease = leaseHolds;
  }

  /**
   * Takes the coordinator's list of the shards that have had keys.
   *
   * @param mayBeRepaired says which of them may have had an earlier history
   */
  public void told(List<Sighting> shards, Predicate<GroupId> mayBeRepaired) {
    for (Sighting each : shards) {
      if (isNew(each.group()) && mayBeRepaired.test(each.group())) {
        first.putIfAbsent(each.group(), UNSEEN);
      }
      compare(each.group(), each.mark().term());
    }
    if (holdsLease.getAsBoolean()) {
      isKeptInformed = true;
    }
  }

  /** Takes a term of a group, and returns whether the process may use an answer of that term. */
  public boolean meet(GroupId group, long term) {
    if (onRepair == null || !group.isShard()) {
      return true;
    }
    return (!isNew(group) || holdsLease.getAsBoolean()) && compare(group, term);
  }

  private boolean isNew(GroupId shard) {
    return isKeptInformed && !first.containsKey(shard);
  }

  private boolean compare(GroupId shard, long term) {
    long history = LogMark.historyOf(term);
    Long known = first.get(shard);
    if (known == null) {
      known = first.merge(shard, history, (earlier, unused) -> earlier);
    }
    Runnable listener = onRepair;
    if (history > known && repaired == null && listener != null) {
      repaired = shard;
      listener.run();
    }
    return history <= known;
  }

  /**
   * Returns a shard that has or may have been repaired in the member's life, if it knows of one.
   */
  public @Nullable GroupId repaired() {
    return repaired;
  }
}
