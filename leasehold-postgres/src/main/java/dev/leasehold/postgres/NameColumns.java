package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.postgres.BatchedWrite.Brought;
import dev.leasehold.postgres.Session.Named;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import java.time.Duration;
import java.util.List;

/** The {@link Attachment.NewNames} of a batch, as {@code commit_4} takes them. */
final class NameColumns {
  private NameColumns() {}

  static List<Named> of(List<BatchedWrite> writes, IdsAhead idsAhead, Duration retention) {
    List<Brought<RequestId>> all = BatchedWrite.gather(writes, NameColumns::idsOf);
    if (all.isEmpty()) {
      return List.of();
    }
    List<RequestId> ids = all.stream().map(Brought::item).toList();
    return List.of(
        new Named("name_commits", Columns.numbers(all, Brought::commit)),
        new Named("name_keys", Columns.bytes(all, Brought::key)),
        new Named("name_requests", Columns.bytes(ids, Schema::requestBytes)),
        // Every horizon has passed the time 0.
        new Named(
            "name_times",
            Columns.numbers(ids, id -> idsAhead.mayBeLost(id) ? 0 : IssueTimes.earliest(id))),
        new Named("caller_now_millis", System.currentTimeMillis()),
        new Named("retention_millis", retention.toMillis()));
  }

  private static List<RequestId> idsOf(Commit.Write write) {
    Attachment.NewNames names = write.newNames();
    return names == null ? List.of() : names.ids();
  }
}
