package dev.leasehold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistoryRecord.Partner;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** History's records, as {@code commit_4} takes them and {@code read_history} gives them. */
final class RecordColumns {
  private static final List<History.Kind> KINDS = List.of(History.Kind.values());
  private static final List<History.ArgumentStatus> STATUSES =
      List.of(History.ArgumentStatus.values());

  private RecordColumns() {}

  /** A record, with its key and its commit's number in the batch. */
  record Filed(int commit, Key key, HistoryRecord record) {}

  static List<Object> of(List<Filed> all) {
    List<HistoryRecord> records = all.stream().map(Filed::record).toList();
    return List.of(
        Columns.numbers(all, Filed::commit),
        Columns.bytes(all, filed -> filed.key.table().getBytes(UTF_8)),
        Columns.bytes(all, filed -> filed.key.name().getBytes(UTF_8)),
        Columns.numbers(records, record -> record.id().version()),
        Columns.numbers(records, record -> record.id().index()),
        Columns.numbers(records, HistoryRecord::timeMillis),
        Columns.numbers(records, record -> KINDS.indexOf(record.kind())),
        Columns.bytes(records, record -> requestBytes(record.request())),
        Columns.bytes(records, record -> record.procedure().getBytes(UTF_8)),
        Columns.numbers(records, HistoryRecord::procedureVersion),
        Columns.numbers(records, record -> STATUSES.indexOf(record.argumentStatus())),
        Columns.bytes(records, HistoryRecord::argument),
        Columns.bytes(records, record -> array(record, RecordColumns::hexKey)),
        Columns.bytes(
            records, record -> array(record, partner -> Long.toString(partner.version()))),
        Columns.bytes(records, HistoryRecord::undo));
  }

  private static byte @Nullable [] requestBytes(@Nullable RequestId id) {
    return id == null ? null : Schema.requestBytes(id);
  }

  /** PostgreSQL has no array of arrays of unlike lengths, so each one travels as its text. */
  private static byte @Nullable [] array(HistoryRecord record, Function<Partner, String> element) {
    return record.partners().isEmpty()
        ? null
        : record.partners().stream()
            .map(element)
            .collect(Collectors.joining(",", "{", "}"))
            .getBytes(UTF_8);
  }

  private static String hexKey(Partner partner) {
    return "\\\\x" + HexFormat.of().formatHex(Schema.keyBytes(partner.key()));
  }

  static HistoryRecord get(Buffer in) {
    return new HistoryRecord(
        new History.Id(in.readLong(), in.readInt()),
        in.readLong(),
        KINDS.get(in.readInt()),
        getRequest(in),
        Columns.getText(in),
        in.readInt(),
        STATUSES.get(in.readInt()),
        Columns.getSized(in),
        getPartners(in),
        Objects.requireNonNull(Columns.getSized(in)));
  }

  private static @Nullable RequestId getRequest(Buffer in) {
    byte[] request = Columns.getSized(in);
    return request == null ? null : Encodings.getRequestId(new Buffer(request));
  }

  private static List<Partner> getPartners(Buffer in) {
    List<Partner> partners = new ArrayList<>();
    for (int count = in.readInt(); partners.size() < count; ) {
      partners.add(new Partner(Schema.keyOf(in.readBytes(in.readInt())), in.readLong()));
    }
    return partners;
  }
}
