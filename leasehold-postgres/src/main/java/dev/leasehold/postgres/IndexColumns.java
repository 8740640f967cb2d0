package dev.leasehold.postgres;

import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.postgres.Session.Named;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Margins;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The entries of a batch's values in their tables' indexes, as {@code commit_4} takes them. */
final class IndexColumns {
  /** The commits with a patch that does not fit its key's value, and that must not land. */
  final BitSet unfit = new BitSet();

  private record Made(BatchedWrite by, long id, byte @Nullable [] entry, long expiresMillis) {}

  private final Indexes indexes;
  private final @Nullable Server server;
  private final Map<String, EntryMaker> makers = new HashMap<>();
  private final List<Made> made = new ArrayList<>();

  /** Makes them. It must ask the batch's server for the values that patches leave out. */
  IndexColumns(Session session, @Nullable Server server, Indexes indexes, List<BatchedWrite> writes)
      throws SQLException {
    this.indexes = indexes;
    this.server = server;
    List<BatchedWrite> patches = new ArrayList<>();
    long patchedBytes = 0;
    for (BatchedWrite each : indexes.byTable().isEmpty() ? List.<BatchedWrite>of() : writes) {
      if (!indexes.byTable().containsKey(each.write().key().table())) {
        continue;
      } else if (each.write().isPatch()) {
        patches.add(each);
        patchedBytes += each.write().margins().bytes();
      } else {
        add(each, each.write().row().value());
      }
      if (patchedBytes >= Lane.BATCH_BYTES) {
        addPatches(session, patches);
        patchedBytes = 0;
      }
    }
    addPatches(session, patches);
  }

  private void addPatches(Session session, List<BatchedWrite> patches) throws SQLException {
    if (patches.isEmpty()) {
      return;
    }
    Buffer in =
        new Buffer(
            session.query(
                byte[].class,
                "SELECT leasehold.values_at(?, leasehold.only_in_4(?, ?))",
                Columns.bytes(patches, BatchedWrite::key),
                server == null ? null : server.situation(),
                Columns.numbers(patches, patch -> patch.write().row().version() - 1)));
    for (BatchedWrite patch : patches) {
      byte[] earlier = Columns.getSized(in);
      Commit.Write write = patch.write();
      Margins margins = write.margins();
      if (earlier == null || earlier.length < Math.max(margins.head(), margins.tail())) {
        unfit.set(patch.number());
      } else {
        add(patch, margins.fill(Objects.requireNonNull(write.row().value()), earlier));
      }
    }
    patches.clear();
  }

  private void add(BatchedWrite by, byte @Nullable [] value) {
    String table = by.write().key().table();
    List<Indexes.Known> known = Objects.requireNonNull(indexes.byTable().get(table));
    EntryMaker maker =
        makers.computeIfAbsent(
            table,
            unused -> new EntryMaker(known.stream().map(Indexes.Known::definition).toList()));
    maker.read(value);
    byte[] name = by.write().key().name().getBytes(StandardCharsets.UTF_8);
    for (int i = 0; i < known.size(); i++) {
      made.add(new Made(by, known.get(i).id(), maker.entry(i, name), maker.expiresMillis()));
    }
  }

  List<Named> columns() {
    List<Named> columns = new ArrayList<>();
    if (indexes.stamp() > 0) {
      columns.add(new Named("index_stamp", indexes.stamp()));
    }
    if (!made.isEmpty()) {
      columns.add(new Named("index_commits", Columns.numbers(made, each -> each.by.number())));
      columns.add(new Named("index_ids", Columns.numbers(made, Made::id)));
      columns.add(new Named("index_keys", Columns.bytes(made, each -> each.by.key())));
      columns.add(new Named("index_bytes", Columns.bytes(made, Made::entry)));
      columns.add(new Named("index_expiries", Columns.numbers(made, Made::expiresMillis)));
    }
    return columns;
  }
}
