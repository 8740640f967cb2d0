package dev.leasehold.audit.check;

import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Checks the record of one world: each call alone, then its purses, then each of its slots. */
public final class WorldCheck {
  /** The default timeout, and half a second for a busy machine's scheduler. */
  private static final long DEADLINE_MICROS = 3_500_000;

  private final Verdict verdict;
  private final List<Fate> fates = new ArrayList<>();
  private final Map<Long, List<Call>> writes = new HashMap<>();
  private final Map<String, Long> counts = new HashMap<>();

  public WorldCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  /** Takes one line of the record. Those of one process must come in their order. */
  public void add(Call call) {
    Request request = call.request();
    if (!isAllowed(request.kind(), call.outcome())) {
      verdict.violation(Rule.WRONG_OUTCOME, call);
    }
    if (call.tookMicros() - call.frozenMicros() > DEADLINE_MICROS) {
      verdict.violation(Rule.LATE, call);
    }
    if (call.outcome().isAnswer()) {
      count("answered");
      count("answered: " + request.kind());
    } else if (call.outcome() != Outcome.SENT) {
      count("ended " + call.outcome());
    }
    if (request.kind().isWrite()) {
      writes.computeIfAbsent(request.number(), number -> new ArrayList<>(2)).add(call);
    } else if (call.outcome() == Outcome.OK && !call.shown().isEmpty()) {
      fates.add(Fate.of(call));
    }
  }

  /** Checks the lines together. The record must end with a read of every key that was written. */
  public void finish() {
    for (List<Call> lines : writes.values()) {
      Fate fate = Fate.of(lines, verdict);
      fates.add(fate);
      if (fate.retried()) {
        count("writes tried more than once");
      }
      if (fate.endMicros() == Fate.NEVER && fate.mayHaveApplied()) {
        count("writes left open by a killed caller");
      }
    }
    writes.clear();
    PurseCheck purses = new PurseCheck(verdict);
    Map<Integer, List<Fate>> slots = new HashMap<>();
    for (Fate fate : fates) {
      if (fate.request().kind().isOnSlot()) {
        slots.computeIfAbsent(fate.request().keys()[0], key -> new ArrayList<>()).add(fate);
      } else {
        purses.add(fate);
      }
    }
    purses.finish();
    slots.values().forEach(slot -> new SlotCheck(verdict).check(slot));
    counts.forEach(verdict::count);
  }

  private void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  private static boolean isAllowed(Kind kind, Outcome outcome) {
    return switch (outcome) {
      case SENT, NOT_APPLIED -> true;
      case OK -> !kind.isFaulty();
      case REFUSED -> kind.isWrite() && !kind.isFaulty() && kind != Kind.PUT && kind != Kind.DELETE;
      case ALREADY_APPLIED -> kind == Kind.UPDATE;
      case ID_REUSED -> kind == Kind.REUSED_ID;
      case FAILED -> kind == Kind.THROW;
      case UNKNOWN -> kind.isWrite() || kind == Kind.SNAPSHOT;
      case BROKEN -> false;
    };
  }
}
