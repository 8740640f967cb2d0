package dev.leasehold.internal.api;

import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.call.TrialCall;
import dev.leasehold.internal.index.Builds;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.peer.TrialMessage.AskIndex;
import dev.leasehold.internal.peer.TrialMessage.IndexIs;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/** Takes the question of {@link Builds} to the fleet. */
record IndexBuilds(Gate gate) implements Builds {
  @Override
  public void ask(Definition untyped, Consumer<Census> reply) {
    Router router = gate.entrance.router();
    long nowNanos = gate.clock.nanos();
    Completion<TrialCall.Answers> done =
        Completion.of(
            answers -> reply.accept(censusOf(answers)),
            () -> reply.accept(new Census(List.of(), false)));
    router.admit(
        new TrialCall(
            router, null, untyped.table(), number -> new AskIndex(number, untyped.name()), done),
        nowNanos,
        nowNanos + gate.settings.timeoutNanos());
  }

  /** The same for a caller's thread, which waits. */
  Census await(Definition untyped) {
    return censusOf(
        RunningBuilds.ask(
            gate, null, untyped.table(), number -> new AskIndex(number, untyped.name())));
  }

  private static Census censusOf(TrialCall.Answers answers) {
    return new Census(
        answers.given().values().stream()
            .map(answer -> ((IndexIs) answer).name())
            .distinct()
            .map(name -> Objects.requireNonNull(Definition.named(name)))
            .filter(Definition::isTyped)
            .sorted(Definition.PREFERENCE)
            .toList(),
        answers.silent().isEmpty());
  }
}
