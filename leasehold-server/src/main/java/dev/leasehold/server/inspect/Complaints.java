package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.ProblemMessages.Problems;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers what members, servers and gateways say is wrong with themselves. */
final class Complaints {
  /** One cut link can make a third of a large fleet complain. */
  private static final int MOST_SHOWN = 20;

  private Complaints() {}

  /** Takes the name of each process that has just answered. */
  static List<String> of(Calls calls, Map<Address, String> processes) {
    Map<String, Calls.Pending> asked = new LinkedHashMap<>();
    processes.forEach(
        (address, name) -> asked.put(name + " at " + address, calls.problemsOf(address)));
    List<String> all = new ArrayList<>();
    asked.forEach(
        (who, answer) -> {
          try {
            answer.await(Problems.class).sentences().forEach(each -> all.add(who + ": " + each));
          } catch (IOException silent) {
            // It has just stopped, as members do in every deploy.
          }
        });
    if (all.size() > MOST_SHOWN) {
      String rest = "There are " + (all.size() - MOST_SHOWN) + " more such reports.";
      all.subList(MOST_SHOWN, all.size()).clear();
      all.add(rest);
    }
    return all;
  }
}
