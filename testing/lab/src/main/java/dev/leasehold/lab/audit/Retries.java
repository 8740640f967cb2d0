package dev.leasehold.lab.audit;

import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Records;
import dev.leasehold.audit.record.Request;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** Requests that are sent to one member after another, until one of them has the answer. */
final class Retries {
  private static final long RESEND_MICROS = 3_500_000;

  private record Due(Request request, long atMicros) {}

  private final Set<Long> open = new HashSet<>();
  private final Queue<Due> queue = new PriorityQueue<>(Comparator.comparingLong(Due::atMicros));

  /** Adds a request. Half are due at once, to race with the first try, and half within 5 s. */
  synchronized void add(Request request) {
    if (open.add(request.number())) {
      long delay = Math.max(0, ThreadLocalRandom.current().nextLong(-5_000_000, 5_000_000));
      queue.add(new Due(request, Call.nowMicros() + delay));
    }
  }

  /** Adds the writes that a process was in the middle of when it ended, if they have an id. */
  void adopt(Records records, int process) {
    Map<Long, Request> unanswered = new HashMap<>();
    for (int world = 0; world < Request.WORLDS; world++) {
      records.read(
          world,
          "" + process,
          call -> {
            Request request = call.request();
            if (call.outcome() != Outcome.SENT) {
              unanswered.remove(request.number());
            } else if (request.hasId() && !request.kind().isFaulty()) {
              unanswered.put(request.number(), request);
            }
          });
    }
    unanswered.values().forEach(this::add);
  }

  synchronized void settle(long number) {
    open.remove(number);
  }

  synchronized int size() {
    return open.size();
  }

  synchronized List<Request> examples() {
    return queue.stream()
        .map(Due::request)
        .filter(r -> open.contains(r.number()))
        .limit(5)
        .toList();
  }

  /** Returns a request that is due, if there is one. It falls due again unless it is settled. */
  synchronized Optional<Request> next() {
    long now = Call.nowMicros();
    while (!queue.isEmpty() && queue.element().atMicros() <= now) {
      Request request = queue.remove().request();
      if (open.contains(request.number())) {
        queue.add(new Due(request, now + RESEND_MICROS));
        return Optional.of(request);
      }
    }
    return Optional.empty();
  }
}
