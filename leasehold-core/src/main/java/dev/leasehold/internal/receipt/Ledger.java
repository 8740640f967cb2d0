package dev.leasehold.internal.receipt;

import dev.leasehold.Limits;
import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * A key's memory of the requests that it has run. It is stored in the key's row, so it commits with
 * the value and follows the key through moves and crashes.
 *
 * <p>A receipt starts in the row and is dropped when its caller has the answer. One that may be
 * asked for later goes to the store's archive instead. A mark says when to look there. It is the
 * issue time of a request, so no clock decides whether a retry runs twice. A caller's name is
 * looked for there whenever the key has archived anything within the retention.
 *
 * <p>An update returns the key's whole value. If that is large, the archive gets only its digest.
 * In the row it stays whole, and the positions of such receipts follow the margins.
 *
 * <p>The value's {@link Margins} follow the receipts, if it has any, so that a borrower or the next
 * owner can send a patch too. A ledger that lacks them costs one whole write.
 *
 * <p>The key's {@linkplain #life life} comes next, once the key has been erased. Last is a mark for
 * the library's own ids, if that is below the other. They are seldom archived, so a write that has
 * waited behind others' newer names needs no look-up.
 */
public final class Ledger {
  private static final int FORMAT = 1;
  private static final long QUIET_ROW_MILLIS = TimeUnit.MINUTES.toMillis(10);

  private static final int FEW_RECEIPTS = 8;
  private static final long CROWDED_ROW_MILLIS = 2_000;
  private static final int RECEIPT_BYTES = 20;

  /** A patch is kept beside the whole value, so it must spare this much, and half of the value. */
  private static final int LEAST_SPARED_BYTES = 32;

  /**
   * Under overload few callers settle, and every commit and claim would carry all their receipts.
   */
  private static final int MAX_ROW_BYTES = 128 << 10;

  /**
   * The small receipts of the last few commits get room on top, up to two full batches. They are
   * about to be settled, and archiving them would make the writes behind them need look-ups.
   */
  private static final int MAX_RECENT_RECEIPTS = 16_384;

  private static final int SMALL_RECEIPT_BYTES = 96;

  /** Each write encodes its ledger twice, so the buffer for that is used again. */
  private static final AtomicReference<@Nullable Buffer> SPARE = new AtomicReference<>();

  private static final int MOST_SPARE_BYTES = 1 << 20;

  private final Map<RequestId, Receipt> inRow = new LinkedHashMap<>(2);

  /** The row's further receipts. Null until the key has had more than a few at once. */
  private @Nullable PackedReceipts packed;

  private long newestMillis;
  private int unsealedReceipts;
  private int recentReceipts;

  /** No archived receipt was issued after this. */
  private long archivedUpToMillis;

  /** As {@link #archivedUpToMillis}, for the receipts that {@link #archive} has not seen. */
  private long archivedEarlierMillis;

  /** The same two for the library's own ids alone. */
  private long generatedUpToMillis;

  private long generatedEarlierMillis;
  private @Nullable ArchiveCache archive;

  /** The callers' ids that the next commit must check, and whether the last one had any. */
  private List<RequestId> unchecked = List.of();

  private boolean sealedUnchecked;
  private Margins margins = Margins.NONE;
  private boolean erasing;
  private long life;
  private long sealedLife;
  private long storedLife;

  /** The receipts, in the row or not yet sent to the archive, that hold a large value. */
  private @Nullable Set<RequestId> largeUpdates;

  /** Returns the ledger of a row that has none: its past is known only as far as the store's. */
  public static byte[] blank(long horizonMillis) {
    Ledger ledger = new Ledger();
    ledger.raiseMarksTo(horizonMillis);
    return ledger.encode(Value.ABSENT);
  }

