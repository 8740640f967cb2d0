package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardMessages.Claimed;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.server.reshape.Plan;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.AbstractMap.SimpleEntry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Shards of two replicas each, and one client, on a scripted network and clock. A test stops
 * messages or a shard's log at a chosen point, and then lets them go on or changes the leader.
 */
final class TestShards implements AutoCloseable {
  static final Duration RETENTION = Duration.ofMinutes(1);
  static final long START_MILLIS = 1_800_000_000_000L;
  private static final Message.Reader READER = Envelopes.reader(ShardRole.READER);

  final List<Shard> shards = new ArrayList<>();
  final List<Packet> stopped = new ArrayList<>();
  final List<Packet> delivered = new ArrayList<>();
  final Store store;
  long wallSkewMillis;

  /** How far single servers' clocks are ahead, on top of that. */
  final Map<Address, Long> ownSkewsMillis = new HashMap<>();

  /** The move that the client, as the coordinator, says is its own. */
  Move planned;

  /** How long the answer to a claim takes, as if its row were slow to read. */
  long nanosPerRow;

  private final List<List<Address>> addresses = new ArrayList<>();
  private final Map<Address, Actor> actors = new LinkedHashMap<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Rpc rpc = new Rpc(new TestEnv(new Address("member", 1)));
  private final List<ReplicaGroup> groups;
  private Predicate<Message> stop = body -> false;
  private final UnaryOperator<Storage> wrap;
  private long nanos;
  private long sequence;

  TestShards(int count) {
    this(count, 0);
  }

  TestShards(int count, long wallSkewMillis) {
    this(count, wallSkewMillis, storage -> storage);
  }

  TestShards(int count, long wallSkewMillis, UnaryOperator<Storage> wrap) {
    this.wrap = wrap;
    this.wallSkewMillis = wallSkewMillis;
    for (int i = 0; i < count; i++) {
      addresses.add(List.of(new Address("shard" + i, 1), new Address("shard" + i, 2)));
    }
    for (int i = 0; i < count; i++) {
      shards.add(new Shard(i));
    }
    store =
        new ShardedStore(rpc, new Layout("test", List.of(), List.of(), addresses, Duration.ZERO));
    groups =
        IntStream.range(0, addresses.size())
            .mapToObj(i -> rpc.group(GroupId.shard(i), addresses.get(i)))
            .toList();
    settle();
  }

  /** Returns a key of this shard. */
  Key key(int shard, String name) {
    return IntStream.range(0, 1000)
        .mapToObj(i -> new Key("table", name + i))
        .filter(key -> key.slot(shards.size()) == shard)
        .findFirst()
        .orElseThrow();
  }

  /** Returns a key of this shard, claimed at epoch 1. */
  Key claimed(int shard, String name) {
    Key key = key(shard, name);
    claim(key, 1).join();
    return key;
  }

  Pending<Store.Claim> claim(Key key, long epoch) {
    return start(reply -> store.claim(key, epoch, reply));
  }

  Pending<Store.Reading> read(Key key) {
    return start(reply -> store.read(key, reply));
  }

  Pending<Store.Lookup> findReceipt(Key key, RequestId id) {
    return start(reply -> store.findReceipt(key, id, reply));
  }

  Pending<Boolean> commit(Commit commit) {
    return start(reply -> store.commit(commit, reply));
  }

  /** Commits a version of keys at epoch 1. The first key's shard is the home. */
  Pending<Boolean> commit(long version, Key... keys) {
    return commit(commitOf(version, keys));
  }

  Commit commitOf(long version, Key... keys) {
    Row row = new Row(version, 0, new byte[0], ("v" + version).getBytes(UTF_8));
    return commitOf(row, List.of(), keys);
  }

  Commit commitOf(Row row, List<Receipt> archive, Key... keys) {
    List<Commit.Write> writes =
        Stream.of(keys).map(key -> new Commit.Write(key, 1, row, archive)).toList();
    return new Commit(7, ++sequence, Timing.SHOW_OLD_VALUE_MILLIS, writes);
  }

  /** Returns a commit that keeps the first and last byte of the keys' whole values. */
  Commit patchOf(long version, String middle, Key... keys) {
    Row row = new Row(version, 0, new byte[0], middle.getBytes(UTF_8));
    List<Commit.Write> writes =
        Stream.of(keys)
            .map(key -> new Commit.Write(key, 1, row, List.of(), new Margins(1, 1)))
            .toList();
    return new Commit(7, ++sequence, 0, writes);
  }

  String value(Key key) {
    return new String(read(key).join().row().value(), UTF_8);
  }

