package dev.leasehold.lab.micro;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.RemoteStore;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Sends a store what a member would for commands on its own keys, at a fifth of a member's cost,
 * and checks the answers. All but the constructor runs on its node's thread.
 */
final class ShardClient {
  static final String TABLE = "inventory";

  private static final int VALUE_BYTES = 512;
  private static final Margins ALL_BUT_A_BYTE = new Margins(7, VALUE_BYTES - 8);
  private static final long EPOCH = 1L << 20;

  /** The sizes that a real command on a number leaves. */
  private static final int LEDGER_BYTES = 17;

  private static final int CALL_BYTES = 26;
  private static final int UNDO_BYTES = 18;

  /** One write in so many also checks an earlier one's receipt, and the history of its key. */
  private static final int CHECK_EVERY = 2000;

  final Node node;
  final Store store;

  private final int number;
  private final int clients;
  private final int idPercent;
  private final boolean hasHistory;
  private final LongAdder wrong;
  private final long[] versions;
  private final BitSet busy = new BitSet();
  private final SplittableRandom random = new SplittableRandom();

  /** A sample of all ids so far, so that some are in the oldest period. */
  private final @Nullable Used[] sample = new Used[4096];

  private long sequence;

  private record Used(int key, RequestId id) {}

  ShardClient(
      ClusterFile cluster,
      int number,
      int clients,
      int keys,
      int idPercent,
      boolean hasHistory,
      LongAdder wrong) {
    this.number = number;
    this.clients = clients;
    this.idPercent = idPercent;
    this.hasHistory = hasHistory;
    this.wrong = wrong;
    this.versions = new long[keys];
    node =
        Node.bind(
            new NodeSettings(
                    "load", Envelopes.reader(ShardMessages.READER.or(CoordinatorMessages.READER)))
                .clusterId(cluster.clusterId())
                .security(cluster.protection().load()));
    Rpc rpc = new Rpc(node.env());
    store = RemoteStore.of(rpc, cluster.layout());
    node.start(rpc);
  }

  private Key key(int index) {
    return new Key(TABLE, "player-" + (index * clients + number));
  }

  /** Writes a key's first value, which compresses to a third. */
  void create(int index, Runnable done) {
    byte[] noise = new byte[VALUE_BYTES / 3];
    random.nextBytes(noise);
    byte[] value = ByteBuffer.allocate(VALUE_BYTES).put(noise).array();
    Row row = new Row(++versions[index], 0, new byte[0], value);
    commit(new Commit.Write(key(index), EPOCH, row, List.of()).claiming(), done);
  }

  /** Changes a byte of a key that has no other write under way. */
  void write(Runnable done) {
    int index = random.nextInt(versions.length);
    while (busy.get(index)) {
      index = random.nextInt(versions.length);
    }
    busy.set(index);
    write(index, done);
  }

  private void write(int index, Runnable done) {
    Runnable landed =
        () -> {
          busy.clear(index);
          done.run();
        };
    if (random.nextInt(100) >= idPercent) {
      commit(change(index, null), landed);
      return;
    }
    RequestId id =
        RequestId.of("order-" + new UUID(random.nextLong(), random.nextLong()), Instant.now());
    Runnable send =
        () ->
            commit(
                change(index, id),
                () -> {
                  if (random.nextInt(CHECK_EVERY) == 0) {
                    checkEarlier(new Used(index, id));
                  }
                  landed.run();
                });
    if (store.checksNames()) {
      send.run();
    } else {
      store.findReceipt(
          key(index),
          id,
          found -> {
            expect(found.receipt() == null);
            send.run();
          });
    }
  }

  private Commit.Write change(int index, @Nullable RequestId id) {
    long version = ++versions[index];
    long now = System.currentTimeMillis();
    Row row = new Row(version, now, new byte[LEDGER_BYTES], new byte[] {(byte) version});
    List<Receipt> receipts =
        id == null
            ? List.of()
            : List.of(
                new Receipt(
                    id,
                    random.nextLong(),
                    Receipt.Outcome.APPLIED,
                    ByteBuffer.allocate(Long.BYTES).putLong(version).array(),
                    0,
                    ByteBuffer.allocate(CALL_BYTES).putLong(random.nextLong()).array()));
    List<Attachment> attached = new ArrayList<>(2);
    if (id != null && store.checksNames()) {
      attached.add(new Attachment.NewNames(List.of(id)));
    }
    if (hasHistory) {
      attached.add(new Attachment.Records(List.of(record(version, now, id))));
    }
    return new Commit.Write(
        key(index), EPOCH, row, receipts, ALL_BUT_A_BYTE, false, false, attached);
  }

  private HistoryRecord record(long version, long millis, @Nullable RequestId id) {
    return new HistoryRecord(
        new History.Id(version, 0),
        millis,
        History.Kind.PROCEDURE,
        id,
        "add",
        1,
        History.ArgumentStatus.KEPT,
        new byte[Long.BYTES],
        List.of(),
        ByteBuffer.allocate(UNDO_BYTES).putInt(random.nextInt()).putLong(version).array());
  }

  private void commit(Commit.Write write, Runnable done) {
    store.commit(
        new Commit(number + 1L, ++sequence, 0, List.of(write)),
        landed -> {
          expect(landed);
          done.run();
        });
  }

  /** Puts an id in the sample, and checks the one that it replaces. */
  private void checkEarlier(Used latest) {
    int place = random.nextInt(sample.length);
    Used earlier = sample[place];
    Used used = earlier == null ? latest : earlier;
    sample[place] = latest;
    long issuedMillis = used.id.issuedAtMillis();
    store.findReceipt(
        key(used.key),
        used.id,
        found -> expect(found.receipt() != null || issuedMillis <= found.horizonMillis()));
    if (hasHistory) {
      store.readHistory(
          new HistoryQuery(
              key(used.key), new History.Id(Long.MAX_VALUE, 0), HistoryQuery.MOST_RECORDS),
          page ->
              expect(
                  page.more()
                      || issuedMillis <= page.horizonMillis()
                      || page.records().stream().anyMatch(r -> used.id.equals(r.request()))));
    }
  }

  private void expect(boolean isRight) {
    if (!isRight) {
      wrong.increment();
    }
  }
}