  /**
   * Returns a stored row as its owner must see it. A fresh retry is looked up only if the ledger
   * says so, and a restore puts the horizon past fresh requests whose receipts it may have lost.
   * The owner's clock cannot tell what is fresh, since a borrower goes by its own.
   */
  public static Row underHorizon(Row row, long horizonMillis) {
    if (row.ledger().length == 0) {
      return new Row(row.version(), 0, blank(horizonMillis), row.value());
    }
    Value value = Value.of(row.value());
    Ledger ledger = decode(row.ledger(), value);
    ledger.raiseMarksTo(horizonMillis);
    return new Row(row.version(), row.newestRequestMillis(), ledger.encode(value), row.value());
  }

  private void raiseMarksTo(long millis) {
    archivedUpToMillis = Math.max(archivedUpToMillis, millis);
    generatedUpToMillis = Math.max(generatedUpToMillis, millis);
  }

  /** Returns a receipt that is in the row. None of a caller's id ever is. */
  @Nullable Receipt inRow(RequestId id) {
    if (id.issuedAtMillis() > newestMillis) {
      return null;
    }
    Receipt receipt = packed == null ? null : packed.find(id);
    return receipt != null || inRow.isEmpty() ? receipt : inRow.get(id);
  }

  Set<RequestId> idsInRow() {
    unpackBefore(Long.MAX_VALUE);
    return inRow.keySet();
  }

  private void unpackBefore(long millis) {
    if (packed != null) {
      packed.takeBefore(millis).forEach(receipt -> inRow.put(receipt.id(), receipt));
    }
  }

  private int receiptsInRow() {
    return inRow.size() + (packed == null ? 0 : packed.size());
  }

  /** Returns the receipt that keeps a request from running, if no look-up is needed to find it. */
  public @Nullable Receipt find(RequestId id, long wallMillis, long retentionMillis) {
    Receipt receipt = inRow(id);
    return receipt != null || archive == null
        ? receipt
        : archive.find(id, IssueTimes.bindsFrom(id, wallMillis, retentionMillis));
  }

  /** Whether a request that {@link #find} lacks could have a receipt in the store's archive. */
  public boolean needsLookup(Stamp stamp, long wallMillis, long retentionMillis) {
    if (Receipts.isPastRetention(stamp, wallMillis, retentionMillis)) {
      return true;
    }
    RequestId id = stamp.id();
    long fromMillis = IssueTimes.bindsFrom(id, wallMillis, retentionMillis);
    boolean possible =
        fromMillis <= (id.generated() ? generatedEarlierMillis : archivedEarlierMillis)
            || (archive != null && archive.mayHaveDropped(id, fromMillis))
            || (stamp.supplied() && id.issuedAtMillis() < wallMillis - IssueTimes.FRESH_MILLIS);
    return possible && (archive == null || !archive.knownAbsent(id));
  }

  /**
   * Whether a caller's id is fresh, and later than all that this member does not know. Its name can
   * then be in the archive only if the caller has not kept the time of its first try.
   */
  public boolean isLikelyNew(
      Key key, RequestId id, RestedNames rested, long wallMillis, long retentionMillis) {
    long fromMillis = IssueTimes.unrounded(id);
    return !id.generated()
        && id.issuedAtMillis()
            >= wallMillis - Math.min(IssueTimes.FRESH_MILLIS, retentionMillis / 2)
        && (fromMillis > archivedEarlierMillis || rested.lack(key, this, id))
        && (archive == null || !archive.mayKnowName(id, fromMillis));
  }

  /** Has the next commit rejected if the id's name is in the archive. */
  public void leaveToCommit(RequestId id) {
    unchecked = unchecked.isEmpty() ? new ArrayList<>(1) : unchecked;
    unchecked.add(id);
  }

  /** Whether its last commit may have been rejected for a name. */
  public boolean hasSentUnchecked() {
    return sealedUnchecked;
  }

