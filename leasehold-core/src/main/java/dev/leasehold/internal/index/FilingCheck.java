package dev.leasehold.internal.index;

import dev.leasehold.CodecException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.version.VersionUse;
import dev.leasehold.store.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Fails an index's queries while the store has filed values otherwise than {@code get} shows them.
 * It can run neither a migration's function nor a class's own code.
 *
 * <p>Only trying such code shows what it does. So queries bring pages of the table along, at a
 * bounded rate, and the values that they return are tried too. Any thread may use it.
 */
public final class FilingCheck {
  private static final int SAMPLED_KEYS = 1000;

  /** So a member reads a hundred small values a second for this, or 100 KB, in the long run. */
  private static final long NANOS_PER_VALUE = 10 * Timing.MILLISECOND_NANOS;

  private static final int VALUE_BYTES = 1000;

  /** A page that a failed query has not brought is asked for again after this. */
  private static final long LOST_NANOS = Timing.SECOND_NANOS;

  /** After a value that the class reads otherwise, queries go on once so many pages have none. */
  private static final int CLEAN_PAGES = 10;

  /** A key that is filed wrongly, and whether that is for its version. */
  private record Misfiled(String key, boolean awaitsMigration) {}

  private final Definition wanted;
  private final ClassView view;
  private final @Nullable VersionUse versions;
  private volatile @Nullable Misfiled misfiled;

  // Guarded by this.
  private @Nullable String after;
  private long dueNanos = Long.MIN_VALUE;
  private int cleanPages;

  /** Whether a page has shown what the code does, or there is none that could. */
  private volatile boolean hasLooked;

  FilingCheck(Definition wanted, ClassView view, @Nullable VersionUse versions) {
    this.wanted = wanted;
    this.view = view;
    this.versions = versions;
  }

  boolean mayHoldOlder() {
    return versions != null && versions.mayHoldOlder();
  }

  /** Whether the answers of a definition must be checked now. */
  public boolean appliesTo(Definition index) {
    if (!mayHoldOlder() && (hasLooked || misfiled != null)) {
      forgetMigration();
    }
    return (mayHoldOlder() || view.needsClass()) && index.isTyped() && wanted.isTyped();
  }

  private synchronized void forgetMigration() {
    Misfiled found = misfiled;
    misfiled = found != null && found.awaitsMigration ? null : found;
    hasLooked &= view.needsClass();
  }

  /** Returns the page of the table that a query should bring along, if any. */
  public synchronized @Nullable Scan nextSample(long nowNanos) {
    Misfiled found = misfiled;
    if ((found != null && found.awaitsMigration) || (hasLooked && nowNanos < dueNanos)) {
      return null;
    }
    dueNanos = nowNanos + LOST_NANOS;
    return new Scan(wanted.table(), "", after, SAMPLED_KEYS, true);
  }

  /**
   * Tries what a query has brought.
   *
   * @param sample the page that {@link #nextSample} has asked for, if any
   * @param found the keys and values that the query returns
   * @throws IllegalStateException if any value that has been tried is filed wrongly
   * @throws NotAppliedException if no value has yet shown what a migration does
   */
  public void require(
      Definition index, Scan.@Nullable Page sample, List<Found> found, long nowNanos) {
    if (sample != null || !found.isEmpty()) {
      EntryMaker maker = new EntryMaker(List.of(wanted, index));
      if (sample != null) {
        tryOn(sample, maker, nowNanos);
      }
      found.forEach(each -> isFiledAsRead(maker, each.key, each.stored));
    }
    Misfiled known = misfiled;
    if (known != null) {
      throw new IllegalStateException(reasonFor(known));
    } else if (sample != null && !hasLooked) {
      throw new NotAppliedException(
          "The index %s is being checked against a migration. Ask again".formatted(wanted));
    }
  }

  /** A key and its stored value. */
  public record Found(String key, byte[] stored) {}

  private void tryOn(Scan.Page sample, EntryMaker maker, long nowNanos) {
    List<Found> values =
        sample.items().stream()
            .map(item -> new Found(item.name(), Objects.requireNonNull(item.row().value())))
            .toList();
    // Those that migrate has converted say nothing of the function up, until they have gone down.
    boolean isTelling =
        !mayHoldOlder() || values.stream().anyMatch(each -> view.isOlder(each.stored));
    boolean lowers = !isTelling;
    boolean isClean = true;
    long cost = 0;
    for (Found each : values) {
      byte[] tried = lowers ? lowered(each.stored) : each.stored;
      isTelling |= tried != null;
      isClean &= tried == null || isFiledAsRead(maker, each.key, tried);
      cost += 1 + each.stored.length / VALUE_BYTES;
    }
    noteSample(sample.next(), isTelling, isClean, nowNanos, cost * NANOS_PER_VALUE);
  }

  private byte @Nullable [] lowered(byte[] stored) {
    VersionUse use = Objects.requireNonNull(versions);
    return use.convert(ExpiryHeader.strip(stored), null, use.codec.range.newest() - 1).bytes();
  }

  /** While queries fail, pages come ten times as fast, so that they go on soon after a repair. */
  private synchronized void noteSample(
      @Nullable String next, boolean isTelling, boolean isClean, long nowNanos, long costNanos) {
    hasLooked |= isTelling || next == null;
    after = isClean ? next : after;
    cleanPages = isClean ? cleanPages + 1 : 0;
    Misfiled found = misfiled;
    if (found != null
        && !found.awaitsMigration
        && isClean
        && (next == null || cleanPages >= CLEAN_PAGES)) {
      misfiled = null;
    }
    dueNanos = nowNanos + (misfiled == null ? costNanos : costNanos / 10);
  }

  /** A definition that answers only until the wanted one is built may have mistakes of its own. */
  private boolean isFiledAsRead(EntryMaker maker, String key, byte[] stored) {
    try {
      byte[] due = view.sortKey(maker, stored);
      maker.read(stored);
      byte[] filed = maker.sortKey(0);
      if (Arrays.equals(due, filed)
          || Arrays.equals(due, maker.sortKey(1))
          || (filed == null && view.stampsGaps)) {
        return true;
      }
    } catch (CodecException unreadable) {
      return true;
    }
    misfiled = new Misfiled(key, view.isOlder(stored));
    return false;
  }

  private String reasonFor(Misfiled found) {
    return found.awaitsMigration
        ? ("The index %s cannot answer until `leasehold migrate %s --to %d` has finished, since that"
                + " migration changes its fields, as it does in the key '%s'. If it only moves a"
                + " field, use an index that names both places, such as \"wallet.gold|gold\"")
            .formatted(wanted, wanted.table(), wanted.version(), found.key)
        : ("The index %s cannot answer, since the class's own code gives the key '%s' other fields"
                + " than it has stored. Write each such value again, or declare a version and"
                + " migrate to it. `leasehold index %s --verify` names them")
            .formatted(wanted, found.key, wanted.table());
  }
}