  Pending<Message> call(int shard, Message body) {
    return start(reply -> groups.get(shard).call(body, reply));
  }

  /** Returns the commands' side of backups, for a cluster with this id. */
  Backups backups(String id) {
    Backups.Shards leaders =
        requests -> {
          Map<Integer, Message> answers = new HashMap<>();
          requests.forEach((shard, request) -> answers.put(shard, call(shard, request).join()));
          return answers;
        };
    return new Backups(id, map(), leaders, env().clock(), env().random());
  }

  /**
   * Returns all the bytes of a backup, and then those of its records, which are compressed there.
   */
  static String textOf(Path backup) throws IOException {
    StringBuilder text = new StringBuilder(Files.readString(backup, ISO_8859_1));
    BackupFile.read(
        backup,
        page ->
            page.forEach(
                record ->
                    text.append(new String(record.key(), ISO_8859_1))
                        .append(new String(record.value(), ISO_8859_1))));
    return text.toString();
  }

  /** Orders a move of a shard's founding keys, as the coordinator. */
  Pending<Message> order(Move move) {
    planned = move;
    return call(move.from(), new Survey(move.from(), map(), move));
  }

  List<Long> versions(Key... keys) {
    return Stream.of(keys).map(key -> read(key).join().row().version()).toList();
  }

  /**
   * From now on, keeps back the requests and replies whose bodies match, in place of any before.
   */
  void stop(Predicate<Message> bodies) {
    stop = bodies;
  }

  /** Delivers what was kept back, and keeps back no more. */
  void resume() {
    stop = body -> false;
    List<Packet> late = List.copyOf(stopped);
    stopped.clear();
    late.forEach(this::deliver);
    settle();
  }

  void deliver(Packet packet) {
    tasks.add(
        () -> {
          delivered.add(packet);
          Actor actor = actors.get(packet.to);
          if (packet.message instanceof Request request && request.body() instanceof Reshape) {
            Progress progress = new Progress(new Plan(map(), new TreeMap<>(), planned), 0, "");
            new TestEnv(packet.to).send(packet.from, new Reply(request.call(), progress));
          } else if (actor == null) {
            rpc.receive(packet.from, packet.message);
          } else {
            actor.receive(packet.from, packet.message);
          }
        });
  }

  /** Lets time pass within a turn. */
  void spend(long moreNanos) {
    nanos += moreNanos;
  }

  void pass(long millis) {
    for (long left = millis; left > 0; left -= 10) {
      nanos += Math.min(left, 10) * Timing.MILLISECOND_NANOS;
      settle();
    }
  }

  /** Runs all that needs no time to pass. */
  void settle() {
    do {
      for (Runnable task = tasks.poll(); task != null; task = tasks.poll()) {
        task.run();
      }
      actors.values().forEach(Actor::endTurn);
      rpc.endTurn();
    } while (!tasks.isEmpty());
  }

  <T> Pending<T> start(Function<Consumer<T>, Call> call) {
    Pending<T> pending = new Pending<>();
    pending.call = call.apply(reply -> pending.reply = reply);
    settle();
    return pending;
  }

  @Override
  public void close() {
    shards.forEach(shard -> shard.roles.forEach(ShardRole::close));
  }

  /** A call, with its reply once it has come. */
  final class Pending<T> {
    T reply;
    Call call;

    T join() {
      for (int i = 0; i < 1000 && reply == null; i++) {
        pass(10);
      }
      return Objects.requireNonNull(reply, "No reply came in ten seconds");
    }
  }

  record Packet(Address from, Address to, Message message) {
    Message body() {
      if (message instanceof Request request) {
        return request.body();
      }
      return message instanceof Reply reply ? reply.body() : message;
    }
  }

  /** A replica group. */
  final class Shard implements ReplicatedLog<ShardRole.Batch> {
    final List<ShardRole> roles = new ArrayList<>();
    final List<Storage> storages = new ArrayList<>();

    /** The group's level, which is lower only while an old log is replayed. */
    Level level = Level.CURRENT;

    private final int number;
    private final List<Map.Entry<byte[], ShardRole.Batch>> uncommitted = new ArrayList<>();
    private final List<Runnable> unconfirmed = new ArrayList<>();
    private int leader;
    private long index;
    private boolean paused;
    private long trustedHistory;

    Shard(int number) {
      this.number = number;
      for (Address address : replicas()) {
        Storage storage = wrap.apply(new MemoryStorage());
        ShardRole role =
            new ShardRole(
                new TestEnv(address), this, addresses, number, RETENTION, storage, Audit.NONE);
        storages.add(storage);
        roles.add(role);
        actors.put(address, role);
      }
      roles.get(0).startedLeading();
    }

