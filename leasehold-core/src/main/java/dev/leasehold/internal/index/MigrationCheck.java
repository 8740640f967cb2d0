package dev.leasehold.internal.index;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.version.VersionedCodec;
import dev.leasehold.store.Scan;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fails an index's queries while values await a migration that changes the indexed fields. A store
 * cannot run the function up, so it files those values otherwise than {@code get} shows them.
 *
 * <p>Only trying a function shows what it does. So queries bring pages of the table along, at a
 * bounded rate, and the values that they return are tried too. Any thread may use it.
 */
public final class MigrationCheck {
  private static final int SAMPLED_KEYS = 1000;

  /** So a member reads a hundred values a second for this, in the long run. */
  private static final long NANOS_PER_VALUE = 10 * Timing.MILLISECOND_NANOS;

  /** So few cost no more than the query, and show too little to rely on. */
  private static final int FREE_VALUES = 20;

  private final Definition wanted;
  private final Codec<?> codec;
  private final BooleanSupplier mayHoldOlder;
  private volatile @Nullable String after;
  private volatile long dueNanos = Long.MIN_VALUE;
  private volatile @Nullable String misfiledKey;

  MigrationCheck(Definition wanted, Codec<?> codec, BooleanSupplier mayHoldOlder) {
    this.wanted = wanted;
    this.codec = codec;
    this.mayHoldOlder = mayHoldOlder;
  }

  /**
   * Returns a stored value as the codec's newest version has it, or null if {@code get} would fail.
   * It may run a migration's functions.
   */
  public static <V> byte @Nullable [] converted(Codec<V> codec, byte @Nullable [] stored) {
    if (stored == null || !(codec instanceof VersionedCodec<V> versioned)) {
      return stored;
    }
    byte[] bare = ExpiryHeader.strip(stored);
    try {
      return versioned.mark.versionOf(bare) == versioned.range.newest()
          ? stored
          : versioned.encode(versioned.decode(bare));
    } catch (CodecException unreadable) {
      return null;
    }
  }

  /** Whether the answers of a definition must be checked now. */
  public boolean appliesTo(Definition index) {
    if (mayHoldOlder.getAsBoolean()) {
      return index.isTyped() && wanted.isTyped();
    }
    misfiledKey = null;
    return false;
  }

  /** Returns the page of the table that a query should bring along, if any. */
  public @Nullable Scan nextSample(long nowNanos) {
    return nowNanos < dueNanos || misfiledKey != null
        ? null
        : new Scan(wanted.table(), "", after, SAMPLED_KEYS, true);
  }

  /** Tries a page that {@link #nextSample} has asked for. */
  public void tryOn(Definition index, Scan.Page sample, long nowNanos) {
    BiConsumer<String, byte @Nullable []> trial = trialOf(index);
    sample.items().forEach(item -> trial.accept(item.name(), item.row().value()));
    after = sample.next();
    dueNanos = nowNanos + NANOS_PER_VALUE * Math.max(0, sample.items().size() - FREE_VALUES);
  }

  /**
   * Returns what tries keys' stored values, for one thread. A definition that answers only until
   * the wanted one is built may have mistakes that are not the migration's.
   */
  @SuppressWarnings("ReferenceEquality") // A value that needs no conversion comes back as it is.
  public BiConsumer<String, byte @Nullable []> trialOf(Definition index) {
    EntryMaker maker = new EntryMaker(List.of(wanted, index));
    return (key, stored) -> {
      byte[] shown = converted(codec, stored);
      if (shown != null && shown != stored) {
        byte[] due = maker.read(shown).sortKey(0);
        maker.read(stored);
        if (!Arrays.equals(due, maker.sortKey(0)) && !Arrays.equals(due, maker.sortKey(1))) {
          misfiledKey = key;
        }
      }
    };
  }

  /** Throws {@link IllegalStateException} if any value that has been tried was filed wrongly. */
  public void require() {
    String key = misfiledKey;
    if (key != null) {
      throw new IllegalStateException(
          ("The index %s cannot answer until `leasehold migrate %s --to %d` has finished, since that"
                  + " migration changes its fields, as it does in the key '%s'. If it only moves a"
                  + " field, use an index that names both places, such as \"wallet.gold|gold\"")
              .formatted(wanted, wanted.table(), wanted.version(), key));
    }
  }
}
