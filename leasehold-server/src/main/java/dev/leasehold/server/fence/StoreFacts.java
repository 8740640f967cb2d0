package dev.leasehold.server.fence;

import dev.leasehold.store.HistorySetting;
import java.util.List;

/**
 * What holds of the whole store, and must outlast the disks of any one shard and those of the
 * coordinator. Every part of it only ever rises.
 *
 * @param versionFloor a key that has no record is at this version, or a lower one
 * @param settings those of history, changes and topics that have ever been set
 */
public record StoreFacts(boolean hasTimers, long versionFloor, List<HistorySetting> settings) {
  private static final long MIX = 0x9E3779B97F4A7C15L;

  /** Returns a number that differs between facts that do. It is never 0. */
  public long digest() {
    return withSettings(mix(mix(1, hasTimers ? 1 : 0), versionFloor));
  }

  /** Does the same for the settings alone. */
  public long settingsDigest() {
    return withSettings(0);
  }

  private long withSettings(long start) {
    long digest = start;
    for (HistorySetting each : settings) {
      digest = mix(mix(mix(digest, each.table().hashCode()), each.era()), each.revision());
      digest = mix(mix(digest, each.keepMillis()), each.sinceMillis());
    }
    return digest | Long.MIN_VALUE;
  }

  private static long mix(long digest, long next) {
    return digest * MIX + next;
  }
}
