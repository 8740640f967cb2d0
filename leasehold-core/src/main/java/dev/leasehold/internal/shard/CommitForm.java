package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.util.List;

/**
 * The ways in which a commit is written, in messages and in the log. Each commit has exactly one,
 * the oldest that can hold it, and the enclosing message's tag names it. The ordinals are stored.
 */
public enum CommitForm {
  WHOLE,
  /** Each write ends with its margins. */
  PATCHES,
  /** Each write ends with its margins and a byte of flags. */
  FLAGGED,
  /**
   * Each write ends with its margins, its flags, and a list of attachments that start with a kind.
   */
  ATTACHED;

  // The kinds of attachment.
  private static final int RECORDS = 0;
  private static final int PUBLISHED = 1;
  private static final int TIMERS = 2;
  private static final int NEW_NAMES = 7;

  private static final int ERASES = 1;
  private static final int CLAIMS = 2;

  public static CommitForm of(Commit commit) {
    CommitForm form = WHOLE;
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      if (!write.attachments().isEmpty()) {
        return ATTACHED;
      } else if (write.erases() || write.claims()) {
        form = FLAGGED;
      } else if (write.isPatch() && form == WHOLE) {
        form = PATCHES;
      }
    }
    return form;
  }

  /** Returns the tag, of one for each form, that goes with a commit. */
  public static int tag(Commit commit, int whole, int patches, int flagged, int attached) {
    return switch (of(commit)) {
      case WHOLE -> whole;
      case PATCHES -> patches;
      case FLAGGED -> flagged;
      case ATTACHED -> attached;
    };
  }

  /** Writes a commit in its own form. */
  public static void put(Buffer out, Commit commit) {
    CommitForm form = of(commit);
    Wire.putNumber(out, commit.member());
    Wire.putNumber(out, commit.sequence());
    Wire.putNumber(out, commit.showOldMillis());
    Wire.putList(out, commit.writes(), form::putWrite);
  }

  /** Reads a commit of this form. */
  public Commit get(Buffer in) {
    Commit commit =
        new Commit(
            Wire.getNumber(in),
            Wire.getNumber(in),
            Math.toIntExact(Wire.getNumber(in)),
            Wire.getList(in, this::getWrite));
    if (of(commit) != this) {
      throw new MalformedException("a commit that does not need the form " + this);
    }
    return commit;
  }

  private void putWrite(Buffer out, Commit.Write write) {
    Encodings.putKey(out, write.key());
    Wire.putNumber(out, write.epoch());
    Encodings.putRow(out, write.row());
    Wire.putList(out, write.archive(), Encodings::putReceipt);
    if (this != WHOLE) {
      Encodings.putMargins(out, write.margins());
    }
    if (hasFlags()) {
      out.writeByte((write.erases() ? ERASES : 0) | (write.claims() ? CLAIMS : 0));
    }
    if (this == ATTACHED) {
      Wire.putList(out, write.attachments(), CommitForm::putAttachment);
    }
  }

  private boolean hasFlags() {
    return this == FLAGGED || this == ATTACHED;
  }

  private static void putAttachment(Buffer out, Attachment attachment) {
    if (attachment instanceof Attachment.Records attached) {
      HistoryForm.putRecords(out.writeByte(RECORDS), attached.records());
    } else if (attachment instanceof Attachment.Timers timers) {
      TimerForm.putChanges(out.writeByte(TIMERS), timers);
    } else if (attachment instanceof Attachment.NewNames names) {
      Wire.putList(out.writeByte(NEW_NAMES), names.ids(), Encodings::putRequestId);
    } else {
      Attachment.Published published = (Attachment.Published) attachment;
      Wire.putString(out.writeByte(PUBLISHED), published.feed());
      Wire.putNumber(out, published.timeMillis());
      Wire.putBytes(out, published.body());
    }
  }

  private static Attachment getAttachment(Buffer in, long version) {
    int kind = in.readUnsignedByte();
    return switch (kind) {
      case RECORDS -> new Attachment.Records(HistoryForm.getRecords(in, version));
      case PUBLISHED -> getPublished(in);
      case TIMERS -> TimerForm.getChanges(in);
      case NEW_NAMES -> new Attachment.NewNames(Wire.getList(in, Encodings::getRequestId));
      default -> throw new MalformedException("an attachment of the kind " + kind);
    };
  }

  private static Attachment getPublished(Buffer in) {
    String feed = Wire.getString(in);
    if (!Feeds.isFeed(feed)) {
      throw new MalformedException("an entry of a feed that has a table's name");
    }
    return new Attachment.Published(feed, Wire.getNumber(in), Wire.getBytes(in));
  }

  private Commit.Write getWrite(Buffer in) {
    Key key = Encodings.getKey(in);
    long epoch = Wire.getNumber(in);
    Row row = Encodings.getRow(in);
    List<Receipt> archive = Wire.getList(in, Encodings::getReceipt);
    Margins margins = this == WHOLE ? Margins.NONE : Encodings.getMargins(in);
    int flags = hasFlags() ? in.readUnsignedByte() : 0;
    if ((flags & ~(ERASES | CLAIMS)) != 0 || ((flags & ERASES) != 0 && margins.bytes() > 0)) {
      throw new MalformedException("a write with the flags " + flags);
    }
    List<Attachment> attachments =
        this == ATTACHED ? Wire.getList(in, item -> getAttachment(item, row.version())) : List.of();
    return new Commit.Write(
        key,
        epoch,
        row,
        archive,
        margins,
        (flags & ERASES) != 0,
        (flags & CLAIMS) != 0,
        attachments);
  }
}
