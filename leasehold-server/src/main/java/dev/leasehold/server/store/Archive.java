package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.store.ReceiptPeriods.Resize;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's archived receipts. A key keeps the version that last erased it, and no older
 * receipt leaves here with its data. {@link Erasures} then has that data taken out of the records.
 */
final class Archive implements Keeper {
  /** Each costs every replica a read of the database, on its role's thread. */
  private static final int MOST_ERASED = 128;

  final NameIndex names;
  final ReceiptPeriods periods;
  final ReceiptFilters filters;

  /**
   * What a release before 0.12.0 logged is filed as that release did. Another replica may have it
   * so in its snapshot, and a backup and an erasure need each record at one place in all of them.
   */
  BooleanSupplier isReplayingEarlierLog = () -> false;

  private final ShardState state;
  private final Storage storage;
  private final Summary summary;

  Archive(ShardState state) {
    this.state = state;
    this.storage = state.storage;
    this.summary = state.summary;
    this.names = new NameIndex(state.ownStorage, summary, state.env);
    this.periods = ReceiptPeriods.of(summary.kept.get(ReceiptLayout.START[0]));
    this.filters = new ReceiptFilters(state.ownStorage.headBytes() / 2);
    periods.onBegin = filters::begin;
  }

  @Override
  public void save() {
    summary.kept.put(ReceiptLayout.START[0], periods.toBytes());
  }

  /** Names stay on a write only if its key came to this shard after {@link NameChecks} had run. */
  @Override
  public boolean refuses(Commit.Write write) {
    return write.newNames() != null;
  }