  /**
   * Records how a request ended.
   *
   * @param updated the key's value after it, or absent if it was no update. A command's result may
   *     be the same array, if its codec makes no copy.
   */
  public void add(Receipt receipt, boolean supplied, Value updated) {
    if (updated.bareSize() > Limits.MAX_REMEMBERED_UPDATE_BYTES && isValue(receipt, updated)) {
      noteLargeUpdate(receipt.id());
    }
    newestMillis = Math.max(newestMillis, receipt.id().issuedAtMillis());
    if (supplied) {
      toArchive(receipt);
    } else {
      if (packed == null && inRow.size() >= FEW_RECEIPTS) {
        packed = new PackedReceipts();
      }
      if (packed == null || !packed.add(receipt)) {
        inRow.put(receipt.id(), receipt);
      }
      unsealedReceipts++;
    }
  }

  /** Moves a receipt from the row to the archive, where it stays though its caller settles it. */
  public void keep(RequestId id) {
    Receipt receipt = inRow(id);
    if (receipt != null) {
      removeFromRow(id);
      toArchive(receipt);
    }
  }

  public void settle(RequestId id) {
    if (removeFromRow(id) && largeUpdates != null) {
      largeUpdates.remove(id);
    }
  }

  private boolean removeFromRow(RequestId id) {
    return (packed != null && packed.remove(id)) || inRow.remove(id) != null;
  }

  /**
   * Returns a number that each erasure of the key raises, and so tells the transactions before one
   * from those after it. Versions cannot, since they go back when a shard loses writes.
   */
  public long life() {
    return life;
  }

  /** Returns the {@link #life} that the store is known to have. */
  public long storedLife() {
    return storedLife;
  }

  /** Returns the {@link #life} of a stored row. */
  public static long lifeOf(Row row) {
    return row.ledger().length == 0 ? 0 : decode(row.ledger(), Value.of(row.value())).life;
  }

  /**
   * Drops the results of all earlier requests, here and, with the next commit, in the store. It
   * also begins the key's next life.
   */
  public void erase(long nowMillis) {
    // The time passes a life that a shard has lost. A row is purged only once the horizon has
    // passed its life, and the next row's mark starts at that horizon.
    life = Math.max(nowMillis, Math.max(life, archivedUpToMillis) + 1);
    newestMillis = Math.max(newestMillis, life);
    unpackBefore(Long.MAX_VALUE);
    inRow.values().forEach(this::toArchive);
    inRow.clear();
    largeUpdates = null;
    archive().erase();
    erasing = true;
  }

  /** Whether only the store can say if an id's name was free; see {@link ArchiveCache}. */
  public boolean mayHavePassedOn(RequestId id) {
    return archive != null && archive.mayHavePassedOn(id);
  }

  /** Takes over what another ledger of this very version of the row knows of the archive. */
  public void learnFrom(Ledger same) {
    archive = same.archive;
    archivedEarlierMillis = same.archivedEarlierMillis;
    generatedEarlierMillis = same.generatedEarlierMillis;
  }

  long archivedUpToMillis() {
    return archivedUpToMillis;
  }

  long archivedEarlierMillis() {
    return archivedEarlierMillis;
  }

  @Nullable ArchiveCache archiveIfAny() {
    return archive;
  }

  public ArchiveCache archive() {
    if (archive == null) {
      archive = new ArchiveCache();
    }
    return archive;
  }

  /**
   * Returns the key's part of a commit, after moving out of the row what would bloat it.
   *
   * @param stored the value of the version before, or null if the store takes no patches
   */
  public Commit.Write seal(
      Key key, long epoch, long version, @Nullable Value stored, Value value, long wallMillis) {
    // One wrong clock, the owner's or a caller's, must not age everyone's receipts.
    long nowMillis = Math.min(wallMillis, newestMillis);
    int mostBytes = MAX_ROW_BYTES + SMALL_RECEIPT_BYTES * recentReceipts;
    recentReceipts = Math.min(MAX_RECENT_RECEIPTS, recentReceipts * 3 / 4 + unsealedReceipts);
    unsealedReceipts = 0;
    if (receiptsInRow() > 0) {
      thinOut(value, nowMillis, mostBytes);
    }
    Margins spared = spare(erasing ? null : stored, value.bytes());
    byte[] sent = value.bytes();
    if (sent != null && spared.bytes() > 0) {
      sent = spared.cut(sent);
    }
    Row row = new Row(version, newestMillis, encode(value), sent);
    List<Receipt> archived = List.of();
    if (archive != null) {
      archived = archive.takeUnsent();
      archived.replaceAll(this::archivedForm);
    }
    sealedUnchecked = !unchecked.isEmpty();
    List<Attachment> names =
        sealedUnchecked ? List.of(new Attachment.NewNames(unchecked)) : List.of();
    unchecked = List.of();
    Commit.Write write = new Commit.Write(key, epoch, row, archived, spared, erasing, false, names);
    erasing = false;
    sealedLife = life;
    return write;
  }

