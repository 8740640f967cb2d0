package dev.leasehold.lab.history;

import dev.leasehold.lab.history.Row.Outcome;
import dev.leasehold.lab.history.Violation.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ForkJoinPool;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Compares the histories that the cluster has kept with what a run's callers saw. */
public final class KeptWrites {
  /** Each waits for the store for most of its time. */
  private static final int READERS = 64;

  private final Timeline timeline;
  private final CallsByKey calls;
  private final Findings findings;

  private KeptWrites(Path folder, int keys, Clocks clocks) {
    List<Tape> tapes = Tape.openAll(folder, Row.WRITES, Row.WRITE_COLUMNS);
    tapes.addAll(Tape.openAll(folder, Row.READS, Row.READ_COLUMNS));
    timeline = new Timeline(tapes, clocks);
    calls = new CallsByKey(tapes, keys);
    findings = new Findings(timeline);
  }

  /**
   * Checks every key. The verdict counts the records of history as its operations.
   *
   * @param histories gives a key's writes since it was loaded, the oldest first, to any thread
   */
  public static Verdict check(Path folder, int keys, IntFunction<List<KeptWrite>> histories) {
    return checkPart(folder, keys, 0, 1, Clocks.within(Duration.ZERO), histories);
  }

  /** Checks one of several {@link Parts}, given every host's records of it. */
  public static Verdict checkPart(
      Path folder,
      int keys,
      int part,
      int parts,
      Clocks clocks,
      IntFunction<List<KeptWrite>> histories) {
    KeptWrites check = new KeptWrites(folder, keys, clocks);
    ForkJoinPool readers = new ForkJoinPool(READERS);
    try {
      long records =
          readers
              .submit(
                  () ->
                      IntStream.range(0, keys)
                          .parallel()
                          .filter(key -> key % parts == part)
                          .mapToLong(key -> check.report(key, histories.apply(key)))
                          .sum())
              .join();
      return new Verdict(records, 0, 0, check.findings.count(), check.findings.examples(), 0);
    } finally {
      readers.shutdown();
    }
  }

  private int report(int key, List<KeptWrite> history) {
    try {
      compare(key, history);
    } catch (Broken broken) {
      broken.report(key, findings);
    }
    return history.size();
  }

  private void compare(int key, List<KeptWrite> history) throws Broken {
    Writes writes = new Writes(key, timeline);
    Call finalRead = null;
    for (Call call : calls.of(key)) {
      if (!call.isRead()) {
        writes.add(call);
      } else if (call.outcome() == Outcome.FINAL_READ) {
        finalRead = call;
      }
    }
    if (finalRead == null) {
      throw new Broken(Kind.NO_FINAL_READ, "it was not read at the end");
    }
    Map<Long, Write> byTag =
        writes.all().stream().collect(Collectors.toMap(Write::tag, write -> write));
    State state = State.initial(key);
    for (KeptWrite kept : history) {
      if (!kept.before().equals(state)) {
        throw new Broken(Kind.LOST_WRITE, "its history jumps from " + state + " to " + kept);
      }
      Write write = byTag.get(state.digest() ^ kept.after().digest());
      if (write == null) {
        throw new Broken(Kind.IMPOSSIBLE_VALUE, "its history has what no one call did: " + kept);
      }
      place(key, kept, write);
      state = kept.after();
    }
    if (!state.equals(finalRead.state(key))) {
      throw new Broken(Kind.LOST_WRITE, "its history ends at " + state, finalRead);
    }
    for (Write write : writes.all()) {
      if (write.isAcknowledged() && !write.placed) {
        throw new Broken(Kind.LOST_WRITE, "its history lacks a write", write.telling());
      }
    }
  }

  private static void place(int key, KeptWrite kept, Write write) throws Broken {
    Call call = write.telling();
    if (write.placed) {
      throw new Broken(Kind.APPLIED_TWICE, "its history has a write twice", call);
    } else if (!write.isAcknowledged() && !write.isUnknown()) {
      throw new Broken(Kind.APPLIED_AFTER_NO, "its history has a write that was not applied", call);
    }
    write.placed = true;
    int partner = call.key() == key ? call.toKey() : call.key();
    boolean isUnnamed =
        kept.operation() == KeptWrite.UNTOLD || (kept.operation() == 0 && !call.isTransfer());
    if (kept.partner() != partner
        || (kept.operation() != call.operation() && !isUnnamed)
        || (write.isAcknowledged() && !call.state(key).equals(kept.after()))) {
      throw new Broken(Kind.FORKED_KEY, "its history tells a write as " + kept, call);
    }
  }
}
