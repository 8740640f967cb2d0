package dev.leasehold.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes that land together or not at all. Each is checked by itself: a key that was fenced and
 * lent again can be in a commit twice, and the older epoch must then have the commit rejected.
 *
 * @param member with {@code sequence}, names this commit; a resend has the same pair and content
 * @param showOldMillis how long the keys' owners may show the old values, from when it was first
 *     sent
 */
public record Commit(long member, long sequence, int showOldMillis, List<Write> writes) {
  private static final int RECEIPT_BYTES = 256;

  /**
   * One key's part.
   *
   * @param epoch the stored epoch must be exactly this
   * @param row the new row; the stored version must be exactly one less than its version
   * @param archive receipts to keep beside the row, for {@link Store#findReceipt}. One that is
   *     there already may be given again. One may replace another of its name that was issued less
   *     than the retention before it, since a member gives it only once that other has expired.
   * @param margins what is cut off the row's value; none unless the store {@linkplain
   *     Store#takesPatches takes patches}
   * @param erases whether every receipt that was archived for the key before this write becomes
   *     {@link Receipt#erased()}. Those in {@code archive} are then added as they are. False unless
   *     the store {@linkplain Store#canErase can erase}. Such a write is never a patch, and no byte
   *     of an earlier value may remain in what the store shows or backs up.
   * @param claims whether the store first does what {@link Store#claim} does, in the same round.
   *     The epoch may then have been raised even if the commit is rejected. False unless the write
   *     follows a {@linkplain Store.Reading#claimable claimable} reading of its key.
   * @param attachments what to file with it; only of the kinds that the store says it keeps
   */
  public record Write(
      Key key,
      long epoch,
      Row row,
      List<Receipt> archive,
      Margins margins,
      boolean erases,
      boolean claims,
      List<Attachment> attachments) {
    /** Writes a key, and attaches nothing. */
    public Write(
        Key key,
        long epoch,
        Row row,
        List<Receipt> archive,
        Margins margins,
        boolean erases,
        boolean claims) {
      this(key, epoch, row, archive, margins, erases, claims, List.of());
    }

    /** Writes a key that has been claimed. */
    public Write(
        Key key, long epoch, Row row, List<Receipt> archive, Margins margins, boolean erases) {
      this(key, epoch, row, archive, margins, erases, false);
    }

    /** Writes a row or a patch, and erases nothing. */
    public Write(Key key, long epoch, Row row, List<Receipt> archive, Margins margins) {
      this(key, epoch, row, archive, margins, false);
    }

    /** Writes a whole row. */
    public Write(Key key, long epoch, Row row, List<Receipt> archive) {
      this(key, epoch, row, archive, Margins.NONE);
    }

    /** Returns this write, with a claim of its epoch. */
    public Write claiming() {
      return new Write(key, epoch, row, archive, margins, erases, true, attachments);
    }

    /** Returns this write, with one more attachment. */
    public Write with(Attachment attachment) {
      Attachment[] all = attachments.toArray(new Attachment[attachments.size() + 1]);
      all[attachments.size()] = attachment;
      return withOnly(List.of(all));
    }

    /** Returns this write, with these attachments in place of its own. */
    public Write withOnly(List<Attachment> others) {
      return new Write(key, epoch, row, archive, margins, erases, claims, others);
    }

    /** Returns its records, or null if its owner keeps no history of the table. */
    public Attachment.@Nullable Records records() {
      for (int i = 0; i < attachments.size(); i++) {
        if (attachments.get(i) instanceof Attachment.Records records) {
          return records;
        }
      }
      return null;
    }

    /** Returns what it puts into a feed, or null if its owner knows of no such feed. */
    public Attachment.@Nullable Published publishedIn(String feed) {
      for (int i = 0; i < attachments.size(); i++) {
        if (attachments.get(i) instanceof Attachment.Published one && one.feed().equals(feed)) {
          return one;
        }
      }
      return null;
    }

    /** Returns its changes to timers, or null if it has none. */
    public Attachment.@Nullable Timers timers() {
      for (int i = 0; i < attachments.size(); i++) {
        if (attachments.get(i) instanceof Attachment.Timers timers) {
          return timers;
        }
      }
      return null;
    }

    /** Returns the names that must be new to its key, or null if there are none. */
    public Attachment.@Nullable NewNames newNames() {
      for (int i = 0; i < attachments.size(); i++) {
        if (attachments.get(i) instanceof Attachment.NewNames names) {
          return names;
        }
      }
      return null;
    }

    public boolean isPatch() {
      return margins.bytes() > 0;
    }
  }

  /** Returns a commit of the same name, with these writes in place of its own. */
  public Commit withOnly(List<Write> others) {
    return new Commit(member, sequence, showOldMillis, others);
  }

  public boolean claims() {
    for (Write write : writes) {
      if (write.claims()) {
        return true;
      }
    }
    return false;
  }

  public boolean erases() {
    for (Write write : writes) {
      if (write.erases()) {
        return true;
      }
    }
    return false;
  }

  /** Returns about how many bytes it holds, apart from its keys. */
  public long bytes() {
    long bytes = 0;
    for (Write write : writes) {
      byte[] value = write.row().value();
      bytes += write.row().ledger().length + (value == null ? 0 : value.length);
      for (Receipt receipt : write.archive()) {
        bytes += RECEIPT_BYTES + receipt.dataBytes();
      }
      for (int i = 0; i < write.attachments().size(); i++) {
        bytes += write.attachments().get(i).bytes();
      }
    }
    return bytes;
  }

  public boolean hasAttachments() {
    for (Write write : writes) {
      if (!write.attachments().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  public boolean hasPatch() {
    for (Write write : writes) {
      if (write.isPatch()) {
        return true;
      }
    }
    return false;
  }
}