  /** Moves receipts to the archive that are old, or too many, or copies of a deleted value. */
  private void thinOut(Value value, long nowMillis, int mostBytes) {
    unpackBefore(nowMillis - CROWDED_ROW_MILLIS);
    long bytes = packed == null ? 0 : packed.bytes();
    long oldestMillis = Long.MAX_VALUE;
    for (Receipt receipt : inRow.values()) {
      bytes += rowBytes(receipt, value);
      oldestMillis = Math.min(oldestMillis, receipt.id().issuedAtMillis());
    }
    if (bytes <= mostBytes
        && nowMillis - oldestMillis <= CROWDED_ROW_MILLIS
        && value.bytes() != null) {
      return;
    }
    if (bytes > mostBytes) {
      unpackBefore(Long.MAX_VALUE);
      bytes = inRow.values().stream().mapToLong(receipt -> rowBytes(receipt, value)).sum();
    }
    for (Iterator<Receipt> receipts = inRow.values().iterator(); receipts.hasNext(); ) {
      Receipt receipt = receipts.next();
      long ageMillis = nowMillis - receipt.id().issuedAtMillis();
      if (ageMillis > (receiptsInRow() > FEW_RECEIPTS ? CROWDED_ROW_MILLIS : QUIET_ROW_MILLIS)
          || bytes > mostBytes
          || (value.bytes() == null && isLargeUpdate(receipt))) {
        bytes -= rowBytes(receipt, value);
        toArchive(receipt);
        receipts.remove();
      }
    }
  }

  private Receipt archivedForm(Receipt receipt) {
    boolean large = largeUpdates != null && largeUpdates.remove(receipt.id());
    return large ? Receipts.digested(receipt) : receipt;
  }

  private void noteLargeUpdate(RequestId id) {
    if (largeUpdates == null) {
      largeUpdates = new HashSet<>();
    }
    largeUpdates.add(id);
  }

  private boolean isLargeUpdate(Receipt receipt) {
    return largeUpdates != null && largeUpdates.contains(receipt.id());
  }

  /** Brings the margins up to date, and returns those that the write leaves out. */
  private Margins spare(@Nullable Value stored, byte @Nullable [] after) {
    if (stored == null || after == null || after.length < LEAST_SPARED_BYTES) {
      margins = Margins.NONE;
      return Margins.NONE;
    }
    byte[] before = stored.bytes();
    margins = before == null ? Margins.NONE : margins.narrowed(before, after);
    Margins spared = margins.within(after);
    if (spared.bytes() >= Math.max(LEAST_SPARED_BYTES, after.length / 2)) {
      return spared;
    }
    margins = Margins.all(after);
    return Margins.NONE;
  }

  /** Notes that the last {@link #seal} is durable. */
  public void committed() {
    storedLife = sealedLife;
    if (archive != null) {
      archive.committed();
    }
  }

  public Row row(long version, Value value) {
    return new Row(version, newestMillis, encode(value), value.bytes());
  }

  /** An update's result is the row's value until the next write, and is not stored twice. */
  public byte[] encode(Value value) {
    Buffer spare = SPARE.getAndSet(null);
    Buffer out = spare != null ? spare.clear() : new Buffer(0);
    put(out, value);
    byte[] encoded = out.toArray();
    if (out.array().length <= MOST_SPARE_BYTES) {
      SPARE.setRelease(out);
    }
    return encoded;
  }

