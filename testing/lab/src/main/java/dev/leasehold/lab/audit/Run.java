package dev.leasehold.lab.audit;

import dev.leasehold.audit.check.Verdict;
import dev.leasehold.audit.record.Call;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;

/** What all parts of one run share. */
public record Run(Path folder, Verdict verdict) {
  public Path records() {
    return folder.resolve("records");
  }

  /** Prints an event with the logs' time and the record's. */
  public void note(String event) {
    System.out.printf(
        "%tT %d %s%n", LocalTime.now(ZoneId.systemDefault()), Call.nowMicros(), event);
  }
}
