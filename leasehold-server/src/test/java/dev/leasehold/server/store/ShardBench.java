package dev.leasehold.server.store;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.shard.ShardMessages.ClaimKey;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.ReadKey;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Measures a shard's own CPU and allocation for each request: a leader and a follower on RocksDB,
 * with no Raft and no sockets. Arguments: a scratch folder, the number of keys, and "named" for
 * only the writes that have a caller's id and history.
 */
final class ShardBench implements Env, ReplicatedLog<ShardRole.Batch> {
  private static final Address SELF = new Address("shard", 1);
  private static final Message.Reader READER = Envelopes.reader(ShardRole.READER);
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int IN_A_TURN = 100;

  /** A full shard's rounds are so large that a commit has left the cache before it is applied. */
  private static final int IN_A_FULL_TURN = 2000;

  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final Buffer in = new Buffer(256);
  private final Buffer out = new Buffer(256);
  private final List<byte[]> entries = new ArrayList<>();
  private final List<Storage> storages = new ArrayList<>();
  private final ShardRole leader;
  private final ShardRole follower;
  private final int[] versions;
  private long index;
  private long followed;
  private long calls;
  private int waiting;

  private ShardBench(Path folder, int keys) throws IOException {
    leader = role(folder.resolve("leader"));
    follower = role(folder.resolve("follower"));
    versions = new int[keys];
    leader.startedLeading();
  }

  private ShardRole role(Path folder) throws IOException {
    Storage storage = new RocksStorage(folder);
    storages.add(storage);
    return new ShardRole(
        this, this, List.of(List.of(SELF)), 0, Duration.ofDays(1), storage, Audit.NONE);
  }

  public static void main(String[] args) throws Exception {
    Path folder = Files.createTempDirectory(Path.of(args[0]), "shard-bench");
    ShardBench bench = new ShardBench(folder, Integer.parseInt(args[1]));
    try {
      bench.load();
      if (args.length > 2) {
        bench.runNamed();
      } else {
        bench.run(folder);
      }
    } finally {
      bench.leader.close();
      bench.follower.close();
      Folders.delete(folder);
    }
  }

  private void load() throws Exception {
    int keys = versions.length;
    System.out.println("                 leader         follower      process");
    measure("new claim", keys, i -> new ClaimKey(key(i), 1));
    measure("whole commit", keys, i -> commit(i, false));
  }

  private void runNamed() throws Exception {
    int keys = versions.length;
    HistorySetting day = new HistorySetting("inventory", 1, 1, 86_400_000, HistorySetting.NOT_YET);
    Stream.of(leader, follower)
        .forEach(role -> role.state().keepers.get(ShardHistory.class).keep(day));
    for (int round = 0; round < 6; round++) {
      measure("named commit", keys, IN_A_FULL_TURN, i -> namedCommit((int) (i * 7919L % keys)));
    }
  }

  private void run(Path folder) throws Exception {
    int keys = versions.length;
    for (int round = 0; round < 3; round++) {
      leader.snapshot().writeTo(Files.createDirectory(folder.resolve("l" + round)));
      follower.snapshot().writeTo(Files.createDirectory(folder.resolve("f" + round)));
      measure("cold read", keys / 4, i -> new ReadKey(key(random.nextInt(keys))));
      measure("absent read", keys / 4, i -> new ReadKey(key(keys + random.nextInt(keys))));
      measure("cold claim", keys / 4, i -> new ClaimKey(key(random.nextInt(keys)), 1));
      measure("patch commit", 2 * keys, i -> commit(skewed(keys), true));
    }
  }

  /** About Zipf 0.8. */
  private int skewed(int keys) {
    long rank = Math.round(Math.pow(random.nextDouble(), 5) * keys);
    return (int) (rank * 7919 % keys);
  }

  private static Key key(int number) {
    return new Key("inventory", "player-" + number);
  }

  private Message commit(int number, boolean patch) {
    byte[] value = new byte[patch ? 24 : 512];
    random.nextBytes(value);
    // Real values compress.
    Arrays.fill(value, value.length / 2, value.length, (byte) 0);
    long now = System.currentTimeMillis();
    List<Receipt> archive =
        calls % 20 != 0
            ? List.of()
            : List.of(
                new Receipt(
                    RequestId.of(calls, Instant.ofEpochMilli(now)),
                    7,
                    Receipt.Outcome.APPLIED,
                    new byte[16]));
    Row row = new Row(++versions[number], now, new byte[60], value);
    Margins margins = patch ? new Margins(0, 488) : Margins.NONE;
    return new CommitWrites(
        new Commit(1, calls, 50, List.of(new Commit.Write(key(number), 1, row, archive, margins))));
  }

