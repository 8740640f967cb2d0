package dev.leasehold.audit.check;

import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Purse;
import dev.leasehold.audit.record.Request;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks that a world's purses are strictly serializable. Every value names its version, its writer
 * and the writer before, so the order of each key's writes is known, and no search is needed.
 */
final class PurseCheck {
  private final Verdict verdict;
  private final Schedule schedule;
  private final List<Key> keys = new ArrayList<>();
  private final Map<Long, Write> writes = new HashMap<>();

  private record Seen<T>(T what, Fate by) {}

  /** A write that may have applied, and the version that it is known to have made of each key. */
  private record Write(Schedule.Step step, Fate fate, long[] versions) {}

  private static final class Key {
    final Map<Long, Seen<Purse>> values = new HashMap<>();
    final Map<Long, Seen<Long>> writers = new TreeMap<>();
    Purse newest;

    /** Bounds on the number of versions whose writer nobody saw. */
    long leastUnseen;

    long mostUnseen;

    Key(int key) {
      newest = Purse.initial(key);
    }
  }

  PurseCheck(Verdict verdict) {
    this.verdict = verdict;
    schedule = new Schedule(verdict);
    for (int key = 0; key < Request.PURSES; key++) {
      keys.add(new Key(key));
    }
  }

  void add(Fate fate) {
    Request request = fate.request();
    Schedule.Step step = schedule.step(fate);
    if (fate.mayHaveApplied()) {
      writes.put(request.number(), new Write(step, fate, new long[request.keysChanged()]));
    }
    Call answer = fate.answer();
    if (answer == null || fate.is(Outcome.FAILED)) {
      return;
    }
    List<Purse> shown = Purse.parseAll(answer.shown());
    if (shown.size() != request.keys().length) {
      verdict.violation(Rule.WRONG_OUTCOME, fate);
      return;
    }
    for (int i = 0; i < shown.size(); i++) {
      int key = request.keys()[i];
      Purse purse = shown.get(i);
      see(key, purse, fate);
      if (!fate.is(Outcome.OK) || i >= request.keysChanged()) {
        // The reads of a getAll are not one snapshot.
        (request.kind() == Kind.GET_ALL ? schedule.step(fate) : step).reads(key, purse.version());
      } else if (purse.stamp() != request.number()) {
        verdict.violation(Rule.WRONG_OUTCOME, "the result is another request's", fate);
      }
    }
  }

  void finish() {
    for (int key = 0; key < keys.size(); key++) {
      for (var writer : keys.get(key).writers.entrySet()) {
        place(key, writer.getKey(), writer.getValue());
      }
      checkThreadOrder(keys.get(key));
    }
    writes.values().forEach(this::allowForUnseen);
    for (Key key : keys) {
      long unseen = key.newest.version() - key.writers.size();
      if (unseen > key.mostUnseen) {
        verdict.violation(Rule.PHANTOM, unseen + " versions have no writer, below " + key.newest);
      }
    }
    writes.values().forEach(this::checkWhole);
    checkConserved();
    schedule.check();
  }

  private void see(int number, Purse purse, Fate by) {
    Key key = keys.get(number);
    if (purse.version() == 0) {
      if (!purse.equals(Purse.initial(number))) {
        verdict.violation(Rule.PHANTOM, by);
      }
      return;
    }
    agree(key.values, purse.version(), purse, by);
    agree(key.writers, purse.version(), purse.stamp(), by);
    if (purse.version() > 1) {
      agree(key.writers, purse.version() - 1, purse.parent(), by);
    }
    if (purse.version() > key.newest.version()) {
      key.newest = purse;
    }
  }

  private <T> void agree(Map<Long, Seen<T>> known, long version, T what, Fate by) {
    Seen<T> earlier = known.putIfAbsent(version, new Seen<>(what, by));
    if (earlier != null && !earlier.what().equals(what)) {
      verdict.violation(Rule.FORK, "at version " + version, earlier.by(), by);
    }
  }

  private void place(int key, long version, Seen<Long> writer) {
    Write write = writes.get(writer.what());
    for (int i = 0; write != null && i < write.versions().length; i++) {
      if (write.fate().request().keys()[i] == key) {
        if (write.versions()[i] != 0) {
          verdict.violation(Rule.TWICE, write.fate(), writer.by());
        } else {
          write.versions()[i] = version;
          write.step().writes(key, version);
        }
        return;
      }
    }
    verdict.violation(Rule.PHANTOM, "written by " + writer.what(), writer.by());
  }

  /** A retry counts as a new write, so a write that had one may come anywhere. */
  private void checkThreadOrder(Key key) {
    Map<Long, Fate> lastOfThread = new HashMap<>();
    for (Seen<Long> writer : key.writers.values()) {
      Write write = writes.get(writer.what());
      if (write == null || write.fate().retried() || write.fate().request().thread() == 0) {
        continue;
      }
      Fate before = lastOfThread.put(write.fate().request().thread(), write.fate());
      if (before != null && before.request().number() > writer.what()) {
        verdict.violation(Rule.OVERTAKEN, write.fate(), "took effect after", before);
      }
    }
  }

  private void allowForUnseen(Write write) {
    for (int i = 0; i < write.versions().length; i++) {
      if (write.versions()[i] == 0) {
        keys.get(write.fate().request().keys()[i]).mostUnseen++;
      }
    }
  }

  /** A write that was seen on one key, or was said to have applied, needs a version of each key. */
  private void checkWhole(Write write) {
    if (write.fate().appliedByMicros() == Fate.NEVER
        && Arrays.stream(write.versions()).allMatch(version -> version == 0)) {
      return;
    }
    for (int i = 0; i < write.versions().length; i++) {
      Key key = keys.get(write.fate().request().keys()[i]);
      if (write.versions()[i] == 0
          && ++key.leastUnseen > key.newest.version() - key.writers.size()) {
        verdict.violation(Rule.TORN, write.fate());
      }
    }
  }

  private void checkConserved() {
    long extraGold = 0;
    long swords = 0;
    long doubled = 0;
    for (int key = 0; key < keys.size(); key++) {
      Purse purse = keys.get(key).newest;
      extraGold += purse.gold() - Purse.initial(key).gold();
      doubled |= swords & purse.swords();
      swords |= purse.swords();
    }
    if (extraGold != 0 || doubled != 0 || ~swords != 0) {
      verdict.violation(
          Rule.NOT_CONSERVED,
          String.format("gold %+d, swords doubled %x, lost %x", extraGold, doubled, ~swords));
    }
  }
}
