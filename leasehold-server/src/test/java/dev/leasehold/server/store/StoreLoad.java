package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.locks.LockSupport;

/**
 * Open-loop load on a new cluster's shards alone, from eight clients. Arguments: the cluster file,
 * the number of keys, and steps of the form {@code
 * patch|whole|pair:COMMITS/S:READS/S:SECONDS[:MOST_OPEN]}. With the last, commits beyond so many
 * unanswered ones are not sent, so a step that offers too much shows the capacity. A pair patches
 * two keys. One commit in 20 has a caller's id, which is looked up and archived. The CPU is that of
 * all server processes on this machine that were given the file.
 */
public final class StoreLoad {
  private static final int CLIENTS = 8;

  private final Node node;
  private final Store store;
  private final int number;
  private final int[] versions;
  private final BitSet committing = new BitSet();
  private final SplittableRandom random = new SplittableRandom();
  private long sequence;

  private StoreLoad(ClusterFile cluster, int number, int keys) {
    this.number = number;
    this.versions = new int[keys];
    node =
        Node.bind(
            new NodeSettings("load", Envelopes.reader(ShardMessages.READER))
                .clusterId(cluster.clusterId()));
    Rpc rpc = new Rpc(node.env());
    store =
        new ShardedStore(
            rpc, new Layout("", List.of(), List.of(), cluster.shards(), Duration.ZERO));
    node.start(rpc);
  }

  public static void main(String[] args) throws Exception {
    ClusterFile cluster = ClusterFile.read(Path.of(args[0]));
    int keys = Integer.parseInt(args[1]) / CLIENTS;
    List<StoreLoad> clients = new ArrayList<>();
    while (clients.size() < CLIENTS) {
      clients.add(new StoreLoad(cluster, clients.size(), keys));
    }
    long startNanos = System.nanoTime();
    Semaphore room = new Semaphore(8192);
    for (int key = 0; key < keys; key++) {
      for (StoreLoad client : clients) {
        room.acquire();
        client.create(key, room::release);
      }
    }
    room.acquire(8192);
    System.out.printf("loaded in %.1f s%n", (System.nanoTime() - startNanos) / 1e9);
    for (String step : Arrays.asList(args).subList(2, args.length)) {
      run(step, clients, args[0]);
    }
    clients.forEach(client -> client.node.abort());
  }

  private static void run(String step, List<StoreLoad> clients, String file) {
    String[] parts = step.split(":", -1);
    boolean patch = !parts[0].equals("whole");
    int width = parts[0].equals("pair") ? 2 : 1;
    int millis = 1000 * Integer.parseInt(parts[3]);
    int mostOpen = parts.length > 4 ? Integer.parseInt(parts[4]) : Integer.MAX_VALUE;
    Latencies commits = new Latencies();
    Latencies reads = new Latencies();
    long cpuNanos = serversNanos(file);
    long startNanos = System.nanoTime();
    for (int tick = 0; tick < millis; tick++) {
      long dueNanos = startNanos + tick * 1_000_000L;
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      for (StoreLoad client : clients) {
        long slot = (long) tick * CLIENTS + client.number;
        int commitCount = share(Long.parseLong(parts[1]), slot);
        int readCount = share(Long.parseLong(parts[2]), slot);
        client
            .node
            .env()
            .execute(
                () -> {
                  for (int i = 0; i < commitCount && commits.open.get() < mostOpen; i++) {
                    client.commit(client.idleKeys(width), patch, commits.start(dueNanos));
                  }
                  for (int i = 0; i < readCount; i++) {
                    Runnable done = reads.start(dueNanos);
                    client.store.read(
                        client.key(client.random.nextInt(client.versions.length)),
                        row -> done.run());
                  }
                });
      }
    }
    do {
      LockSupport.parkNanos(100_000_000);
    } while (commits.open.get() + reads.open.get() > 0);
    System.out.printf(
        "%s commits %d/s %s reads %s cores %.2f%n",
        step,
        commits.total() * 1000 / millis,
        commits,
        reads,
        (serversNanos(file) - cpuNanos) / 1e6 / millis);
  }

  private static int share(long rate, long slot) {
    return (int) (rate * (slot + 1) / (1000 * CLIENTS) - rate * slot / (1000 * CLIENTS));
  }

  private static long serversNanos(String file) {
    return ProcessHandle.allProcesses()
        .map(ProcessHandle::info)
        .filter(info -> info.commandLine().orElse("").contains("server --config " + file))
        .mapToLong(info -> info.totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }

  private Key key(int key) {
    return new Key("inventory", "player-" + (key * CLIENTS + number));
  }

  /** Takes keys that have no commit under way, at about Zipf 0.8. */
  private int[] idleKeys(int count) {
    int[] keys = new int[count];
    for (int i = 0; i < count; i++) {
      long rank = Math.round(Math.pow(random.nextDouble(), 5) * versions.length);
      int key = committing.nextClearBit((int) (rank * 7919 % versions.length));
      keys[i] = key < versions.length ? key : committing.nextClearBit(0);
      committing.set(keys[i]);
    }
    return keys;
  }

  private void create(int key, Runnable done) {
    node.env()
        .execute(() -> store.claim(key(key), 1, claim -> commit(new int[] {key}, false, done)));
  }

  private void commit(int[] keys, boolean patch, Runnable done) {
    long own = ++sequence;
    if (own % 20 != 0) {
      send(own, keys, patch, List.of(), done);
      return;
    }
    RequestId id = RequestId.of(own, Instant.now());
    List<Receipt> archive = List.of(new Receipt(id, 7, Receipt.Outcome.APPLIED, new byte[16]));
    store.findReceipt(key(keys[0]), id, lookup -> send(own, keys, patch, archive, done));
  }

  private void send(long own, int[] keys, boolean patch, List<Receipt> archive, Runnable done) {
    List<Commit.Write> writes = new ArrayList<>();
    for (int key : keys) {
      byte[] value = new byte[patch ? 24 : 512];
      random.nextBytes(value);
      Row row = new Row(++versions[key], System.currentTimeMillis(), new byte[60], value);
      writes.add(
          new Commit.Write(key(key), 1, row, archive, patch ? new Margins(0, 488) : Margins.NONE));
    }
    store.commit(
        new Commit(number + 1, own, 50, writes),
        landed -> {
          if (!landed) {
            System.err.println("A commit was rejected");
            Runtime.getRuntime().halt(1);
          }
          for (int key : keys) {
            committing.clear(key);
          }
          done.run();
        });
  }

  /** Counts in steps of 0.1 ms, up to 10 s. */
  private static final class Latencies {
    final AtomicInteger open = new AtomicInteger();
    private final AtomicIntegerArray counts = new AtomicIntegerArray(100_000);

    Runnable start(long dueNanos) {
      open.incrementAndGet();
      return () -> {
        counts.incrementAndGet(
            (int)
                Math.min(counts.length() - 1, Math.max(0, System.nanoTime() - dueNanos) / 100_000));
        open.decrementAndGet();
      };
    }

    long total() {
      long total = 0;
      for (int i = 0; i < counts.length(); i++) {
        total += counts.get(i);
      }
      return total;
    }

    private double millisAt(double share) {
      long total = total();
      int step = 0;
      for (long seen = counts.get(0); seen < share * total; seen += counts.get(step)) {
        step++;
      }
      return step / 10.0;
    }

    @Override
    public String toString() {
      return millisAt(0.5) + "/" + millisAt(0.99) + "/" + millisAt(0.999) + " ms";
    }
  }
}
