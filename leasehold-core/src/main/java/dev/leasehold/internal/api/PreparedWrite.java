package dev.leasehold.internal.api;

import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestId;
import dev.leasehold.Retry;
import dev.leasehold.internal.call.Change;
import dev.leasehold.internal.call.Completion;
import dev.leasehold.internal.call.EarlierReceipt;
import dev.leasehold.internal.call.Erasure;
import dev.leasehold.internal.call.FailFast;
import dev.leasehold.internal.call.PendingCall;
import dev.leasehold.internal.call.Router;
import dev.leasehold.internal.call.WriteCall;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OutdatedTypes.Excuse;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.CarriedCalls;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A write that has been checked and encoded. It makes the engine's call, and is its own retry, so
 * that a retry carries the bytes of the first try whatever the caller has done to its objects.
 *
 * @param name with the procedure, what a {@link dev.leasehold.CallListener} is told
 * @param arguments null if it is the library's own write, which nobody retries
 * @param thread the caller's, whose writes to one key stay in order
 * @param isRetry whether an earlier try has ended as unknown
 */
record PreparedWrite<T>(
    Gate gate,
    String name,
    String procedure,
    Change change,
    @Nullable Arguments arguments,
    Function<Value, T> decode,
    long thread,
    boolean isRetry)
    implements BiFunction<Router, Completion<Value>, PendingCall>, Retry, CarriedCalls.Source {

  /** Returns the first try of a write. */
  static <T> PreparedCall<Value, T> of(
      Gate gate,
      String name,
      String procedure,
      Change change,
      @Nullable Arguments arguments,
      Function<Value, T> decode) {
    long thread = gate.env.callingThread();
    return new PreparedWrite<>(gate, name, procedure, change, arguments, decode, thread, false)
        .call();
  }

  private PreparedCall<Value, T> call() {
    List<Key> keys = change.keys();
    return new PreparedCall<>(
        keys.get(0).table(),
        name,
        procedure,
        this,
        decode,
        change.argument().size(),
        change.stamp(),
        keys);
  }

  @Override
  public PendingCall apply(Router router, Completion<Value> done) {
    WriteCall call =
        change.plain() instanceof Ask.Erase
            ? Erasure.of(router, change, thread, done)
            : new WriteCall(router, change, thread, done);
    Arguments asked = arguments;
    if (change.stamp().call() != null && asked != null) {
      call.earlierReceipt = new EarlierReceipt(first -> judge(asked, first));
    }
    return gate.failsFast ? FailFast.guard(call) : call;
  }

  private EarlierReceipt.Verdict judge(Arguments asked, Receipt first) {
    return OutdatedTypes.excusing(
        Excuse.ALL,
        () -> new RetryCheck(asked, change.stamp(), gate.entrance.keys().schemas).judge(first));
  }

  /** Returns what the caller is told. A retry that has not run leaves the outcome unknown. */
  RuntimeException told(RuntimeException failure) {
    RuntimeException meant =
        isRetry && failure instanceof NotAppliedException
            ? new OutcomeUnknownException(
                String.valueOf(failure.getMessage()), change.stamp().givenId())
            : failure;
    return meant instanceof OutcomeUnknownException unknown ? unknown.retriedBy(this) : meant;
  }

  /** A process of release 0.12.0 cannot read an id that carries its call. */
  @Override
  public boolean owesDigests() {
    return arguments != null
        && change.stamp().id().generated()
        && change.stamp().mark().isEmpty()
        && gate.entrance.keys().clusterLevel.has(Level.V0_13);
  }

  @Override
  public RequestId idWithDigests() {
    Arguments asked = Objects.requireNonNull(arguments);
    return OutdatedTypes.excusing(Excuse.ALL, () -> asked.carriedBy(change.stamp().id()));
  }

  @Override
  public T run() {
    return gate.await(again());
  }

  @Override
  public CompletableFuture<T> runAsync() {
    return gate.async(again());
  }

  private PreparedCall<Value, T> again() {
    Stamp first = change.stamp();
    Change same =
        first.supplied()
            ? change
            : again(new WriteRequest(change, Objects.requireNonNull(arguments)), first.id());
    long caller = gate.env.callingThread();
    return new PreparedWrite<>(gate, name, procedure, same, arguments, decode, caller, true).call();
  }

  /**
   * Returns a write under the id that the library made for it. An owner then looks for its receipt
   * in the store too, and tells it from another call that has run under that id.
   */
  static Change again(WriteRequest request, RequestId id) {
    return request
        .change()
        .under(OutdatedTypes.excusing(Excuse.ALL, () -> request.arguments().stamp(id)));
  }
}