    /** Commits and confirms nothing until {@link #resume} or a change of leader. */
    void pause() {
      paused = true;
    }

    void resume() {
      paused = false;
      tasks.add(this::commitAll);
      settle();
    }

    /** Makes the other replica lead, with or without the old leader's uncommitted entries. */
    void changeLeader(boolean keepUncommitted) {
      changeLeader(keepUncommitted, false);
    }

    /** With {@code thenPause} the log stands still, so that the new leader's reign cannot begin. */
    void changeLeader(boolean keepUncommitted, boolean thenPause) {
      roles.get(leader).stoppedLeading();
      for (var entry : keepUncommitted ? uncommitted : uncommitted.subList(0, 0)) {
        index++;
        roles.forEach(role -> role.apply(index, entry.getKey(), null));
      }
      uncommitted.clear();
      unconfirmed.clear();
      paused = thenPause;
      leader = 1 - leader;
      roles.get(leader).startedLeading();
      settle();
    }

    /** Makes the other replica lead, after filling it from a snapshot of this one. */
    void changeLeaderBySnapshot(Path folder) throws IOException {
      roles.get(leader).snapshot().writeTo(folder);
      roles.get(1 - leader).restore(folder);
      changeLeader(false);
    }

    /** Puts a shard with empty disks in this one's place, as an operator who accepts the loss. */
    Shard loseAllDisks() {
      roles.forEach(ShardRole::close);
      Shard empty = new Shard(number);
      shards.set(number, empty);
      settle();
      return empty;
    }

    /** Begins a new history, as trust-disk does. */
    void trustDisk(long history) {
      trustedHistory = history;
      changeLeader(false);
    }

    @Override
    public long trustedHistory() {
      return trustedHistory;
    }

    /** Returns the follower's summary. */
    Summary summary() {
      roles.get(1 - leader).snapshot();
      return Summary.of(storages.get(1 - leader).get(Records.SUMMARY));
    }

    /** Returns how many records the follower holds in a range. */
    int count(byte[] from, byte[] to) {
      return storages.get(1 - leader).scan(from, to).join().size();
    }

    /** Commits the oldest entry, even while paused. */
    void commitOne() {
      var entry = uncommitted.remove(0);
      index++;
      roles.get(1 - leader).apply(index, entry.getKey(), null);
      roles.get(leader).apply(index, entry.getKey(), entry.getValue());
    }

    List<Integer> uncommittedSizes() {
      return uncommitted.stream().map(entry -> entry.getKey().length).toList();
    }

    private void commitAll() {
      while (!paused && !uncommitted.isEmpty()) {
        commitOne();
      }
      while (!paused && !unconfirmed.isEmpty()) {
        unconfirmed.remove(0).run();
      }
    }

    @Override
    public void append(byte[] entry, ShardRole.Batch attachment) {
      uncommitted.add(new SimpleEntry<>(entry, attachment));
      tasks.add(this::commitAll);
    }

    @Override
    public void confirm(Runnable then) {
      unconfirmed.add(then);
      tasks.add(this::commitAll);
    }

    @Override
    public Level level() {
      return level;
    }

    @Override
    public Address leader() {
      return replicas().get(leader);
    }

    @Override
    public List<Address> replicas() {
      return addresses.get(number);
    }
  }

  /** Returns an environment on this cluster's clock. */
  RangeMap map() {
    return RangeMap.founding(addresses);
  }

  Env env() {
    return new TestEnv(new Address("other", 1));
  }

  private final class TestEnv implements Env, Clock {
    private final Address self;
    private final RandomGenerator random;

    TestEnv(Address self) {
      this.self = self;
      this.random = new SplittableRandom(self.hashCode() + nanos);
    }

    @Override
    public Address self() {
      return self;
    }

    @Override
    public Clock clock() {
      return this;
    }

    @Override
    public long nanos() {
      return nanos;
    }

    @Override
    public long wallMillis() {
      return START_MILLIS
          + wallSkewMillis
          + ownSkewsMillis.getOrDefault(self, 0L)
          + nanos / Timing.MILLISECOND_NANOS;
    }

    @Override
    public RandomGenerator random() {
      return random;
    }

    @Override
    public void send(Address to, Message message) {
      Buffer bytes = new Buffer(Wire.toBytes(out -> Messages.put(out, message)));
      Packet packet = new Packet(self, to, Messages.get(bytes, READER));
      nanos += packet.body() instanceof Claimed ? nanosPerRow : 0;
      if (stop.test(packet.body())) {
        stopped.add(packet);
      } else {
        deliver(packet);
      }
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
    }
  }
}
