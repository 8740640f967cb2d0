package dev.leasehold.audit.record;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * An answered call on a session, which is a key with a time to live. Its value names the call that
 * opened it and the one that last renewed it. A call that finds none has 0 for both.
 *
 * @param number names this call if it opened or renewed the session, and is 0 if it only looked
 * @param opener with {@code renewer}, the value that the call found
 */
public record Visit(
    int key, long number, long startMicros, long endMicros, long opener, long renewer) {
  public static final long LIFE_MICROS = 700_000;

  /** Ends a whole line. A process that is killed may leave half of one. */
  private static final String END = " .";

  /** Returns the folder that holds each process's visits. */
  public static Path folder(Path records) throws IOException {
    return Files.createDirectories(records.resolve("sessions"));
  }

  public static List<Visit> readAll(Path records) throws IOException {
    List<Visit> visits = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder(records))) {
      for (Path file : files.toList()) {
        Files.readAllLines(file).stream()
            .filter(line -> line.endsWith(END))
            .map(Visit::parse)
            .forEach(visits::add);
      }
    }
    return visits;
  }

  private static Visit parse(String line) {
    long[] at = Stream.of(line.split(" ", -1)).limit(6).mapToLong(Long::parseLong).toArray();
    return new Visit((int) at[0], at[1], at[2], at[3], at[4], at[5]);
  }

  /** Returns the opener of the session that the key had when this call took effect, or 0. */
  public long session() {
    return opener != 0 ? opener : number;
  }

  public String line() {
    return key
        + " "
        + number
        + " "
        + startMicros
        + " "
        + endMicros
        + " "
        + opener
        + " "
        + renewer
        + END
        + "\n";
  }
}
