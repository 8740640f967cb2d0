package dev.leasehold.internal.receipt;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The receipts that a busy key has lately sent to the archive, and the ids that it lately failed to
 * find there. With it a hot key needs no look-up for a fresh id, and never pauses for one.
 *
 * <p>Nearly every id is new, which the {@link IdFilter} shows. So the receipts are only a queue,
 * which is searched for the few others. They are numbered from 0 as they come.
 */
public final class ArchiveCache {
  private static final int MAX_BYTES = 128 << 10;
  private static final int RECEIPT_BYTES = 200;
  private static final int MAX_ABSENT = 4096;

  // A ring of those that have not been dropped, with their ids' hashes and their weights.
  private @Nullable Receipt[] receipts = new Receipt[2];
  private int[] hashes = new int[2];
  private int[] weights = new int[2];

  /** For each id, the {@link #mark()} from when its look-up began. Null until there is one. */
  private @Nullable Map<RequestId, Long> absent;

  private final IdFilter ids = new IdFilter();
  private boolean hasLibraryIds;
  private long bytes;

  // The numbers up to which receipts have got so far. None is above the one before it.
  private long added;
  private long sent;
  private long durable;
  private long dropped;

  /** No receipt that has been dropped was issued after this. */
  private long droppedUpToMillis;

  private long sentUpToMillis;
  private long addedUpToMillis;

  void add(Receipt receipt) {
    if (added - dropped == receipts.length) {
      grow();
    }
    RequestId id = receipt.id();
    int at = slotOf(added++);
    put(at, receipt);
    hashes[at] = IdFilter.hash(id);
    ids.add(hashes[at], id.issuedAtMillis());
    addedUpToMillis = Math.max(addedUpToMillis, id.issuedAtMillis());
    hasLibraryIds |= id.generated();
  }

  private void put(int at, Receipt receipt) {
    receipts[at] = receipt;
    weights[at] = RECEIPT_BYTES + (int) receipt.dataBytes();
    bytes += weights[at];
  }

  private int slotOf(long number) {
    return (int) number & (receipts.length - 1);
  }

  private Receipt get(long number) {
    return Objects.requireNonNull(receipts[slotOf(number)]);
  }

  /** A receipt's new slot is its old one, or that plus the old length. */
  private void grow() {
    int length = receipts.length;
    receipts = Arrays.copyOf(receipts, 2 * length);
    hashes = Arrays.copyOf(hashes, 2 * length);
    weights = Arrays.copyOf(weights, 2 * length);
    for (long number = dropped; number < added; number++) {
      int at = slotOf(number);
      if (at >= length) {
        receipts[at] = receipts[at - length];
        hashes[at] = hashes[at - length];
        weights[at] = weights[at - length];
        receipts[at - length] = null;
      }
    }
  }

  /**
   * Returns the id's receipt, or one under its name that was issued at {@code fromMillis} or later.
   */
  @Nullable Receipt find(RequestId id, long fromMillis) {
    if (id.generated()) {
      return hasLibraryIds ? last(id, true) : null;
    }
    Receipt namesake = last(id, false);
    return namesake != null && namesake.id().issuedAtMillis() >= fromMillis
        ? Objects.requireNonNullElse(last(id, true), namesake)
        : null;
  }

  /** Returns the last receipt under this very id, or under its name. */
  private @Nullable Receipt last(RequestId id, boolean exactly) {
    int hash = IdFilter.hash(id);
    if (!ids.mayHave(hash, dropped, Long.MIN_VALUE)) {
      return null;
    }
    for (long number = added - 1; number >= dropped; number--) {
      if (hashes[slotOf(number)] == hash) {
        RequestId other = get(number).id();
        if (exactly ? other.equals(id) : !other.generated() && other.name().equals(id.name())) {
          return get(number);
        }
      }
    }
    return null;
  }

  /**
   * Whether a later request has the id's name, and only the store can say whether the id is so old
   * that its name was free.
   */
  boolean mayHavePassedOn(RequestId id) {
    Receipt namesake = id.generated() ? null : last(id, false);
    return namesake != null && IssueTimes.succeeds(namesake.id(), id) && !knownAbsent(id);
  }

  /** Whether it has a receipt under a caller's name, or may have dropped one from that time on. */
  boolean mayKnowName(RequestId id, long fromMillis) {
    return last(id, false) != null || mayHaveDropped(id, fromMillis);
  }

  /** Gives a filter the ids that it still has, and returns a time up to which it may lack some. */
  long copyNamesTo(IdFilter filter) {
    for (long number = dropped; number < added; number++) {
      filter.add(hashes[slotOf(number)], addedUpToMillis);
    }
    return droppedUpToMillis;
  }

  /** Keeps only the ids and outcomes, as the store will. */
  void erase() {
    bytes = 0;
    for (long number = dropped; number < added; number++) {
      put(slotOf(number), get(number).erased());
    }
  }

  List<Receipt> takeUnsent() {
    List<Receipt> taken = new ArrayList<>((int) (added - sent));
    for (; sent < added; sent++) {
      taken.add(get(sent));
    }
    sentUpToMillis = addedUpToMillis;
    return taken;
  }

  /** Notes that all that was sent is durable, and drops the oldest of it if there is too much. */
  void committed() {
    durable = sent;
    for (; bytes > MAX_BYTES && dropped < durable; dropped++) {
      bytes -= weights[slotOf(dropped)];
      receipts[slotOf(dropped)] = null;
      droppedUpToMillis = sentUpToMillis;
    }
    ids.age(dropped);
  }

  /** Whether it has dropped a receipt that {@link #find} may have been after. */
  boolean mayHaveDropped(RequestId id, long fromMillis) {
    // Most writes have the library's ids, which seldom get here, and the tables are large.
    return (hasLibraryIds || !id.generated())
        && fromMillis <= droppedUpToMillis
        && (ids.hasForgottenFrom(fromMillis) || ids.mayHave(IdFilter.hash(id), 0, fromMillis));
  }

  /** Returns how many of this cache's receipts a look-up that begins now is sure to see. */
  public long mark() {
    return durable;
  }

  public void noteAbsent(RequestId id, long mark) {
    absent = absent != null ? absent : new LinkedHashMap<>();
    absent.put(id, mark);
    if (absent.size() > MAX_ABSENT) {
      absent.remove(absent.keySet().iterator().next());
    }
  }

  /**
   * A look-up holds for as long as every receipt that it could have missed is still here, or the
   * filter shows that none of them has the id.
   */
  boolean knownAbsent(RequestId id) {
    Long mark = absent == null ? null : absent.get(id);
    return mark != null
        && (dropped <= mark
            || (ids.forgotten() <= mark && !ids.mayHave(IdFilter.hash(id), mark, Long.MIN_VALUE)));
  }
}
