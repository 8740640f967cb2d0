package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard's archived receipts. They are sorted by issue time, so one key's cannot be found and
 * rewritten when it is erased. Instead each ends with the version of the row that archived it, the
 * key keeps the version that last erased it, and no older receipt leaves here with its data.
 */
final class Archive {
  private final Storage storage;
  private final Summary summary;
  private final NameIndex names;

  Archive(Storage storage, Summary summary, NameIndex names) {
    this.names = names;
    this.storage = storage;
    this.summary = summary;
  }

  /** Does the archive's part of a write. */
  void write(Commit.Write write) {
    long version = write.row().version();
    if (write.erases()) {
      summary.hasErased = true;
      storage.put(markKey(write.key()), Wire.toBytes(out -> Wire.putNumber(out, version)));
    }
    for (Receipt receipt : write.archive()) {
      if (receipt.id().issuedAtMillis() > summary.horizonMillis) {
        storage.put(Records.receiptKey(write.key(), receipt.id()), toBytes(receipt, version));
        names.add(write.key(), receipt.id());
      }
    }
  }

  /** Drops what is kept for a key whose receipts have all expired. */
  void purge(Key key) {
    if (storage.get(markKey(key)) != null) {
      storage.delete(markKey(key));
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
        id.issuedAtMillis() > horizonMillis ? storage.get(Records.receiptKey(key, id)) : null;
    return stored == null ? null : shown(stored, storage.get(markKey(key)), summary.horizonMillis);
  }

  /** Returns the keys of the marks that could erase a page's receipts. */
  static List<byte[]> marksFor(List<Entry> page) {
    return page.stream()
        .filter(entry -> Records.isReceipt(entry.key()))
        .map(entry -> markKey(Records.keyOf(entry.key())))
        .toList();
  }

  /**
   * Returns a page of records as a backup may have it. The marks and the horizon must be of the
   * same moment as the page: a mark goes when its key is purged, or moves to another shard.
   */
  static List<Entry> withoutErased(List<Entry> page, List<Entry> marks, long horizonMillis) {
    Map<Key, byte[]> byKey = new HashMap<>();
    marks.forEach(mark -> byKey.put(Records.keyOf(mark.key()), mark.value()));
    return page.stream()
        .map(
            entry -> {
              if (!Records.isReceipt(entry.key())) {
                return entry;
              }
              byte[] mark = byKey.get(Records.keyOf(entry.key()));
              return new Entry(entry.key(), toBytes(shown(entry.value(), mark, horizonMillis), 0));
            })
        .toList();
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
