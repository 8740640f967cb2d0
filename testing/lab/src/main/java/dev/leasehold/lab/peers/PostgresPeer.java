package dev.leasehold.lab.peers;

import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Value;
import dev.leasehold.lab.process.JvmOptions;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A client of PostgreSQL alone. Waiting reads share a query, and waiting writes a transaction. */
final class PostgresPeer extends Peer {

  private record Item(int key, Value value) {}

  private final Database database;
  private @Nullable Lanes<Item, Item> loads;
  private final Lanes<Integer, @Nullable Value> reads;
  private final List<Lanes<Update, byte[]>> writes = new ArrayList<>();

  PostgresPeer(String url, int members) throws IOException {
    database = new Database(url);

    reads =
        database.lanes(
            readConnections(members),
            "SELECT * FROM item WHERE key = ANY (?)",
            PostgresPeer::readAll);
    // Each key has one connection. With a shared queue every batch would hold some hot row, and
    // all of them would commit one after another.
    for (int i = 0; i < writeConnections(members); i++) {
      writes.add(
          database.lanes(1, "SELECT * FROM write_all(?, ?, ?, ?, ?)", PostgresPeer::writeAll));
    }
  }

  static int readConnections(int members) {
    return members > JvmOptions.LARGE_FLEET ? 1 : 2;
  }

  static int writeConnections(int members) {
    return members > JvmOptions.LARGE_FLEET ? 1 : 4;
  }

  private static List<Item> loadAll(PreparedStatement insert, List<Item> items)
      throws SQLException {
    for (Item item : items) {
      insert.setInt(1, item.key);
      insert.setLong(2, item.value.state().balance());
      insert.setLong(3, item.value.state().writes());
      insert.setLong(4, item.value.state().digest());
      insert.setString(5, item.value.padding());
      insert.addBatch();
    }
    insert.executeBatch();
    return items;
  }

  private static List<@Nullable Value> readAll(PreparedStatement select, List<Integer> keys)
      throws SQLException {
    select.setObject(1, keys.stream().mapToInt(Integer::intValue).toArray());
    Map<Integer, Value> found = new HashMap<>();
    try (var rows = select.executeQuery()) {
      while (rows.next()) {
        var state = new State(rows.getLong(2), rows.getLong(3), rows.getLong(4));
        found.put(rows.getInt(1), new Value(state, rows.getString(5)));
      }
    }
    List<@Nullable Value> values = new ArrayList<>(keys.size());
    keys.forEach(key -> values.add(found.get(key)));
    return values;
  }

  private static List<byte[]> writeAll(PreparedStatement call, List<Update> updates)
      throws SQLException {
    List<Integer> order =
        IntStream.range(0, updates.size())
            .boxed()
            .sorted(Comparator.comparingInt(i -> updates.get(i).key()))
            .toList();
    List<Update> sorted = order.stream().map(updates::get).toList();
    call.setObject(1, sorted.stream().mapToInt(Update::key).toArray());
    call.setObject(2, sorted.stream().mapToInt(Update::toKey).toArray());
    call.setObject(3, sorted.stream().mapToLong(update -> State.tag(update.id())).toArray());
    call.setObject(4, sorted.stream().mapToLong(Update::change).toArray());
    call.setObject(5, sorted.stream().map(Update::withReceipt).toArray(Boolean[]::new));
    byte[][] answers = new byte[updates.size()][];
    try (var rows = call.executeQuery()) {
      for (int i = 0; rows.next(); i++) {
        answers[order.get(i)] = rows.getBytes(1);
      }
    }
    return List.of(answers);
  }

  @Override
  public synchronized CompletableFuture<Void> load(int key, Value value) {
    if (loads == null) {
      try {
        loads =
            database.lanes(
                1,
                "INSERT INTO item VALUES (?, ?, ?, ?, ?) ON CONFLICT DO NOTHING",
                PostgresPeer::loadAll);
      } catch (IOException e) {
        return CompletableFuture.failedFuture(e);
      }
    }
    return loads.submit(new Item(key, value)).thenAccept(item -> {});
  }

  @Override
  public CompletableFuture<@Nullable Value> read(int key) {
    return reads.submit(key);
  }

  @Override
  CompletableFuture<byte[]> update(Update update) {
    return writes.get(Math.floorMod(State.tag(update.key()), writes.size())).submit(update);
  }

  @Override
  boolean together(int key, int otherKey) {
    return true;
  }

  @Override
  public void close() {
    database.close();
  }
}