  private Message namedCommit(int number) {
    long version = ++versions[number];
    long now = System.currentTimeMillis();
    RequestId id =
        RequestId.of(
            "order-" + new UUID(random.nextLong(), random.nextLong()), Instant.ofEpochMilli(now));
    Receipt receipt =
        new Receipt(id, random.nextLong(), Receipt.Outcome.APPLIED, new byte[8], 0, new byte[26]);
    HistoryRecord record =
        new HistoryRecord(
            new History.Id(version, 0),
            now,
            History.Kind.PROCEDURE,
            id,
            "add",
            1,
            History.ArgumentStatus.KEPT,
            new byte[8],
            List.of(),
            new byte[18]);
    Row row = new Row(version, now, new byte[17], new byte[1]);
    Commit.Write write =
        new Commit.Write(key(number), 1, row, List.of(receipt), new Margins(7, 504))
            .with(new Attachment.NewNames(List.of(id)))
            .with(new Attachment.Records(List.of(record)));
    return new CommitWrites(new Commit(1, calls, 0, List.of(write)));
  }

  private void measure(String name, int count, IntFunction<Message> request) throws Exception {
    measure(name, count, IN_A_TURN, request);
  }

  private void measure(String name, int count, int inATurn, IntFunction<Message> request)
      throws Exception {
    Meter onLeader = new Meter();
    Meter onFollower = new Meter();
    long processNanos = processNanos();
    long ownNanos = THREADS.getCurrentThreadCpuTime();
    for (int done = 0; done < count; ) {
      for (in.clear(); waiting < inATurn && done < count; waiting++) {
        Messages.put(in, new Request(++calls, request.apply(done++)));
      }
      while (storages.stream().anyMatch(Storage::congested)) {
        Thread.sleep(10);
      }
      onLeader.start();
      lead();
      onLeader.stop();
      onFollower.start();
      entries.forEach(entry -> follower.apply(++followed, entry, null));
      entries.clear();
      onFollower.stop();
    }
    long background =
        processNanos() - processNanos - (THREADS.getCurrentThreadCpuTime() - ownNanos);
    System.out.printf(
        "%-13s %s  %s  + %5.2f us on other threads%n",
        name, onLeader.each(count), onFollower.each(count), background / 1e3 / count);
  }

  private void lead() throws InterruptedException {
    out.clear();
    while (in.isReadable()) {
      leader.receive(SELF, Messages.get(in, READER));
    }
    while (waiting > 0) {
      boolean due = leader.endTurn() <= Clock.SYSTEM.nanos();
      Runnable task = due || waiting == 0 ? tasks.poll() : tasks.poll(10, TimeUnit.MILLISECONDS);
      for (; task != null; task = tasks.poll()) {
        task.run();
      }
    }
  }

  private static long processNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  @Override
  public void send(Address to, Message message) {
    if (message instanceof Busy
        || (message instanceof Reply reply && reply.body().equals(new Verdict(false)))) {
      throw new IllegalStateException("The shard answered " + message);
    }
    waiting--;
    Messages.put(out, message);
  }

  @Override
  public void append(byte[] entry, ShardRole.Batch attachment) {
    entries.add(entry);
    tasks.add(() -> leader.apply(++index, entry, attachment));
  }

  @Override
  public void confirm(Runnable then) {
    tasks.add(then);
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Address leader() {
    return SELF;
  }

  @Override
  public List<Address> replicas() {
    return List.of(SELF);
  }

  @Override
  public Address self() {
    return SELF;
  }

  @Override
  public Clock clock() {
    return Clock.SYSTEM;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  /** This thread's CPU time and allocation, over many stretches. */
  private static final class Meter {
    private long nanos;
    private long bytes;

    void start() {
      nanos -= THREADS.getCurrentThreadCpuTime();
      bytes -= THREADS.getCurrentThreadAllocatedBytes();
    }

    void stop() {
      nanos += THREADS.getCurrentThreadCpuTime();
      bytes += THREADS.getCurrentThreadAllocatedBytes();
    }

    String each(int count) {
      return "%5.2f us %5d B".formatted(nanos / 1e3 / count, bytes / count);
    }
  }
}
