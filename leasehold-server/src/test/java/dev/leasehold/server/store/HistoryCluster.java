package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.reshape.PlanMessages.Report;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A member's calls about history, on {@link TestShards}. */
record HistoryCluster(TestShards shards) {
  static final String TABLE = "table";

  static HistorySetting setting(long revision, long era, long keepMillis) {
    return new HistorySetting(TABLE, revision, era, keepMillis, 0);
  }

  /**
   * Returns a transaction whose argument is "argument" and whose undo is "undo", each plus a word.
   */
  static Commit trade(long version, String word, boolean erases, Key... keys) {
    return tradeAt(TestShards.START_MILLIS, version, word, erases, keys);
  }

  static Commit tradeAt(long millis, long version, String word, boolean erases, Key... keys) {
    List<Commit.Write> writes = new ArrayList<>();
    for (Key key : keys) {
      HistoryRecord record =
          new HistoryRecord(
              new History.Id(version, 0),
              millis,
              History.Kind.PROCEDURE,
              new RequestId("order-9", 0, 0, TestShards.START_MILLIS),
              "trade",
              1,
              History.ArgumentStatus.KEPT,
              ("argument " + word).getBytes(UTF_8),
              Stream.of(keys)
                  .filter(other -> !other.equals(key))
                  .map(other -> new HistoryRecord.Partner(other, version))
                  .toList(),
              ("undo " + word).getBytes(UTF_8));
      Row row = new Row(version, 0, new byte[0], new byte[1]);
      writes.add(
          new Commit.Write(key, 1, row, List.of(), Margins.NONE, erases)
              .with(new Attachment.Records(List.of(record))));
    }
    return new Commit(8, 31L * keys[0].position() + version, 0, writes);
  }

  TestShards.Pending<HistorySetting> set(HistorySetting setting) {
    return shards.start(reply -> shards.store.setHistory(setting, reply));
  }

  List<HistorySetting> settings() {
    return shards.start(shards.store::historySettings).join();
  }

  boolean write(long version, String word, Key... keys) {
    return shards.commit(trade(version, word, false, keys)).join();
  }

  boolean erase(long version, Key key) {
    return shards.commit(trade(version, "erased", true, key)).join();
  }

  TestShards.Pending<Boolean> eraseArguments(Key key, long version) {
    return shards.start(
        reply -> shards.store.eraseArguments(key, version, () -> reply.accept(true)));
  }

  TestShards.Pending<HistoryQuery.Page> read(Key key, int limit) {
    return shards.start(
        reply -> shards.store.readHistory(new HistoryQuery(key, null, limit), reply));
  }

  HistoryQuery.Page page(Key key) {
    return read(key, HistoryQuery.MOST_RECORDS).join();
  }

  /** Returns the words of a key's records, the newest first. */
  List<String> words(Key key) {
    return page(key).records().stream()
        .map(record -> new String(record.undo(), UTF_8).substring("undo ".length()))
        .toList();
  }

  /** Returns how many of history's records a shard's follower holds, up to a page. */
  int stored(int shard) {
    return shards.shards.get(shard).count(HistoryLayout.START, FeedLayout.ENTRIES);
  }

  /** Orders one shard to give all of its keys to another. */
  void move(int from, int to) {
    RangeMap newest =
        IntStream.range(0, shards.shards.size())
            .mapToObj(shard -> survey(shard, shards.map()))
            .max(Comparator.comparingLong(RangeMap::version))
            .orElseThrow();
    survey(from, newest);
    shards.order(Move.of(newest, from, to, newest.share(from))).join();
  }

  boolean hasMoved(int from) {
    return survey(from, shards.map()).share(from) == 0;
  }

  /** Tells a shard of a map, and returns its own. */
  private RangeMap survey(int shard, RangeMap map) {
    return ((Report) shards.call(shard, new Survey(shard, map, null)).join()).map();
  }
}
