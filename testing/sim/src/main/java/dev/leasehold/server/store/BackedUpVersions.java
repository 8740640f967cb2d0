package dev.leasehold.server.store;

import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Reads the versions that a restore replaces. It is in this package because files' parts are not
 * public.
 */
public final class BackedUpVersions {
  private BackedUpVersions() {}

  /** Returns the version of each row in a backup. */
  public static Map<Key, Long> in(Path backup) throws IOException {
    Map<Key, Long> versions = new HashMap<>();
    BackupFile.read(
        backup,
        page ->
            page.stream()
                .filter(entry -> Records.isRow(entry.key()))
                .forEach(
                    entry ->
                        versions.put(
                            Records.keyOf(entry.key()), RowRecord.versionOf(entry.value()))));
    return versions;
  }
}
