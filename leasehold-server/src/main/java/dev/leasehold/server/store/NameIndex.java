package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.NavigableSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the issue time of a receipt in the {@link EarlierReceiptLayout} from its caller's name for
 * the request. Each replica derives it from the receipts, so it is in snapshots but not in the log,
 * in moves or in backups.
 *
 * <p>Its records are grouped in periods of issue time. A period is dropped as one range once all of
 * its receipts have expired, and a search tries each period that is left.
 */
final class NameIndex {
  private static final Logger LOG = LoggerFactory.getLogger(NameIndex.class);

  /** The shortest period, of about 19 hours. */
  private static final int PERIOD_BITS = 26;

  /** Periods get longer as they get more, so that a long retention or wild times leave few. */
  private static final int PERIODS_OF_A_LENGTH = 2;

  private final Storage storage;
  private final Summary summary;
  private final Env env;
  private boolean building;

  NameIndex(Storage storage, Summary summary, Env env) {
    this.storage = storage;
    this.summary = summary;
    this.env = env;
  }

  void add(Key key, RequestId id) {
    long issuedMillis = id.issuedAtMillis();
    if (!id.generated() && issuedMillis > summary.horizonMillis) {
      storage.put(
          EarlierReceiptLayout.nameKey(periodOf(issuedMillis), key, id.name()),
          Wire.toBytes(out -> Wire.putNumber(out, issuedMillis)));
    }
  }

  /** Notes a record that came from elsewhere, if it is a receipt and the newest of its name. */
  void adopt(Entry record) {
    if (EarlierReceiptLayout.isReceipt(record.key())) {
      Key key = Records.keyOf(record.key());
      RequestId id = Encodings.getRequestId(new Buffer(record.value()));
      RequestId known = id.generated() ? null : newest(key, id.name());
      if (known == null || known.issuedAtMillis() < id.issuedAtMillis()) {
        add(key, id);
      }
    }
  }

  /** Returns the last id that has this name. Its receipt may have expired or moved away. */
  @Nullable RequestId newest(Key key, String name) {
    long newestMillis = 0;
    for (long endMillis : summary.namePeriods) {
      byte[] stored = storage.get(EarlierReceiptLayout.nameKey(endMillis, key, name));
      if (stored != null) {
        newestMillis = Math.max(newestMillis, Wire.getNumber(new Buffer(stored)));
      }
    }
    return newestMillis == 0 ? null : new RequestId(name, 0, 0, newestMillis);
  }

  /** Drops the periods that the horizon has passed. */
  void expire() {
    NavigableSet<Long> past = summary.namePeriods.headSet(summary.horizonMillis, true);
    if (!past.isEmpty()) {
      past.clear();
      storage.expire(Records.NAMES, EarlierReceiptLayout.namesFrom(summary.horizonMillis + 1));
    }
  }

  /** Returns the last millisecond of a period that holds this time. */
  private long periodOf(long issuedMillis) {
    int bits = PERIOD_BITS + summary.namePeriods.size() / PERIODS_OF_A_LENGTH;
    long latestEnd = issuedMillis | ((1L << Math.min(bits, Long.SIZE - 1)) - 1);
    Long open = summary.namePeriods.ceiling(issuedMillis);
    if (open != null && open <= latestEnd) {
      return open;
    }
    summary.namePeriods.add(latestEnd);
    return latestEnd;
  }

  /** Indexes, in the background, the receipts of a snapshot that an earlier release took. */
  void build() {
    if (!summary.namesIndexed) {
      LOG.info("Indexing the receipts by name");
      building = true;
      buildFrom(EarlierReceiptLayout.receiptsFrom(summary.horizonMillis + 1));
    }
  }

  void stopBuilding() {
    building = false;
  }

  private void buildFrom(byte[] cursor) {
    Tasks.then(storage.scan(cursor, Records.END), env, page -> take(cursor, page));
  }

  private void take(byte[] cursor, List<Entry> page) {
    if (!building) {
      return;
    }
    if (page.isEmpty()) {
      summary.namesIndexed = true;
      LOG.info("The receipts are indexed by name");
    } else if (storage.congested()) {
      buildFrom(cursor);
    } else {
      page.forEach(this::adopt);
      buildFrom(page.get(page.size() - 1).nextKey());
    }
  }
}
