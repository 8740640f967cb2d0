package dev.leasehold.audit.cluster;

import dev.leasehold.audit.check.Verdict;
import dev.leasehold.audit.record.Call;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;

/** What all parts of one run share. */
public record Run(Path folder, Verdict verdict) {
  public Path records() {
    return folder.resolve("records");
  }

  Path log(String name) {
    return folder.resolve(name + ".log");
  }

  /** Prints an event with the logs' time and the record's. */
  public void note(String event) {
    System.out.printf(
        "%tT %d %s%n", LocalTime.now(ZoneId.systemDefault()), Call.nowMicros(), event);
  }

  void fault(String kind, Object victims) {
    verdict.count("fault: " + kind, 1);
    note(kind + " " + victims);
  }

  /** Runs a program to its end, and returns what it printed. */
  public static String execute(List<String> command) {
    try {
      Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      if (process.onExit().join().exitValue() != 0) {
        throw new IOException(command + " failed: " + output);
      }
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
