package dev.leasehold.audit.member;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Kind;
import dev.leasehold.audit.record.Outcome;
import dev.leasehold.audit.record.Records;
import dev.leasehold.audit.record.Request;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes calls, records them, and asks on standard output for other processes to repeat some. */
final class Client {
  private final Api api;
  private final Records records;
  private final Freezes freezes;
  private final int process;
  private final AtomicInteger inFlight = new AtomicInteger();
  private final LongAdder answered = new LongAdder();

  Client(Api api, Records records, Freezes freezes, int process) {
    this.api = api;
    this.records = records;
    this.freezes = freezes;
    this.process = process;
  }

  int inFlight() {
    return inFlight.get();
  }

  long takeAnswered() {
    return answered.sumThenReset();
  }

  /** Asks for a repeat of one request in fifty, which may come before, with or after its call. */
  static Request sometimesRepeated(Request request) {
    if (request.hasId() && ThreadLocalRandom.current().nextInt(50) == 0) {
      askForRetry(request);
    }
    return request;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // a callback that fails leaves inFlight above 0
  void call(Request request, boolean blocking, Consumer<Call> then) {
    inFlight.incrementAndGet();
    long frozenBefore = freezes.totalMicros();
    if (request.kind().isWrite()) {
      long now = Call.nowMicros();
      records.add(new Call(request, process, now, now, 0, Outcome.SENT, ""));
    }
    long start = Call.nowMicros();
    attempt(request, blocking)
        .whenComplete(
            (shown, thrown) -> {
              long end = Call.nowMicros();
              long frozen = freezes.totalMicros() - frozenBefore;
              Throwable error = thrown instanceof CompletionException ? thrown.getCause() : thrown;
              Outcome outcome = outcome(request.kind(), error);
              String text = error == null ? shown : text(outcome, error);
              Call call = new Call(request, process, start, end, frozen, outcome, text);
              if (error instanceof OutcomeUnknownException unknown) {
                askForRetry(request.withId(unknown.requestId()));
              } else if (outcome.isAnswer()) {
                answered.increment();
              }
              records.add(call);
              then.accept(call);
              inFlight.decrementAndGet();
            });
  }

  private CompletableFuture<String> attempt(Request request, boolean blocking) {
    try {
      return blocking
          ? CompletableFuture.completedFuture(api.callBlocking(request))
          : api.callAsync(request);
    } catch (RuntimeException | AssertionError e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  private static void askForRetry(Request request) {
    if (request.kind().isWrite() && !request.kind().isFaulty()) {
      System.out.println(Member.RETRY + request);
    }
  }

  private static Outcome outcome(Kind kind, @Nullable Throwable error) {
    if (error == null) {
      return Outcome.OK;
    } else if (error instanceof RefusedException) {
      return Outcome.REFUSED;
    } else if (error instanceof UpdateFailedException) {
      // This says that nothing changed, which of a reused id would be a lie.
      return kind == Kind.REUSED_ID ? Outcome.BROKEN : Outcome.FAILED;
    } else if (error instanceof AlreadyAppliedException) {
      return Outcome.ALREADY_APPLIED;
    } else if (error instanceof RequestIdReusedException) {
      return Outcome.ID_REUSED;
    } else if (error instanceof NotAppliedException) {
      return Outcome.NOT_APPLIED;
    }
    return error instanceof OutcomeUnknownException ? Outcome.UNKNOWN : Outcome.BROKEN;
  }

  private static String text(Outcome outcome, Throwable error) {
    String text = outcome == Outcome.BROKEN ? error.toString() : error.getMessage();
    return String.valueOf(text).replace('\n', ' ');
  }
}
