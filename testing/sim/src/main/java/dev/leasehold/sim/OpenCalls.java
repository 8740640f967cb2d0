package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;

import dev.leasehold.CodecException;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.LinkedHashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One service's unanswered calls. It records their answers, and checks that each comes in time. */
final class OpenCalls {
  /** A turn comes up to a millisecond after a pause has ended, and may leave mail for the next. */
  private static final long SLACK_NANOS = 20 * MILLISECOND;

  private final Cluster cluster;
  private final World world;
  private final Machine machine;
  private final LongSupplier disturbedUntil;
  private final Set<Call> waiting = new LinkedHashSet<>();

  /** {@code disturbedUntil} gives the time before which a fault excuses a late answer. */
  OpenCalls(Cluster cluster, Machine machine, LongSupplier disturbedUntil) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.machine = machine;
    this.disturbedUntil = disturbedUntil;
  }

  Call add(Request request, @Nullable RequestId id, Consumer<@Nullable Answer> then) {
    Call call = new Call(request, id, then);
    waiting.add(call);
    return call;
  }

  boolean isEmpty() {
    return waiting.isEmpty();
  }

  /** Tells each caller that its process has ended. */
  void abandon() {
    waiting.forEach(call -> world.after(0, () -> call.then.accept(null)));
    waiting.clear();
  }

  @Override
  public String toString() {
    return waiting.toString();
  }

  final class Call {
    private final Request request;
    private final Availability availability;
    private final Consumer<@Nullable Answer> then;
    private final boolean hasCallersId;

    /** Whether it was told that a try with another time had run. */
    private boolean reused;

    private Call(Request request, @Nullable RequestId id, Consumer<@Nullable Answer> then) {
      this.hasCallersId = id != null && !id.generated();
      this.request = request;
      availability = new Availability(cluster, request);
      this.then = then;
    }

    Answer answer(@Nullable String result, @Nullable Throwable failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (cause instanceof RequestIdReusedException e && cluster.mix.losesTimeOf(request)) {
        reused = true;
        return Answer.told(request, e.firstOutcome()).orElseThrow();
      }
      if (cause instanceof UpdateFailedException
          && String.valueOf(cause.getMessage()).endsWith("does not return")
          && cluster.mayHaveHung(request)) {
        // The retry of a request whose function hangs fails without having seen its keys.
        return Answer.told(request, RequestOutcome.FAILED).orElseThrow();
      }
      if (hasCallersId
          && cause instanceof UpdateFailedException
          && cause.getCause() instanceof CodecException) {
        // A retry may still run, but no copy of this call may.
        cluster.count("ids not used up", 1);
        return new Answer(Answer.Outcome.NOT_APPLIED, cause.toString(), null);
      }
      return Answer.of(result, failure);
    }

    void end(Answer answer) {
      if (waiting.remove(this)) {
        world.trace(() -> "CALL " + request + " at " + machine + " ends: " + answer);
        cluster.count("calls " + answer.outcome().name().toLowerCase(Locale.ROOT), 1);
        availability.ended(answer);
        if (answer.untold() && !reused && answer.outcome() == Answer.Outcome.APPLIED) {
          cluster.history.requireCauseForNoResult(request);
        }
        cluster.history.answered(request, answer);
        world.after(0, () -> then.accept(answer));
      }
    }

    /** A process that is stopped cannot answer, and a suspended one does not count the time. */
    void watchDeadline() {
      if (!waiting.contains(this)) {
        return;
      }
      long dueNanos = machine.peekNanos() + cluster.mix.timeoutNanos();
      world.after(Timing.surelyAfter(cluster.mix.timeoutNanos()), () -> checkDeadline(dueNanos));
    }

    private void checkDeadline(long dueNanos) {
      long leftNanos =
          Math.max(dueNanos - machine.peekNanos(), disturbedUntil.getAsLong() - world.now())
              + SLACK_NANOS;
      if (waiting.contains(this)) {
        world.require(
            leftNanos > 0,
            "deadline",
            () -> request + " at " + machine + " has outlived its deadline");
        world.after(leftNanos + MILLISECOND, () -> checkDeadline(dueNanos));
      }
    }

    @Override
    public String toString() {
      return request.toString();
    }
  }
}
