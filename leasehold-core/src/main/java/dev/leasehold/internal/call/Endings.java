package dev.leasehold.internal.call;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.UnverifiedRetryException;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.value.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Tells a write's caller that its request id has run before, when the first result cannot be. */
public final class Endings {
  private static final String UNCOMPARED =
      "The two differ only where a deploy, a setting or a codec could make a retry differ too";
  private static final String ONLY_SUMS =
      "An earlier release stored only checksums of its arguments";
  private static final String ERASED =
      "The key has been erased since, so neither its arguments nor its result are kept";
  private static final String REPLACED =
      "Its result is no longer kept, since the key has been changed";

  private static final String OTHER_CODEC =
      "Its result was written by another version of the procedure, with another codec";

  private Endings() {}

  /** Whether the result is one for {@link #tell}. */
  public static boolean covers(Result result) {
    return result instanceof Result.ResultGone || result instanceof Result.Reused;
  }

  /**
   * Ends the call.
   *
   * @param sent the results that this call computed and sent itself, of which one may have landed
   * @param mayHaveRun whether a copy that this call has sent may have run
   */
  public static void tell(
      Completion<Value> caller,
      Change change,
      Result result,
      List<Value> sent,
      boolean mayHaveRun) {
    Stamp stamp = change.stamp();
    if (result instanceof Result.Reused reused) {
      caller.fail(new RequestIdReusedException(stamp.givenId(), Receipts.outcome(reused.first())));
      return;
    }
    Result.ResultGone gone = (Result.ResultGone) result;
    // An erased receipt has no fingerprint, so a caller's name may stand for any other request.
    boolean isErased = gone.digest().bytes() == null;
    if (isErased && mayHaveRun && !stamp.hasOwnId()) {
      // The receipt may be that copy's, or that of an earlier request under the name.
      caller.fail(
          new OutcomeUnknownException(
              "The answer was lost, and the key has been erased since", stamp.givenId()));
      return;
    } else if (gone.equals(EarlierReceipt.WITHHELD)
        || gone.equals(EarlierReceipt.ONLY_SUMS)
        || (isErased && (!stamp.hasOwnId() || stamp.isUnproven()))) {
      String reason =
          isErased ? ERASED : gone.equals(EarlierReceipt.WITHHELD) ? UNCOMPARED : ONLY_SUMS;
      caller.fail(new UnverifiedRetryException(stamp.givenId(), reason));
      return;
    }
    Value known =
        change.ifApplied() != null && stamp.hasOwnId()
            ? change.ifApplied()
            : landed(gone, change, sent);
    if (known != null) {
      caller.succeed(known);
      return;
    }
    String reason =
        isErased ? ERASED : gone.equals(EarlierReceipt.OTHER_CODEC) ? OTHER_CODEC : REPLACED;
    caller.fail(
        new AlreadyAppliedException(
            "Request " + stamp.givenId() + " took effect, once. " + reason, null));
  }

  /** Returns which of this call's own results the receipt stands for, if that can be told. */
  private static @Nullable Value landed(Result.ResultGone gone, Change change, List<Value> sent) {
    // Only this call has the library's id, so its only try is the one that landed.
    if (change.procedure() == null && !change.stamp().supplied() && sent.size() == 1) {
      return sent.get(0);
    }
    return sent.stream()
        .filter(own -> Receipts.isDigestOf(gone.digest(), own))
        .findAny()
        .orElse(null);
  }
}