  @Override
  public void write(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      write(commit.writes().get(i));
    }
  }

  private void write(Commit.Write write) {
    long version = write.row().version();
    if (write.erases()) {
      storage.put(markKey(write.key()), Records.numberValue(version));
    }
    for (int i = 0; i < write.archive().size(); i++) {
      Receipt receipt = write.archive().get(i);
      RequestId id = receipt.id();
      if (id.issuedAtMillis() <= summary.horizonMillis) {
        continue;
      }
      if (isReplayingEarlierLog.getAsBoolean()) {
        storage.put(
            EarlierReceiptLayout.receiptKey(write.key(), id),
            new StoredReceipt(receipt, version).toBytes());
        names.add(write.key(), id);
      } else {
        byte[] key = ReceiptLayout.receiptKey(periods.open(id.issuedAtMillis()), write.key(), id);
        filters.add(key);
        storage.put(key, StoredReceipt.nameless(receipt, version).toBytes());
      }
    }
  }

  @Override
  public @Nullable Outcome apply(Message step) {
    if (step instanceof Resize size) {
      periods.resize(size);
      return Outcome.ACCEPTED;
    }
    return null;
  }

  @Override
  public void horizonMoved(long beforeMillis) {
    if (periods.dropUpTo(summary.horizonMillis)) {
      filters.dropUpTo(summary.horizonMillis);
      storage.deleteRange(ReceiptLayout.START, ReceiptLayout.from(summary.horizonMillis + 1));
    }
    if (summary.horizonMillis > beforeMillis) {
      storage.expire(
          Records.RECEIPTS, EarlierReceiptLayout.receiptsFrom(summary.horizonMillis + 1));
      names.expire();
    } else {
      // The ranges that have expired would otherwise take the records of a later move with them.
      storage.deleteRange(Records.RECEIPTS, EarlierReceiptLayout.receiptsFrom(beforeMillis + 1));
      storage.deleteRange(Records.NAMES, EarlierReceiptLayout.namesFrom(beforeMillis + 1));
    }
  }

  @Override
  public void take(Entry record, Storage into) {
    if (!ReceiptLayout.holds(record.key())) {
      into.put(record.key(), record.value());
      names.adopt(record);
    } else if (ReceiptLayout.periodOf(record.key()) > summary.horizonMillis) {
      periods.add(ReceiptLayout.periodOf(record.key()));
      filters.add(record.key());
      into.put(record.key(), record.value());
    }
  }

  /** Returns the keys of records of which one exists if {@link #find} can find anything. */
  List<byte[]> placesOf(Key key, RequestId id) {
    List<byte[]> places = placesInPeriods(key, id);
    if (id.generated() || !summary.namesIndexed) {
      places.add(EarlierReceiptLayout.receiptKey(key, id));
    }
    if (!id.generated()) {
      summary.namePeriods.forEach(
          end -> places.add(EarlierReceiptLayout.nameKey(end, key, id.name())));
    }
    return places;
  }

  private List<byte[]> placesInPeriods(Key key, RequestId id) {
    List<byte[]> places = new ArrayList<>(periods.ends().size() + 1);
    for (long end : periods.ends()) {
      places.add(
          places.isEmpty()
              ? ReceiptLayout.receiptKey(end, key, id)
              : ReceiptLayout.inPeriod(end, places.get(0)));
    }
    return places;
  }

  /** Returns the id's receipt, or else the newest under its name, if that is past the horizon. */
  @Nullable Receipt find(Key key, RequestId id, long horizonMillis) {
    List<byte[]> places = placesInPeriods(key, id);
    places.add(EarlierReceiptLayout.receiptKey(key, id));
    RequestId namesake = id.generated() ? null : names.newest(key, id.name());
    if (namesake != null) {
      places.add(EarlierReceiptLayout.receiptKey(key, namesake));
    }
    return Entry.found(places, storage::get).stream()
        .map(record -> StoredReceipt.of(record.value()))
        // Replicas drop expired receipts at different times, and all give the same answer.
        .filter(stored -> stored.receipt().id().issuedAtMillis() > horizonMillis)
        .map(stored -> stored.shown(storage.get(markKey(key)), summary.horizonMillis))
        .max(
            Comparator.comparing((Receipt r) -> r.id().issuedAtMillis() == id.issuedAtMillis())
                .thenComparing(r -> r.id().issuedAtMillis())
                // One that was archived again after an erasure may be in two places.
                .thenComparing(r -> r.fingerprint() != Receipt.ERASED))
        .map(receipt -> StoredReceipt.named(id, receipt))
        .orElse(null);
  }

  @Override
  public boolean mayHold(String table) {
    return !periods.ends().isEmpty();
  }

  @Override
  public ErasedSearch searchErased() {
    List<Long> ends = List.copyOf(periods.ends());
    return (cursor, key, version, after, found) -> {
      for (long end : ends) {
        byte[] prefix = ReceiptLayout.receiptsOf(end, key);
        // Those that have been erased are still there, so the search must go on after them.
        cursor.seekIn(
            prefix,
            Arrays.compareUnsigned(after, prefix) < 0
                ? prefix
                : Arrays.copyOf(after, after.length + 1));
        for (byte[] at = cursor.keyIn(prefix); at != null; at = cursor.nextIn(prefix)) {
          if (StoredReceipt.of(cursor.value()).version() < version) {
            if (found.size() >= MOST_ERASED) {
              return false;
            }
            found.add(at);
          }
        }
      }
      return true;
    };
  }

  @Override
  public void erase(byte[] recordKey, Storage in) {
    // Replicas delete a dropped period at different times, so none may read it.
    byte[] value =
        periods.ends().contains(ReceiptLayout.periodOf(recordKey)) ? in.get(recordKey) : null;
    if (value != null) {
      // The name may have been given to a new request since the search.
      StoredReceipt stored = StoredReceipt.of(value);
      Receipt shown =
          stored.shown(in.get(markKey(Records.keyOf(recordKey))), summary.horizonMillis);
      byte[] left = new StoredReceipt(shown, stored.version()).toBytes();
      if (!Arrays.equals(left, value)) {
        in.put(recordKey, left);
      }
    }
  }

  @Override
  public Screen screen() {
    long horizonMillis = summary.horizonMillis;
    return new Screen() {
      @Override
      public byte[] markOf(byte[] recordKey) {
        return markKey(Records.keyOf(recordKey));
      }

      @Override
      public byte[] shown(Entry record, byte @Nullable [] mark) {
        Receipt shown = StoredReceipt.of(record.value()).shown(mark, horizonMillis);
        return shown.id().issuedAtMillis() <= horizonMillis
            ? new byte[0]
            : new StoredReceipt(shown, 0).toBytes();
      }
    };
  }

  private static byte[] markKey(Key key) {
    return Records.erasureKey(Records.claimKey(key));
  }

  @Override
  public void lead(Leading leading) {
    Resize size = Resize.toSuit(leading.time.retention());
    if (!periods.has(size)) {
      leading.proposals.propose(size);
    }
    ReceiptProbes probes = new ReceiptProbes(this, storage, leading.env);
    leading.onRead(FindReceipt.class, new ReceiptLookUps(this, probes, leading)::add);
    NameChecks checks = new NameChecks(state, this, probes, leading);
    leading.screenChanges(checks::putsOff);
    leading.onTurnEnd(checks::endTurn);
    leading.onTurnEnd(probes::flush);
  }

  @Override
  public void restored() {
    names.build();
  }

  @Override
  public boolean isPreparing() {
    return !summary.namesIndexed;
  }

  @Override
  public void stop() {
    names.stopBuilding();
  }

  @Override
  public List<Figure> figures() {
    return List.of(
        new Figure(
            "store_receipts_disk_bytes",
            "About how much of the database's files is receipts",
            storage.bytesIn(ReceiptLayout.START, ReceiptLayout.END)
                + storage.bytesIn(Records.RECEIPTS, Records.ATTACHED)));
  }
}
