package dev.leasehold;

import dev.leasehold.internal.protocol.CarriedCalls;
import java.io.IOException;
import java.io.ObjectOutputStream;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The write may have taken effect, or may yet. <b>Call {@link #retry()}</b>: making the call again
 * with no id could apply it twice. Another process can repeat the call with {@link #requestId()}.
 * Either way it takes effect once, and returns the first result, or throws {@link
 * AlreadyAppliedException} if that was not kept. Stop once {@link #isTooOld()}.
 */
public final class OutcomeUnknownException extends LeaseholdException {
  private static final long serialVersionUID = 2;

  // The id's parts. Its text is made only if it is asked for, since overload makes many of these.
  private final String name;
  private final long member;
  private final long sequence;
  private final long issuedAtMillis;
  private final boolean tooOld;
  private final transient @Nullable Retry retry;

  /**
   * Null unless the id's name lacks digests, which {@link #wholeName} gets when it is asked for.
   */
  private transient CarriedCalls.@Nullable Source naming;

  private @Nullable String wholeName;

  /** Creates one for a request that is worth a retry. */
  public OutcomeUnknownException(String reason, RequestId requestId) {
    this(reason, requestId, false);
  }

  /** Creates one for the request. */
  public OutcomeUnknownException(String reason, RequestId requestId, boolean tooOld) {
    this(reason, requestId, tooOld, null);
  }

  private OutcomeUnknownException(
      String reason, RequestId requestId, boolean tooOld, @Nullable Retry retry) {
    super(reason, null, false);
    this.retry = retry;
    naming = retry instanceof CarriedCalls.Source source && source.owesDigests() ? source : null;
    this.tooOld = tooOld;
    name = naming != null ? CarriedCalls.UNSAID : requestId.name();
    member = requestId.member();
    sequence = requestId.sequence();
    issuedAtMillis = requestId.issuedAtMillis();
  }

  /** Returns one like this, whose {@link #retry()} does that. */
  public OutcomeUnknownException retriedBy(Retry repeat) {
    return new OutcomeUnknownException(
        String.valueOf(super.getMessage()), requestId(), tooOld, repeat);
  }

  /**
   * Makes the same write once more, with the same id, arguments and view, and waits for it. It ends
   * as the call would have, except that it never throws {@link NotAppliedException}: if it gets no
   * answer either, it throws a new exception of this class.
   *
   * @param <T> what the call returns. The compiler cannot check it
   * @throws IllegalStateException if this exception was deserialized, or made with no retry
   */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals", "NullAway"}) // See <T>.
  public <T extends @Nullable Object> T retry() {
    return (T) required(retry).run();
  }

  /** The asynchronous form of {@link #retry()}. Either form can follow either form of a call. */
  @SuppressWarnings("unchecked")
  public <T extends @Nullable Object> CompletableFuture<T> retryAsync() {
    return (CompletableFuture<T>) required(retry).runAsync();
  }

  /**
   * Returns the reason and the request's id. That is enough to look the request up, but a retry
   * needs {@link #requestId()}, which may be longer.
   */
  @Override
  public String getMessage() {
    return super.getMessage() + "; request id " + idNamed(name);
  }

  /**
   * Whether the request is older than the cluster's receipts. No retry will then run it, or tell
   * whether an earlier try did. Only the game's own data can.
   */
  public boolean isTooOld() {
    return tooOld;
  }

  /**
   * Returns the id under which a retry is safe. For a call that takes no id, such as {@link
   * Table#clear}, it only names the call.
   */
  public synchronized RequestId requestId() {
    if (naming != null) {
      try {
        wholeName = naming.idWithDigests().name();
      } catch (RuntimeException ofTheCodec) {
        // A retry is safe without them. It only cannot be told the first result.
        wholeName = name;
      }
      naming = null;
    }
    return idNamed(wholeName != null ? wholeName : name);
  }

  private RequestId idNamed(String ending) {
    return new RequestId(ending, member, sequence, issuedAtMillis);
  }

  private void writeObject(ObjectOutputStream out) throws IOException {
    var unused = requestId();
    out.defaultWriteObject();
  }
}
