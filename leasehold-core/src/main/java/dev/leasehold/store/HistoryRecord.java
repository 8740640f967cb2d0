package dev.leasehold.store;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One applied write of one key, as the store keeps it.
 *
 * @param timeMillis when it ran. The id orders a key's records, and their times need not rise.
 * @param request null for an expiry
 * @param procedure empty unless the kind is {@link History.Kind#PROCEDURE}
 * @param argument as its codec encoded it; null if there was none, or it is not kept
 * @param partners the other keys of its transaction, in its caller's order
 * @param undo makes the value before this write from the one after it. Only members read it.
 */
public record HistoryRecord(
    History.Id id,
    long timeMillis,
    History.Kind kind,
    @Nullable RequestId request,
    String procedure,
    int procedureVersion,
    History.ArgumentStatus argumentStatus,
    byte @Nullable [] argument,
    List<Partner> partners,
    byte[] undo) {
  private static final int FIXED_BYTES = 48;
  private static final int PARTNER_BYTES = 12;

  /**
   * Another key of a transaction.
   *
   * @param version the one that the same commit gave it
   * @param life says between which of that key's erasures the transaction ran. Each raises it.
   */
  public record Partner(Key key, long version, long life) {
    public Partner(Key key, long version) {
      this(key, version, version);
    }
  }

  /** Whether {@link Store#eraseArguments} with this key and life changes this record. */
  public boolean hasArgumentOf(Key erased, long upToLife) {
    return argument != null
        && partners.stream().anyMatch(p -> p.key.equals(erased) && p.life <= upToLife);
  }

  /** Returns what {@link Store#eraseArguments} leaves of it. */
  public HistoryRecord withArgumentErased() {
    return new HistoryRecord(
        id,
        timeMillis,
        kind,
        request,
        procedure,
        procedureVersion,
        History.ArgumentStatus.ERASED,
        null,
        partners,
        undo);
  }

  /** Returns about how many bytes it holds. */
  public long bytes() {
    long bytes = (long) FIXED_BYTES + procedure.length() + undo.length;
    bytes += request == null ? 0 : request.name().length();
    bytes += argument == null ? 0 : argument.length;
    for (Partner partner : partners) {
      bytes += PARTNER_BYTES + partner.key.table().length() + partner.key.name().length();
    }
    return bytes;
  }
}
