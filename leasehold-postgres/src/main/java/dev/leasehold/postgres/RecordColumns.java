package dev.leasehold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.row.RowLife;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.postgres.BatchedWrite.Brought;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistoryRecord.Partner;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** History's records, as {@code commit_4} takes them and {@code read_history} gives them. */
final class RecordColumns {
  private static final List<History.Kind> KINDS = List.of(History.Kind.values());
  private static final List<History.ArgumentStatus> STATUSES =
      List.of(History.ArgumentStatus.values());

  private RecordColumns() {}

  static List<Object> of(List<BatchedWrite> writes) {
    List<BatchedWrite> recorded = writes.stream().filter(RecordColumns::isRecorded).toList();
    if (recorded.isEmpty()) {
      return List.of();
    }
    List<Brought<HistoryRecord>> all =
        BatchedWrite.gather(recorded, write -> Objects.requireNonNull(write.records()).records());
    List<HistoryRecord> records = all.stream().map(RecordColumns::asFiled).toList();
    return List.of(
        Columns.flags(writes, RecordColumns::isRecorded),
        Columns.numbers(all, Brought::commit),
        Columns.texts(all, record -> record.by().write().key().table()),
        Columns.texts(all, record -> record.by().write().key().name()),
        Columns.numbers(records, record -> record.id().version()),
        Columns.numbers(records, record -> record.id().index()),
        Columns.numbers(records, HistoryRecord::timeMillis),
        Columns.numbers(records, record -> KINDS.indexOf(record.kind())),
        Columns.bytes(records, record -> requestBytes(record.request())),
        Columns.texts(records, HistoryRecord::procedure),
        Columns.numbers(records, HistoryRecord::procedureVersion),
        Columns.numbers(records, record -> STATUSES.indexOf(record.argumentStatus())),
        Columns.bytes(records, HistoryRecord::argument),
        Columns.bytes(records, record -> array(record, RecordColumns::hexKeys)),
        Columns.bytes(records, record -> array(record, RecordColumns::numbers)),
        Columns.bytes(records, HistoryRecord::undo));
  }

  /** A commit's records are filed after its erasures, which would miss their arguments. */
  private static HistoryRecord asFiled(Brought<HistoryRecord> brought) {
    HistoryRecord record = brought.item();
    if (record.partners().isEmpty()) {
      return record;
    }
    for (Commit.Write write : brought.by().commit().writes()) {
      if (write.erases()
          && record.hasArgumentOf(write.key(), Long.MAX_VALUE)
          && record.hasArgumentOf(write.key(), RowLife.lastErased(write.row()))) {
        return record.withArgumentErased();
      }
    }
    return record;
  }

  private static boolean isRecorded(BatchedWrite each) {
    return each.write().records() != null;
  }

  private static byte @Nullable [] requestBytes(@Nullable RequestId id) {
    return id == null ? null : Schema.requestBytes(id);
  }

  /** PostgreSQL has no array of arrays of unlike lengths, so each one travels as its text. */
  private static byte @Nullable [] array(
      HistoryRecord record, Function<List<Partner>, Stream<String>> elements) {
    return record.partners().isEmpty()
        ? null
        : elements
            .apply(record.partners())
            .collect(Collectors.joining(",", "{", "}"))
            .getBytes(UTF_8);
  }

  private static Stream<String> hexKeys(List<Partner> partners) {
    return partners.stream()
        .map(partner -> "\\\\x" + HexFormat.of().formatHex(Schema.keyBytes(partner.key())));
  }

  private static Stream<String> numbers(List<Partner> partners) {
    return Stream.concat(
            partners.stream().map(Partner::version), partners.stream().map(Partner::life))
        .map(Object::toString);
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
        Columns.getBytes(in));
  }

  private static @Nullable RequestId getRequest(Buffer in) {
    byte[] request = Columns.getSized(in);
    return request == null ? null : Encodings.getRequestId(new Buffer(request));
  }

  private static List<Partner> getPartners(Buffer in) {
    List<Partner> partners = new ArrayList<>();
    for (int count = in.readInt(); partners.size() < count; ) {
      partners.add(new Partner(Schema.keyOf(Columns.getBytes(in)), in.readLong(), in.readLong()));
    }
    return partners;
  }
}
