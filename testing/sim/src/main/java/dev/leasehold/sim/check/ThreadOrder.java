package dev.leasehold.sim.check;

import dev.leasehold.sim.game.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** P9: which writes must take effect before which, since one thread started them on one key. */
final class ThreadOrder {
  private record Lane(Object thread, int key) {}

  private final Map<Lane, List<Integer>> lanes = new HashMap<>();
  private final Map<Integer, List<Integer>> earlier = new HashMap<>();

  /** A retry starts the write anew, so its place among the others is no longer known. */
  private final Set<Integer> retried = new HashSet<>();

  void started(Request request, @Nullable Object thread) {
    if (thread == null || !request.kind().writes()) {
      return;
    }
    List<Integer> before = new ArrayList<>();
    for (int key : request.keys()) {
      List<Integer> lane = lanes.computeIfAbsent(new Lane(thread, key), k -> new ArrayList<>());
      before.addAll(lane);
      lane.add(request.number());
    }
    earlier.put(request.number(), before);
  }

  void retried(Request request) {
    retried.add(request.number());
  }

  /** Returns the steps, each following also the writes that its thread started before it. */
  List<Step> imposeOn(List<Step> steps) {
    Map<Integer, Step> bound =
        steps.stream()
            .filter(step -> step.writes() && !retried.contains(step.request()))
            .collect(Collectors.toMap(Step::request, step -> step));
    return steps.stream()
        .map(step -> bound.containsKey(step.request()) ? following(step, bound) : step)
        .toList();
  }

  /** One that had ended before the step began comes first in any case. */
  private Step following(Step step, Map<Integer, Step> bound) {
    Stream<Integer> overlapping =
        earlier.getOrDefault(step.request(), List.of()).stream()
            .filter(other -> bound.containsKey(other) && bound.get(other).end() > step.start());
    return new Step(
        step.request(),
        step.start(),
        step.end(),
        step.certain(),
        step.accesses(),
        Stream.concat(step.follows().stream(), overlapping).toList());
  }
}
