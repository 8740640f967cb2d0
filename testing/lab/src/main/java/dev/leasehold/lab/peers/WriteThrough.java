package dev.leasehold.lab.peers;

import com.hazelcast.map.MapStore;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a Hazelcast map through to PostgreSQL. Stores that wait together share a transaction. */
final class WriteThrough implements MapStore<Integer, byte[]>, AutoCloseable {
  static final int CONNECTIONS = 2;

  private record Entry(int key, byte[] value) {}

  private final Database database;
  private final Lanes<Entry, Entry> stores;
  private final Lanes<Integer, byte @Nullable []> loads;

  WriteThrough(String url) throws IOException {
    database = new Database(url);
    stores =
        database.lanes(
            CONNECTIONS,
            "INSERT INTO entry SELECT * FROM unnest(?, ?) ON CONFLICT (key) DO UPDATE SET value = excluded.value",
            WriteThrough::upsert);
    loads = database.lanes(1, "SELECT value FROM entry WHERE key = ?", WriteThrough::select);
  }

  /** Hazelcast stores one version of a key at a time, so no two batches share a row. */
  private static List<Entry> upsert(PreparedStatement upsert, List<Entry> entries)
      throws SQLException {
    upsert.setObject(1, entries.stream().mapToInt(Entry::key).toArray());
    upsert.setObject(2, entries.stream().map(Entry::value).toArray(byte[][]::new));
    upsert.execute();
    return entries;
  }

  private static List<byte @Nullable []> select(PreparedStatement select, List<Integer> keys)
      throws SQLException {
    List<byte @Nullable []> values = new ArrayList<>();
    for (int key : keys) {
      select.setInt(1, key);
      try (var rows = select.executeQuery()) {
        values.add(rows.next() ? rows.getBytes(1) : null);
      }
    }
    return values;
  }

  @Override
  public void store(Integer key, byte[] value) {
    stores.insist(new Entry(key, value)).join();
  }

  @Override
  public void storeAll(Map<Integer, byte[]> entries) {
    entries.forEach(this::store);
  }

  @Override
  public byte @Nullable [] load(Integer key) {
    return loads.insist(key).join();
  }

  @Override
  public Map<Integer, byte[]> loadAll(Collection<Integer> keys) {
    throw new UnsupportedOperationException("The lab reads one key at a time");
  }

  @Override
  public Iterable<Integer> loadAllKeys() {
    return List.of();
  }

  @Override
  public void delete(Integer key) {
    deleteAll(List.of(key));
  }

  @Override
  public void deleteAll(Collection<Integer> keys) {
    throw new UnsupportedOperationException("The lab deletes nothing");
  }

  @Override
  public void close() {
    database.close();
  }
}