  private void put(Buffer out, Value value) {
    out.writeByte(FORMAT);
    Wire.putNumber(out, newestMillis);
    Wire.putNumber(out, archivedUpToMillis);

    Wire.putNumber(out, receiptsInRow());
    for (Receipt receipt : inRow.values()) {
      boolean isValue = isValue(receipt, value);
      Encodings.putReceipt(
          out.writeBoolean(isValue), isValue ? withResult(receipt, null) : receipt);
    }
    if (packed != null) {
      packed.put(out);
    }
    boolean anyLarge = largeUpdates != null && !largeUpdates.isEmpty();
    boolean hasTwoMarks = generatedUpToMillis < archivedUpToMillis;
    boolean hasLife = life != 0 || hasTwoMarks;
    if (margins.bytes() > 0 || anyLarge || hasLife) {
      Encodings.putMargins(out, margins);
    }
    if (anyLarge || hasLife) {
      putLargeUpdates(out);
    }
    if (hasLife) {
      Wire.putNumber(out, life);
    }
    if (hasTwoMarks) {
      Wire.putNumber(out, generatedUpToMillis);
    }
  }

  public static Ledger decode(byte[] bytes, Value value) {
    Buffer in = new Buffer(bytes);
    int format = in.readUnsignedByte();
    if (format != FORMAT) {
      throw new MalformedException("a ledger of format " + format);
    }
    Ledger ledger = new Ledger();
    ledger.newestMillis = Wire.getNumber(in);
    ledger.archivedUpToMillis = Wire.getNumber(in);
    ledger.archivedEarlierMillis = ledger.archivedUpToMillis;

    for (int left = Wire.getCount(in); left > 0; left--) {
      boolean isValue = in.readBoolean();
      Receipt receipt = Encodings.getReceipt(in);
      ledger.newestMillis = Math.max(ledger.newestMillis, receipt.id().issuedAtMillis());
      ledger.inRow.put(receipt.id(), isValue ? withResult(receipt, value.bytes()) : receipt);
    }
    ledger.margins = in.isReadable() ? Encodings.getMargins(in) : Margins.NONE;
    int positionBytes = in.isReadable() ? Wire.getCount(in) : 0;
    if (positionBytes > 0) {
      List<RequestId> ids = List.copyOf(ledger.inRow.keySet());
      BitSet.valueOf(in.readBytes(positionBytes)).stream()
          .forEach(at -> ledger.noteLargeUpdate(ids.get(at)));
    }
    ledger.life = in.isReadable() ? Wire.getNumber(in) : 0;
    ledger.generatedUpToMillis = in.isReadable() ? Wire.getNumber(in) : ledger.archivedUpToMillis;
    ledger.generatedEarlierMillis = ledger.generatedUpToMillis;
    ledger.sealedLife = ledger.life;
    ledger.storedLife = ledger.life;
    return ledger;
  }

  private void putLargeUpdates(Buffer out) {
    if (largeUpdates == null) {
      Wire.putNumber(out, 0);
      return;
    }
    BitSet positions = new BitSet(inRow.size());
    int position = 0;
    for (Receipt receipt : inRow.values()) {
      positions.set(position++, isLargeUpdate(receipt));
    }
    Wire.putBytes(out, positions.toByteArray());
  }

  private void toArchive(Receipt receipt) {
    archivedUpToMillis = Math.max(archivedUpToMillis, receipt.id().issuedAtMillis());
    if (receipt.id().generated()) {
      raiseMarksTo(receipt.id().issuedAtMillis());
    }
    archive().add(receipt);
  }

  private static int rowBytes(Receipt receipt, Value value) {
    byte[] result = receipt.result();
    return RECEIPT_BYTES + (result == null || isValue(receipt, value) ? 0 : result.length);
  }

  private static boolean isValue(Receipt receipt, Value value) {
    return receipt.result() == value.bytes();
  }

  private static Receipt withResult(Receipt receipt, byte @Nullable [] result) {
    return new Receipt(receipt.id(), receipt.fingerprint(), receipt.outcome(), result);
  }
}
