package dev.leasehold.server.store;

import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.LongAccumulator;

/**
 * Reads the versions that a restore replaces. It is in this package because files' parts are not
 * public.
 *
 * @param highest of any key, with a row or without
 */
public record BackedUpVersions(Map<Key, Long> rows, long highest) {
  public static BackedUpVersions in(Path backup) throws IOException {
    Map<Key, Long> rows = new HashMap<>();
    LongAccumulator highest = new LongAccumulator(Math::max, 0);
    BackupFile.Contents contents =
        BackupFile.read(
            backup,
            page -> {
              for (Storage.Entry entry : page) {
                if (Records.isRow(entry.key())) {
                  rows.put(Records.keyOf(entry.key()), RowRecord.versionOf(entry.value()));
                } else if (Records.isClaim(entry.key())) {
                  highest.accumulate(Records.ClaimRecord.of(entry.value()).version());
                }
              }
            });
    rows.values().forEach(highest::accumulate);
    highest.accumulate(contents.floors().versionFloor);
    return new BackedUpVersions(rows, highest.get());
  }
}
