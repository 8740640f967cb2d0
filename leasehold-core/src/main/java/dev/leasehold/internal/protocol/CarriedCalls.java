package dev.leasehold.internal.protocol;

import dev.leasehold.RequestId;
import java.util.Base64;

/**
 * The library's ids as {@link dev.leasehold.OutcomeUnknownException} shows them. The receipt of a
 * call that had no id does not say what was asked, which spares every such write that work. So the
 * id carries the digests that the receipt lacks, and a later call under it is compared with those.
 */
public final class CarriedCalls {
  /** Starts the name that the library's ids otherwise lack. The digests follow. */
  public static final String MARK = "-call-";

  /** The name of such an id without its digests. No call under it can be compared. */
  public static final String UNSAID = MARK + "AA";

  /** A write whose digests are made only when they are asked for, since that can take long. */
  public interface Source {
    /** Whether its id is to carry digests that it does not have yet. */
    boolean owesDigests();

    /** Returns its id with them. This runs the application's codec. */
    RequestId idWithDigests();
  }

  private CarriedCalls() {}

  public static RequestId carrying(byte[] digests, RequestId id) {
    return RecordedIds.named(
        MARK + Base64.getUrlEncoder().withoutPadding().encodeToString(digests), id);
  }

  public static boolean isCarrying(RequestId id) {
    return id.generated() && id.name().startsWith(MARK);
  }

  /** Throws if they have been damaged. */
  public static byte[] digestsIn(RequestId id) {
    return Base64.getUrlDecoder().decode(id.name().substring(MARK.length()));
  }
}
