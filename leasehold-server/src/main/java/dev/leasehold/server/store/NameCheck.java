package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Receipt;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a leader knows of the callers' names in a commit, before it proposes that. It needs to have
 * seen each key's commits up to the version that the write follows. Any later one makes the write
 * unfit, so the answer holds when the step is applied, and the log needs no part in it.
 */
enum NameCheck {
  NEW,
  USED,
  UNKNOWN;

  /** The leader must have applied all that its predecessors committed. */
  static NameCheck of(Commit commit, ShardState state, long horizonMillis) {
    for (Commit.Write write : commit.writes()) {
      NameCheck check = of(write, state, horizonMillis);
      if (check != NEW) {
        return check;
      }
    }
    return NEW;
  }

  private static NameCheck of(Commit.Write write, ShardState state, long horizonMillis) {
    if (write.archive().isEmpty()) {
      return NEW;
    }
    Set<String> prepared = preparedNames(write, state);
    if (prepared == null || !state.summary.namesIndexed || !state.holdings.serves(write.key())) {
      return UNKNOWN;
    }
    for (Receipt receipt : write.archive()) {
      RequestId id = receipt.id();
      if (!id.generated()
          && (IssueTimes.earliest(id) <= horizonMillis
              || prepared.contains(id.name())
              || state.rows.archive.find(write.key(), id, horizonMillis) != null)) {
        return USED;
      }
    }
    return NEW;
  }

  /**
   * The commit before a write may have been acknowledged while it is only prepared here. Returns
   * its names if so, and null if that commit is missing.
   */
  private static @Nullable Set<String> preparedNames(Commit.Write write, ShardState state) {
    long before = write.row().version() - 1;
    Head head = state.rows.head(write.key());
    Attempt lock = state.lockOn(write.key());
    if (head == null || head.version() >= before) {
      return Set.of();
    } else if (lock == null) {
      return null;
    }
    for (Commit.Write earlier : Objects.requireNonNull(state.summary.prepared.get(lock)).writes()) {
      if (earlier.row().version() == before && earlier.key().equals(write.key())) {
        Set<String> names = new HashSet<>();
        earlier.archive().forEach(receipt -> names.add(receipt.id().name()));
        return names;
      }
    }
    return null;
  }
}
