package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Store;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A shard's archived receipts. They are sorted by issue time, so one key's cannot be found and
 * rewritten when it is erased. Instead each ends with the version of the row that archived it, the
 * key keeps the version that last erased it, and no older receipt leaves here with its data.
 */
final class Archive implements Keeper {
  final NameIndex names;

  private final Storage storage;
  private final Summary summary;

  Archive(ShardState state) {
    this.storage = state.storage;
    this.summary = state.summary;
    this.names = new NameIndex(state.ownStorage, summary, state.env);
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
    for (Receipt receipt : write.archive()) {
      if (receipt.id().issuedAtMillis() > summary.horizonMillis) {
        storage.put(ReceiptLayout.receiptKey(write.key(), receipt.id()), toBytes(receipt, version));
        names.add(write.key(), receipt.id());
      }
    }
  }

  @Override
  public void horizonMoved(long beforeMillis) {
    if (summary.horizonMillis > beforeMillis) {
      storage.expire(Records.RECEIPTS, ReceiptLayout.receiptsFrom(summary.horizonMillis + 1));
      names.expire();
    } else {
      // The ranges that have expired would otherwise take new records with them.
      storage.deleteRange(Records.RECEIPTS, ReceiptLayout.receiptsFrom(beforeMillis + 1));
      storage.deleteRange(Records.NAMES, ReceiptLayout.namesFrom(beforeMillis + 1));
    }
  }

  @Override
  public void take(Entry record, Storage into) {
    into.put(record.key(), record.value());
    names.adopt(record);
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
  public void lead(Leading leading) {
    leading.onRead(FindReceipt.class, (caller, find) -> lookUp(caller, find, leading));
  }

  private void lookUp(Caller caller, FindReceipt find, Leading leading) {
    Supplier<Store.Lookup> lookup =
        () -> {
          long toldMillis = leading.time.horizonMillis();
          return new Store.Lookup(
              find(find.key(), find.id(), leading.time.hiddenMillis(find.id(), toldMillis)),
              toldMillis);
        };
    // Until the receipts are indexed, one is sure to be found only by its exact time.
    if (isPreparing() && !find.id().generated() && lookup.get().receipt() == null) {
      caller.busy();
    } else {
      leading.time.asked(find.id());
      leading.keyQueries.add(caller, find.key(), () -> new ReceiptFound(lookup.get()));
    }
  }

  /** Returns the id's receipt, or else the newest under its name, if that is past the horizon. */
  @Nullable Receipt find(Key key, RequestId id, long horizonMillis) {
    RequestId namesake = id.generated() ? null : names.newest(key, id.name());
    if (namesake == null && !id.generated() && summary.namesIndexed) {
      // Nearly every look-up is of a new name, and this saves it one of two reads of the database.
      return null;
    }
    Receipt own = findExactly(key, id, horizonMillis);
    return own != null || namesake == null ? own : findExactly(key, namesake, horizonMillis);
  }

  private @Nullable Receipt findExactly(Key key, RequestId id, long horizonMillis) {
    byte[] stored =
        id.issuedAtMillis() > horizonMillis ? storage.get(ReceiptLayout.receiptKey(key, id)) : null;
    return stored == null ? null : shown(stored, storage.get(markKey(key)), summary.horizonMillis);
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
        return toBytes(Archive.shown(record.value(), mark, horizonMillis), 0);
      }
    };
  }

  private static Receipt shown(byte[] stored, byte @Nullable [] mark, long horizonMillis) {
    Buffer in = new Buffer(stored);
    Receipt receipt = Encodings.getReceipt(in);
    long version = in.isReadable() ? Wire.getNumber(in) : 0;
    boolean erased = mark != null && version < Wire.getNumber(new Buffer(mark));
    // The mark of an expired receipt may have been purged.
    boolean expired = receipt.id().issuedAtMillis() <= horizonMillis;
    return erased || expired ? receipt.erased() : Encodings.withReceiptTail(receipt, in);
  }

  private static byte[] markKey(Key key) {
    return Records.erasureKey(Records.claimKey(key));
  }

  private static byte[] toBytes(Receipt receipt, long version) {
    return Wire.toBytes(
        out -> {
          Encodings.putReceiptHead(out, receipt);
          Wire.putNumber(out, version);
          Encodings.putReceiptTail(out, receipt);
        });
  }
}
