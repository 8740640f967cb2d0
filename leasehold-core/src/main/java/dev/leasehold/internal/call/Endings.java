package dev.leasehold.internal.call;

import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.RequestOutcome;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.value.Value;
import java.util.List;

/** Tells a write's caller that its request id has run before, when the first result cannot be. */
public final class Endings {
  private Endings() {}

  /** Whether the result is one for {@link #tell}. */
  public static boolean covers(Result result) {
    return result instanceof Result.ResultGone
        || result instanceof Result.Reused
        || result == Result.Plain.ID_REUSED;
  }

  /**
   * Ends the call.
   *
   * @param sent the results that this call computed and sent itself, of which one may have landed
   */
  public static void tell(Completion<Value> caller, Stamp stamp, Result result, List<Value> sent) {
    if (!(result instanceof Result.ResultGone gone)) {
      caller.fail(
          new RequestIdReusedException(
              stamp.id(),
              result instanceof Result.Reused reused
                  ? Receipts.outcome(reused.first())
                  : RequestOutcome.UNKNOWN));
      return;
    }
    for (Value candidate : sent) {
      if (Receipts.isDigestOf(gone.digest(), candidate)) {
        caller.succeed(candidate);
        return;
      }
    }
    caller.fail(
        new AlreadyAppliedException(
            "Request "
                + stamp.id()
                + " took effect, once. Its result is no longer kept, since the key has been "
                + (gone.digest().bytes() == null ? "erased" : "changed"),
            null));
  }
}
