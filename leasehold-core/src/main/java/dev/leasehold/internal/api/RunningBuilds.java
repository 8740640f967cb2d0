package dev.leasehold.internal.api;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.TrialCall;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.peer.TrialMessage.Tried;
import dev.leasehold.internal.peer.TrialMessage.TryToRead;
import dev.leasehold.internal.schema.SchemaEntry;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The members that had a table's classes when a tool first asked. Only they can run its
 * constructors and deserializers. For one thread.
 */
final class RunningBuilds {
  private final Gate gate;
  private final String table;
  private @Nullable List<Address> members;

  RunningBuilds(Gate gate, String table) {
    this.gate = gate;
    this.table = table;
  }

  /** Says for each value why none of them can read it, or "" if one can or none has answered. */
  List<String> problemsOf(List<byte[]> values) {
    if (members == null) {
      members = new ArrayList<>(ask(null, List.of()).keySet());
    }
    List<String> problems = new ArrayList<>(Collections.nCopies(values.size(), ""));
    List<Integer> unread = IntStream.range(0, values.size()).boxed().toList();
    for (Address member : List.copyOf(members)) {
      if (unread.isEmpty()) {
        break;
      }
      List<String> found = ask(member, unread.stream().map(values::get).toList()).get(member);
      if (found == null) {
        members.remove(member);
        continue;
      }
      for (int i = 0; i < found.size(); i++) {
        problems.set(unread.get(i), found.get(i).isEmpty() ? "" : describe(member, found.get(i)));
      }
      unread = unread.stream().filter(at -> !problems.get(at).isEmpty()).toList();
    }
    return problems;
  }

  private String describe(Address member, String problem) {
    return "no running build of the table '%s' can read the value. In the member at %s %s"
        .formatted(table, member, problem);
  }

  private Map<Address, List<String>> ask(@Nullable Address member, List<byte[]> values) {
    Map<Address, List<String>> problems = new LinkedHashMap<>();
    ask(gate, member, table, number -> new TryToRead(number, table, values))
        .given()
        .forEach(
            (from, answer) -> {
              if (answer instanceof Tried tried
                  && tried.hasClasses()
                  && tried.problems().size() == values.size()) {
                problems.put(from, tried.problems());
              }
            });
    return problems;
  }

  /** Asks one member, or all others if that is null, about what has some entry. */
  static TrialCall.Answers ask(
      Gate gate, @Nullable Address member, String entry, LongFunction<TrialMessage> question) {
    return gate.await(
        new PreparedCall<TrialCall.Answers, TrialCall.Answers>(
            SchemaEntry.TABLE,
            "trial",
            (router, done) -> new TrialCall(router, member, entry, question, done),
            answers -> answers));
  }
}
