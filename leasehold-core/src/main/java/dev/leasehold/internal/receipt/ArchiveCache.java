package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that a busy key has lately sent to the archive, and the ids that it lately failed to
 * find there. With it a hot key needs no look-up for a fresh id, and never pauses for one.
 */
public final class ArchiveCache {
  private static final int MAX_BYTES = 1 << 20;
  private static final int RECEIPT_BYTES = 200;
  private static final int MAX_ABSENT = 4096;

  private final Map<RequestId, Receipt> receipts = new LinkedHashMap<>();

  /** The last of those that each caller's name has. */
  private final Map<String, RequestId> names = new HashMap<>();

  /** For each id, the {@link #mark()} from when its look-up began. */
  private final Map<RequestId, Long> absent = new LinkedHashMap<>();

  private final IdFilter droppedIds = new IdFilter();
  private List<Receipt> unsent = new ArrayList<>();
  private boolean hasLibraryIds;
  private long bytes;
  private long sent;
  private long durable;
  private long dropped;

  void add(Receipt receipt) {
    receipts.put(receipt.id(), receipt);
    unsent.add(receipt);
    if (receipt.id().generated()) {
      hasLibraryIds = true;
    } else {
      names.put(receipt.id().name(), receipt.id());
    }
    bytes += weight(receipt);
  }

  /**
   * Returns the id's receipt, or one under its name that was issued at {@code fromMillis} or later.
   */
  @Nullable Receipt find(RequestId id, long fromMillis) {
    if (id.generated()) {
      return hasLibraryIds ? receipts.get(id) : null;
    }
    RequestId namesake = names.get(id.name());
    return namesake != null && namesake.issuedAtMillis() >= fromMillis
        ? receipts.getOrDefault(id, receipts.get(namesake))
        : null;
  }

  /**
   * Whether a later request has the id's name, and only the store can say whether the id is so old
   * that its name was free.
   */
  boolean mayHavePassedOn(RequestId id) {
    RequestId namesake = id.generated() ? null : names.get(id.name());
    return namesake != null && IssueTimes.succeeds(namesake, id) && !knownAbsent(id);
  }

  /** Whether it has a receipt under a caller's name, or may have dropped one from that time on. */
  boolean mayKnowName(RequestId id, long fromMillis) {
    return names.containsKey(id.name()) || droppedIds.mayHave(id, fromMillis);
  }

  /** Keeps only the ids and outcomes, as the store will. */
  void erase() {
    receipts.replaceAll((id, receipt) -> receipt.erased());
    unsent.replaceAll(Receipt::erased);
    bytes = (long) RECEIPT_BYTES * receipts.size();
  }

  List<Receipt> takeUnsent() {
    List<Receipt> taken = unsent;
    unsent = new ArrayList<>();
    sent += taken.size();
    return taken;
  }

  /** Notes that all that was sent is durable, and drops the oldest of it if there is too much. */
  void committed() {
    durable = sent;
    for (Iterator<Receipt> oldest = receipts.values().iterator();
        bytes > MAX_BYTES && dropped < durable;
        dropped++) {
      Receipt receipt = oldest.next();
      droppedIds.add(receipt.id());
      names.remove(receipt.id().name(), receipt.id());
      bytes -= weight(receipt);
      oldest.remove();
    }
  }

  /** Whether it has dropped a receipt that {@link #find} may have been after. */
  boolean mayHaveDropped(RequestId id, long fromMillis) {
    // Most writes have the library's ids, which seldom get here, and the tables are large.
    return (hasLibraryIds || !id.generated()) && droppedIds.mayHave(id, fromMillis);
  }

  /** Returns how many of this cache's receipts a look-up that begins now is sure to see. */
  public long mark() {
    return durable;
  }

  public void noteAbsent(RequestId id, long mark) {
    absent.put(id, mark);
    if (absent.size() > MAX_ABSENT) {
      absent.remove(absent.keySet().iterator().next());
    }
  }

  /** A look-up holds for as long as every receipt that it could have missed is still here. */
  boolean knownAbsent(RequestId id) {
    Long mark = absent.get(id);
    return mark != null && dropped <= mark;
  }

  private static long weight(Receipt receipt) {
    return (long) RECEIPT_BYTES + receipt.dataBytes();
  }
}
