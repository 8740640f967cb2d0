package dev.leasehold.internal.history;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The writes that share one commit of a key, as its table's feed has them. Unlike history's records
 * they need no row to be read: the first holds the value that it left, with the way back to the one
 * before, and each later one holds the way forward from the last.
 */
public final class ChangeBody extends FeedBody {
  private static final List<History.Kind> KINDS = List.of(History.Kind.values());
  private static final int LIKELY_FIXED_BYTES = 128;

  /**
   * The largest transaction's values fit into one message three times, for its rows, its history
   * and its changes, but not a fourth. So its ways back may take this much in all.
   */
  private static final int MOST_UNDO_BYTES = 1 << 20;

  /**
   * One write.
   *
   * @param before null if it was too large
   */
  public record Change(
      History.Id id,
      long timeMillis,
      History.Kind kind,
      @Nullable RequestId request,
      String procedure,
      List<History.Partner> partners,
      @Nullable Value before,
      Value after) {}

  private int count;

  ChangeBody(int valueBytes) {
    super(LIKELY_FIXED_BYTES + valueBytes);
  }

  /** Adds the next write, and returns how many bytes that took. */
  int add(
      long timeMillis,
      History.Kind kind,
      @Nullable RequestId request,
      String procedure,
      List<HistoryRecord.Partner> partners,
      Value before,
      Value after) {
    int start = begin(timeMillis);
    out.writeByte(kind.ordinal()).writeBoolean(request != null);
    if (request != null) {
      Encodings.putRequestId(out, request);
    }
    Wire.putString(out, procedure);
    Wire.putList(out, partners, ChangeBody::putPartner);
    if (count++ == 0) {
      byte[] undo = Undo.of(before.bytes(), after.bytes(), false);
      boolean fits = partners.isEmpty() || undo.length * (partners.size() + 1L) <= MOST_UNDO_BYTES;
      Wire.putOptionalBytes(out, after.bytes());
      Wire.putOptionalBytes(out, fits ? undo : null);
    } else {
      Wire.putBytes(out, Undo.of(/* before= */ after.bytes(), /* after= */ before.bytes(), false));
    }
    return out.writerIndex() - start;
  }

  /** Reads an entry's writes, in their order. Their values together may not fit into memory. */
  public static void read(FeedQuery.Entry entry, Consumer<Change> action) {
    Buffer in = open(entry);
    Value after = Value.ABSENT;
    for (int index = 0; in.isReadable(); index++) {
      long timeMillis = Wire.getNumber(in);
      History.Kind kind = Wire.getEnum(in, KINDS);
      RequestId request = in.readBoolean() ? Encodings.getRequestId(in) : null;
      String procedure = Wire.getString(in);
      List<History.Partner> partners = Wire.getList(in, ChangeBody::getPartner);
      Value before = after;
      if (index == 0) {
        after = Value.of(Wire.getOptionalBytes(in));
        byte[] undo = Wire.getOptionalBytes(in);
        before = undo == null ? null : Value.of(Undo.apply(undo, after.bytes()));
      } else {
        after = Value.of(Undo.apply(Wire.getBytes(in), after.bytes()));
      }
      History.Id id = new History.Id(entry.version(), index);
      action.accept(new Change(id, timeMillis, kind, request, procedure, partners, before, after));
    }
  }

  private static void putPartner(Buffer out, HistoryRecord.Partner partner) {
    Encodings.putKey(out, partner.key());
    Wire.putNumber(out, partner.version());
  }

  private static History.Partner getPartner(Buffer in) {
    Key key = Encodings.getKey(in);
    return new History.Partner(key.table(), key.name(), Wire.getNumber(in));
  }
}
