package dev.leasehold.audit.check;

import dev.leasehold.audit.record.Visit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks that one key's sessions end neither early nor late, and never return (P10). */
public final class SessionCheck {
  /** Expiry goes by whole milliseconds of the wall clock, and the record by the monotonic one. */
  private static final long SLACK_MICROS = 5_000;

  private final Verdict verdict;
  private final Map<Long, Visit> renewals = new HashMap<>();

  /** For each session that a call has shown, the latest of its renewals that have returned. */
  private final Map<Long, Life> lives = new HashMap<>();

  private static final class Life {
    long shownMicros;
    @Nullable Visit renewal;
    @Nullable Visit end;
  }

  private SessionCheck(Verdict verdict) {
    this.verdict = verdict;
  }

  public static void check(List<Visit> visits, Verdict verdict) {
    verdict.count("answered: on sessions", visits.size());
    visits.stream()
        .collect(Collectors.groupingBy(Visit::key))
        .values()
        .forEach(ofKey -> new SessionCheck(verdict).check(ofKey));
  }

  /** Takes each call with what had been answered before it began. */
  private void check(List<Visit> visits) {
    visits.forEach(visit -> renewals.put(visit.number(), visit));
    Queue<Visit> open = new PriorityQueue<>(Comparator.comparingLong(Visit::endMicros));
    for (Visit visit :
        visits.stream().sorted(Comparator.comparingLong(Visit::startMicros)).toList()) {
      while (!open.isEmpty() && open.element().endMicros() < visit.startMicros()) {
        returned(open.remove());
      }
      begun(visit);
      open.add(visit);
    }
    verdict.count(
        "sessions seen to end", lives.values().stream().filter(life -> life.end != null).count());
  }

  private void begun(Visit visit) {
    Visit renewal = visit.renewer() == 0 ? null : renewals.get(visit.renewer());
    if (renewal != null
        && visit.startMicros() > renewal.endMicros() + Visit.LIFE_MICROS + SLACK_MICROS) {
      verdict.violation(Rule.EXPIRED_LATE, renewal, visit);
    }
    lives.forEach(
        (session, life) -> {
          if (session == visit.opener() && life.end != null) {
            verdict.violation(Rule.RETURNED, life.end, visit);
          } else if (session != visit.opener()
              && life.renewal != null
              && visit.endMicros()
                  < life.renewal.startMicros() + Visit.LIFE_MICROS - SLACK_MICROS) {
            verdict.violation(Rule.EXPIRED_EARLY, life.renewal, visit);
          }
        });
  }

  private void returned(Visit visit) {
    for (Map.Entry<Long, Life> each : lives.entrySet()) {
      Life life = each.getValue();
      if (each.getKey() != visit.opener()
          && life.end == null
          && life.shownMicros < visit.startMicros()) {
        life.end = visit;
      }
    }
    if (visit.session() != 0) {
      Life life = lives.computeIfAbsent(visit.session(), session -> new Life());
      life.shownMicros = life.shownMicros == 0 ? visit.endMicros() : life.shownMicros;
      if (visit.number() != 0
          && (life.renewal == null || life.renewal.startMicros() < visit.startMicros())) {
        life.renewal = visit;
      }
    }
  }
}
