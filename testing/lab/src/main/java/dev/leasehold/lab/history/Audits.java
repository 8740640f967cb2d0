package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Violation.Kind;
import dev.leasehold.server.coordinator.Audit;
import dev.leasehold.server.store.AuditFile;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * Reads the servers' own records, which the checker finds in the run's folder by these endings.
 * Each replica has a file of its own, and the lab's key names are their numbers.
 */
public final class Audits {
  public static final String STORE_SUFFIX = ".store-audit";
  public static final String COORDINATOR_SUFFIX = ".coordinator-audit";

  private Audits() {}

  /** Whether a key is the library's own, such as a consumer's state or a table's entry. */
  public static boolean isOfLibrary(Key key) {
    return key.table().startsWith("leasehold.");
  }

  /** Returns a key's number. One of the library's is beyond the load's, and so is passed over. */
  static int number(Key key) {
    return isOfLibrary(key) ? Integer.MAX_VALUE : Integer.parseInt(key.name());
  }

  /** Checks promise P3 in every replica's record, and returns how many events they hold. */
  static long checkEpochs(Path folder, int keys, Findings findings) {
    return Tape.files(folder, STORE_SUFFIX).parallelStream()
        .mapToLong(file -> checkReplica(file, keys, findings))
        .sum();
  }

  private static long checkReplica(Path file, int keys, Findings findings) {
    long[] highest = new long[keys];
    long[] events = {0};
    try {
      AuditFile.read(
          file,
          event -> {
            events[0]++;
            int key = number(event.key());
            if (key >= keys) {
              // The hosts of a run meet through these.
              return;
            }
            if (event.epoch() < highest[key]) {
              findings.add(
                  Kind.SUPERSEDED_EPOCH,
                  "key %d: %s accepted a %s at epoch %d after epoch %d, in log entry %d"
                      .formatted(
                          key,
                          file.getFileName(),
                          event.kind(),
                          event.epoch(),
                          highest[key],
                          event.index()));
            }
            highest[key] = Math.max(highest[key], event.epoch());
          });
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return events[0];
  }

  /** Gives every grant, once for each replica that recorded it. */
  static void readGrants(Path folder, Consumer<Audit.Granted> grants) {
    try {
      for (Path file : Tape.files(folder, COORDINATOR_SUFFIX)) {
        dev.leasehold.server.coordinator.AuditFile.read(
            file,
            event -> {
              if (event instanceof Audit.Granted granted) {
                grants.accept(granted);
              }
            });
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
