package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.postgres.BatchedWrite.Brought;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Sends commits through the procedure {@code commit_4}. */
final class Commits implements Lane.Work<Commits.Pending> {
  /** No row is at this epoch. A commit that names it is rejected, unless it has landed before. */
  private static final long NO_EPOCH = -1;

  private final RowAges ages;
  private final IdsAhead idsAhead;
  private final IndexUpkeep indexes;
  private final Supplier<Duration> retention;

  Commits(RowAges ages, IdsAhead idsAhead, IndexUpkeep indexes, Supplier<Duration> retention) {
    this.retention = retention;
    this.indexes = indexes;
    this.idsAhead = idsAhead;
    this.ages = ages;
  }

  @Override
  public void send(Session session, List<Pending> offered) throws SQLException {
    List<Pending> batch = withDistinctKeys(offered);
    if (batch.isEmpty()) {
      // A commit that has a key twice has it at two epochs, and the older one cannot fit.
      offered.get(0).refused();
      return;
    }
    List<BatchedWrite> parts = new ArrayList<>();
    for (int n = 0; n < batch.size(); n++) {
      Commit commit = batch.get(n).commit;
      for (Commit.Write write : commit.writes()) {
        parts.add(new BatchedWrite(n, commit, Schema.keyBytes(write.key()), write));
      }
    }
    parts.sort(Comparator.comparing(part -> part.write().key()));
    idsAhead.note(parts.stream().map(BatchedWrite::write).toList());
    RowAges.Moment sent = ages.now();
    String text = call(session, parts);
    while (text.isEmpty()) {
      indexes.known = Indexes.read(session);
      text = call(session, parts);
    }
    String[] answer = text.split(";", -1);
    ages.saw(answer[2], sent);
    BitSet rejected = numbers(answer[0]);
    rejected.andNot(numbers(answer[1]));
    for (int n = 0; n < batch.size(); n++) {
      Pending pending = batch.get(n);
      pending.answer(pending.caller, !rejected.get(n));
    }
  }

  private String call(Session session, List<BatchedWrite> parts) throws SQLException {
    return session.callWith(
        String.class,
        "commit_4",
        server -> columnsOf(parts, new IndexColumns(session, server, indexes.known, parts)));
  }

  private Object[] columnsOf(List<BatchedWrite> parts, IndexColumns entries) {
    List<Brought<Receipt>> receipts = BatchedWrite.gather(parts, Commit.Write::archive);
    List<Object> columns = new ArrayList<>();
    Collections.addAll(
        columns,
        Columns.numbers(parts, BatchedWrite::number),
        Columns.numbers(parts, part -> part.commit().member()),
        Columns.numbers(parts, part -> part.commit().sequence()),
        Columns.numbers(parts, part -> part.commit().showOldMillis()),
        Columns.bytes(parts, BatchedWrite::key),
        Columns.numbers(
            parts, part -> entries.unfit.get(part.number()) ? NO_EPOCH : part.write().epoch()),
        Columns.numbers(parts, part -> part.write().row().version()),
        Columns.numbers(parts, part -> part.write().row().newestRequestMillis()),
        Columns.bytes(parts, part -> part.write().row().ledger()),
        Columns.bytes(parts, part -> part.write().row().value()),
        Columns.numbers(parts, part -> part.write().margins().head()),
        Columns.numbers(parts, part -> part.write().margins().tail()),
        Columns.flags(parts, part -> part.write().claims()),
        Columns.flags(parts, part -> part.write().erases()),
        Columns.numbers(receipts, Brought::commit),
        Columns.bytes(receipts, Brought::key),
        Columns.numbers(receipts, archived -> archived.item().id().issuedAtMillis()),
        Columns.bytes(receipts, archived -> Schema.requestBytes(archived.item().id())),
        Columns.bytes(receipts, archived -> encoded(archived.item())));
    if (parts.stream().anyMatch(part -> !part.write().attachments().isEmpty())) {
      columns.addAll(RecordColumns.of(parts));
      columns.addAll(FeedColumns.of(parts));
      columns.addAll(TimerColumns.of(parts));
    }
    columns.addAll(entries.columns());
    columns.addAll(NameColumns.of(parts, idsAhead, retention.get()));
    return columns.toArray();
  }

  private static byte[] encoded(Receipt receipt) {
    return Wire.toBytes(out -> Encodings.putStoredReceipt(out, receipt));
  }

  private static BitSet numbers(String list) {
    BitSet numbers = new BitSet();
    if (!list.isEmpty()) {
      Stream.of(list.split(",")).mapToInt(Integer::parseInt).forEach(numbers::set);
    }
    return numbers;
  }

  /** Leaves a commit that repeats a key for the next batch, since all rows are checked first. */
  private static List<Pending> withDistinctKeys(List<Pending> offered) {
    Set<Key> keys = new HashSet<>();
    List<Pending> batch = new ArrayList<>();
    for (Pending pending : offered) {
      boolean distinct = true;
      for (Commit.Write write : pending.commit.writes()) {
        distinct &= keys.add(write.key());
      }
      if (distinct) {
        batch.add(pending);
      }
    }
    return batch;
  }

  /** A commit and who waits for it. */
  static final class Pending extends Request {
    /**
     * An erasure outlasts its cancellation. Sent again meanwhile, it would take a second connection
     * only to wait for its own locks.
     */
    private static final int ERASURE_PATIENCE_SECONDS = 4 * Link.PATIENCE_SECONDS;

    private final Commit commit;
    private final Consumer<Boolean> caller;

    Pending(Commit commit, Consumer<Boolean> caller) {
      this.commit = commit;
      this.caller = caller;
      if (commit.erases()) {
        patienceSeconds = ERASURE_PATIENCE_SECONDS;
      }
    }

    @Override
    long bytes() {
      return commit.bytes() + (long) Lane.ROW_BYTES * commit.writes().size();
    }

    @Override
    void refused() {
      answer(caller, false);
    }

    @Override
    public String toString() {
      return "the commit of " + commit.writes().stream().limit(3).map(Commit.Write::key).toList();
    }
  }
}
