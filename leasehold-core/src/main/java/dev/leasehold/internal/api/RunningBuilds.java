package dev.leasehold.internal.api;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.TrialCall;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.peer.TrialMessage.Rewritten;
import dev.leasehold.internal.peer.TrialMessage.Tried;
import dev.leasehold.internal.peer.TrialMessage.TryToRead;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.version.Conversion;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The members that have a table's classes. Only they can run its constructors and deserializers.
 * For one thread.
 */
final class RunningBuilds {
  private final Gate gate;
  private final String table;
  private final List<Address> members = new ArrayList<>();

  /** Whether the fleet has been asked since the last of those members went. */
  private boolean hasAskedAll;

  RunningBuilds(Gate gate, String table) {
    this.gate = gate;
    this.table = table;
  }

  /**
   * Returns each value as one of them writes it, or with the reason why none can. See {@link
   * Rewritten}. It returns nothing if none answers.
   */
  Optional<List<Conversion>> rewrite(List<byte[]> values) {
    Optional<List<Conversion>> made = askInTurn(values);
    if (made.isEmpty() && !hasAskedAll) {
      members.addAll(ask(null, List.of()).keySet());
      made = askInTurn(values);
    }
    hasAskedAll = made.isEmpty();
    return made;
  }

  /** Has the next call look for members again, though the last one found none. */
  void lookAgain() {
    hasAskedAll = false;
  }

  private Optional<List<Conversion>> askInTurn(List<byte[]> values) {
    List<Conversion> best =
        new ArrayList<>(Collections.nCopies(values.size(), new Conversion(null, "")));
    List<Integer> open = IntStream.range(0, values.size()).boxed().toList();
    for (Address member : List.copyOf(members)) {
      if (open.isEmpty()) {
        break;
      }
      List<Conversion> found = askForAll(member, open.stream().map(values::get).toList());
      if (found == null) {
        members.remove(member);
        continue;
      }
      for (int i = 0; i < found.size(); i++) {
        if (found.get(i).bytes() != null || best.get(open.get(i)).bytes() == null) {
          best.set(open.get(i), described(member, found.get(i)));
        }
      }
      open = open.stream().filter(at -> !best.get(at).problem().isEmpty()).toList();
    }
    return members.isEmpty() ? Optional.empty() : Optional.of(best);
  }

  /** Returns null if the member falls silent. */
  private @Nullable List<Conversion> askForAll(Address member, List<byte[]> values) {
    List<Conversion> all = new ArrayList<>();
    while (all.size() < values.size()) {
      List<Conversion> more = ask(member, values.subList(all.size(), values.size())).get(member);
      if (more == null || more.isEmpty()) {
        return null;
      }
      all.addAll(more);
    }
    return all;
  }

  private Conversion described(Address member, Conversion made) {
    return made.problem().isEmpty()
        ? made
        : new Conversion(
            made.bytes(),
            "no running build of the table '%s' can %s the value. In the member at %s %s"
                .formatted(table, made.bytes() == null ? "read" : "write", member, made.problem()));
  }

  private Map<Address, List<Conversion>> ask(@Nullable Address member, List<byte[]> values) {
    Map<Address, List<Conversion>> answers = new LinkedHashMap<>();
    ask(gate, member, table, number -> new TryToRead(number, table, values))
        .given()
        .forEach(
            (from, answer) -> {
              if (answer instanceof Rewritten all && all.values().size() <= values.size()) {
                answers.put(from, all.values());
              } else if (answer instanceof Tried tried
                  && tried.hasClasses()
                  && tried.problems().size() == values.size()) {
                answers.put(from, asTheyAre(values, tried.problems()));
              }
            });
    return answers;
  }

  /** A member of 0.12.0 says only whether it can read them. */
  private static List<Conversion> asTheyAre(List<byte[]> values, List<String> problems) {
    return IntStream.range(0, values.size())
        .mapToObj(
            i -> new Conversion(problems.get(i).isEmpty() ? values.get(i) : null, problems.get(i)))
        .toList();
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
