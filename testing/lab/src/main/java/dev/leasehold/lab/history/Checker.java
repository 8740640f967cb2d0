package dev.leasehold.lab.history;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Checks every operation that a run's {@link Recorder}s wrote down and, where the folder has {@link
 * TenureRecorder}s' files and the servers' {@link Audits}, every epoch and grant.
 */
public final class Checker {
  private Checker() {}

  /**
   * Checks the records in a folder and its subfolders, on all cores, once their writers are done.
   *
   * @param keys how many keys the run loaded
   * @param skew the most that two hosts' wall clocks differed; zero if all ran on one host
   * @throws IllegalArgumentException if the records are missing, damaged or do not fit the
   *     arguments
   */
  public static Verdict check(Path folder, int keys, Duration skew) {
    return check(folder, keys, Clocks.within(skew));
  }

  /** Checks the records of several hosts, whose clocks have been measured. */
  public static Verdict check(Path folder, int keys, Clocks clocks) {
    return checkPart(folder, keys, 0, 1, clocks);
  }

  /** Checks one of several {@link Parts}, given every host's records of it. */
  public static Verdict checkPart(Path folder, int keys, int part, int parts, Clocks clocks) {
    List<Tape> tapes = Tape.openAll(folder, Row.WRITES, Row.WRITE_COLUMNS);
    tapes.addAll(Tape.openAll(folder, Row.READS, Row.READ_COLUMNS));
    if (tapes.isEmpty()) {
      throw new IllegalArgumentException("There are no records in " + folder);
    }
    List<Tape> tenureTapes = Tape.openAll(folder, TenureRecorder.SUFFIX, TenureRecorder.COLUMNS);
    var timeline =
        new Timeline(Stream.concat(tapes.stream(), tenureTapes.stream()).toList(), clocks);
    var calls = new CallsByKey(tapes, keys);
    var findings = new Findings(timeline);
    var transfers = new Transfers(timeline);
    var ledger = new Ledger();
    // Workers draw keys one by one, since the hot ones have neighbouring numbers.
    var nextKey = new AtomicInteger(part);
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(
            worker -> {
              for (int key; (key = nextKey.getAndAdd(parts)) < keys; ) {
                new KeyCheck(key, timeline).run(calls.of(key), transfers, ledger, findings);
              }
            });
    transfers.check(ledger, findings);
    ledger.check(findings);
    long storeEvents = Audits.checkEpochs(folder, keys, findings);
    long tenures = Tenures.check(folder, tenureTapes, timeline, findings);
    return new Verdict(
        calls.calls(),
        storeEvents,
        tenures,
        findings.count(),
        findings.examples(),
        ledger.unidentifiedWrites());
  }
}
