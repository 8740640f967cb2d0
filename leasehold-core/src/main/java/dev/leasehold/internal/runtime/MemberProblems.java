package dev.leasehold.internal.runtime;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.member.Counters;
import java.util.ArrayList;
import java.util.List;

/** Says what is wrong with a member, for its health check and for {@code status}, on any thread. */
record MemberProblems(Supervisor supervisor, Counters counters, List<Env> envs) {
  List<String> sentences() {
    List<String> problems = new ArrayList<>();
    String hang = supervisor.hang();
    if (hang != null) {
      problems.add("It is not live: " + hang + ".");
    }
    if (supervisor.hasLostTooManyThreads()) {
      problems.add("It is not live: too many functions have never returned. Its log names them.");
    }
    long stallMillis = counters.get(Counters.Counter.STORE_STALL_MILLIS);
    if (stallMillis > 0) {
      problems.add("The store has left its calls unanswered for " + stallMillis + " ms.");
    }
    long unreached = counters.get(Counters.Counter.UNREACHED_MEMBERS);
    if (unreached > 0) {
      problems.add("It cannot reach " + unreached + " other members that have their leases.");
    }
    envs.forEach(env -> problems.addAll(env.detours()));
    return List.copyOf(problems);
  }
}
