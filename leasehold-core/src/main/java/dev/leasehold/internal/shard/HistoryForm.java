package dev.leasehold.internal.shard;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.List;

/** How history's records are written: in commits, in pages and on a shard's disk. */
public final class HistoryForm {
  private static final List<History.Kind> KINDS = List.of(History.Kind.values());
  private static final List<History.ArgumentStatus> STATUSES =
      List.of(History.ArgumentStatus.values());

  private HistoryForm() {}

  /** Writes the records of one version of a key. Their ids follow from that, and are left out. */
  public static void putRecords(Buffer out, List<HistoryRecord> records) {
    Wire.putList(out, records, HistoryForm::putBody);
  }

  /** Reads the records of this version of a key. */
  public static List<HistoryRecord> getRecords(Buffer in, long version) {
    List<HistoryRecord> records = new ArrayList<>(1);
    for (int count = Wire.getCount(in); records.size() < count; ) {
      records.add(getBody(in, new History.Id(version, records.size())));
    }
    return records;
  }

  static void putRecord(Buffer out, HistoryRecord record) {
    Wire.putNumber(out, record.id().version());
    Wire.putNumber(out, record.id().index());
    putBody(out, record);
  }

  static HistoryRecord getRecord(Buffer in) {
    return getBody(in, new History.Id(Wire.getNumber(in), Math.toIntExact(Wire.getNumber(in))));
  }

  public static void putSetting(Buffer out, HistorySetting setting) {
    Wire.putString(out, setting.table());
    Wire.putNumber(out, setting.revision());
    Wire.putNumber(out, setting.era());
    Wire.putNumber(out, setting.keepMillis());
    Wire.putNumber(out, setting.sinceMillis());
  }

  public static HistorySetting getSetting(Buffer in) {
    return new HistorySetting(
        Wire.getString(in),
        Wire.getNumber(in),
        Wire.getNumber(in),
        Wire.getNumber(in),
        Wire.getNumber(in));
  }

  private static void putBody(Buffer out, HistoryRecord record) {
    RequestId request = record.request();
    Wire.putNumber(out, record.timeMillis());
    out.writeByte(record.kind().ordinal()).writeBoolean(request != null);
    if (request != null) {
      Encodings.putRequestId(out, request);
    }
    Wire.putString(out, record.procedure());
    Wire.putNumber(out, record.procedureVersion());
    out.writeByte(record.argumentStatus().ordinal());
    Wire.putOptionalBytes(out, record.argument());
    Wire.putList(out, record.partners(), HistoryForm::putPartner);
    Wire.putBytes(out, record.undo());
  }

  private static HistoryRecord getBody(Buffer in, History.Id id) {
    return new HistoryRecord(
        id,
        Wire.getNumber(in),
        Wire.getEnum(in, KINDS),
        in.readBoolean() ? Encodings.getRequestId(in) : null,
        Wire.getString(in),
        Math.toIntExact(Wire.getNumber(in)),
        Wire.getEnum(in, STATUSES),
        Wire.getOptionalBytes(in),
        Wire.getList(in, HistoryForm::getPartner),
        Wire.getBytes(in));
  }

  private static void putPartner(Buffer out, HistoryRecord.Partner partner) {
    Encodings.putKey(out, partner.key());
    Wire.putNumber(out, partner.version());
    Wire.putNumber(out, partner.life());
  }

  private static HistoryRecord.Partner getPartner(Buffer in) {
    return new HistoryRecord.Partner(Encodings.getKey(in), Wire.getNumber(in), Wire.getNumber(in));
  }
}
