package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import org.jspecify.annotations.Nullable;

/**
 * What a look-up in the archive proves of a request. The store answers with the newest receipt
 * under the id's name. But a name is free again after the retention, so that receipt may be of
 * another request, earlier or later.
 *
 * @param receipt the one that answers for the request
 * @param mayBeForgotten whether it has none, but may have run even so
 */
public record Finding(@Nullable Receipt receipt, boolean mayBeForgotten) {
  public static Finding of(
      RequestId id, Store.Lookup lookup, long wallMillis, long retentionMillis) {
    Receipt found = lookup.receipt();
    long earliestMillis = IssueTimes.earliest(id);
    boolean isBehindHorizon = earliestMillis <= lookup.horizonMillis();
    if (found == null
        || found.id().issuedAtMillis() < IssueTimes.bindsFrom(id, wallMillis, retentionMillis)) {
      return new Finding(null, isBehindHorizon);
    }
    boolean mayHaveLostName = isBehindHorizon || earliestMillis <= wallMillis - retentionMillis;
    return mayHaveLostName && !IssueTimes.match(id, found.id())
        ? new Finding(null, true)
        : new Finding(found, false);
  }
}
