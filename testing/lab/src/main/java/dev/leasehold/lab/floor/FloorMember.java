package dev.leasehold.lab.floor;

import dev.leasehold.NotAppliedException;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Change;
import dev.leasehold.lab.load.Moved;
import dev.leasehold.lab.load.Value;
import dev.leasehold.lab.load.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A member of the floor. It owns its home keys for good, and forwards calls on any other. */
final class FloorMember implements Backend, Loop.Handler {
  private static final byte READ = 0;
  private static final byte WRITE = 1;
  private static final byte ANSWER = 2;
  private static final int MAX_MEETINGS = 100;
  private static final int HEAD_BYTES = 1 + Integer.BYTES;

  /** A key's value as readers see it, and with the writes that are on their way to the log. */
  private static final class Entry {
    volatile Value committed;
    Value newest;

    Entry(Value value) {
      committed = value;
      newest = value;
    }
  }

  private final World world;
  private final int member;
  private final List<Address> members;
  private final int hosts;
  private final Loop loop;
  private final Thread thread;
  private final Link leader;
  private final Map<Integer, Link> owners = new ConcurrentHashMap<>();
  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final Map<Integer, Consumer<ByteBuffer>> forwarded = new ConcurrentHashMap<>();
  private final Queue<Runnable> committing = new ConcurrentLinkedQueue<>();
  private final AtomicInteger numbers = new AtomicInteger();
  private final LongAdder reads = new LongAdder();
  private final LongAdder localReads = new LongAdder();

  FloorMember(World world, int member, List<Address> members, int hosts, Address leaderAt)
      throws IOException {
    this.world = world;
    this.member = member;
    this.members = members;
    this.hosts = hosts;
    loop = new Loop(members.get(member), this);
    leader = loop.dial(leaderAt);
    thread = new Thread(loop, "floor");
    thread.start();
  }

  @Override
  public CompletableFuture<Void> load(int key, Value value) {
    entries.putIfAbsent(key, new Entry(value));
    return CompletableFuture.completedFuture(null);
  }

  @Override
  public CompletableFuture<@Nullable Value> read(int key) {
    reads.increment();
    Entry entry = entries.get(key);
    if (entry != null) {
      localReads.increment();
      return CompletableFuture.completedFuture(entry.committed);
    }
    CompletableFuture<@Nullable Value> answer = new CompletableFuture<>();
    try {
      forward(
          READ,
          key,
          new Change(0, 0),
          reply -> {
            byte[] bytes = rest(reply);
            answer.complete(bytes.length == 0 ? null : Value.BINARY.decode(bytes));
          });
    } catch (UncheckedIOException ownerIsNotUp) {
      answer.completeExceptionally(ownerIsNotUp);
    }
    return answer;
  }

  @Override
  public CompletableFuture<State> command(int key, Change change, @Nullable RequestId id) {
    CompletableFuture<State> answer = new CompletableFuture<>();
    BiConsumer<Boolean, State> outcome =
        (applied, state) -> {
          if (applied) {
            answer.complete(state);
          } else {
            answer.completeExceptionally(new RefusedException(state.toString()));
          }
        };
    Entry entry = entries.get(key);
    if (entry != null) {
      commit(entry, change, outcome);
    } else {
      forward(
          WRITE,
          key,
          change,
          reply -> outcome.accept(reply.get() == 1, Value.STATE.decode(rest(reply))));
    }
    return answer;
  }

  @Override
  public CompletableFuture<State> lambda(int key, Change change, @Nullable RequestId id) {
    return read(key).thenCompose(unused -> command(key, change, id));
  }

  @Override
  public CompletableFuture<Moved> transfer(
      int from, int to, Change change, @Nullable RequestId id) {
    return CompletableFuture.failedFuture(new NotAppliedException("The floor has no transfers"));
  }

  /** The leader answers a member's writes in order, and a refusal waits its turn too. */
  private synchronized void commit(Entry entry, Change change, BiConsumer<Boolean, State> outcome) {
    boolean allowed = entry.newest.state().allows(change.amount());
    Value next = allowed ? entry.newest.plus(change.id(), change.amount()) : entry.newest;
    entry.newest = next;
    committing.add(
        () -> {
          entry.committed = next;
          outcome.accept(allowed, next.state());
        });
    loop.send(
        leader,
        ByteBuffer.allocate(FloorServer.WRITE_BYTES)
            .put(Value.STATE.encode(next.state()))
            .position(FloorServer.WRITE_BYTES));
  }

  private void forward(byte kind, int key, Change change, Consumer<ByteBuffer> reply) {
    int number = numbers.incrementAndGet();
    forwarded.put(number, reply);
    loop.send(
        owners.computeIfAbsent(ownerOf(key), this::dial),
        frame(kind, number, Integer.BYTES + 2 * Long.BYTES)
            .putInt(key)
            .putLong(change.id())
            .putLong(change.amount()));
  }

  /** Hosts meet at the keys past the run's own, which each one's first member loads. */
  private int ownerOf(int key) {
    long past = (long) key - world.keys();
    return past >= 0 && past < (long) MAX_MEETINGS * hosts ? (int) past % hosts : world.home(key);
  }

  private Link dial(int owner) {
    try {
      return loop.dial(members.get(owner));
    } catch (IOException e) {
      throw new UncheckedIOException("Member " + member + " cannot reach " + owner, e);
    }
  }

  @Override
  public void receive(Link link, ByteBuffer frame) {
    if (link.equals(leader)) {
      committing.remove().run();
      return;
    }
    byte kind = frame.get();
    int number = frame.getInt();
    if (kind == ANSWER) {
      Objects.requireNonNull(forwarded.remove(number)).accept(frame);
      return;
    }
    Entry entry = entries.get(frame.getInt());
    if (kind == READ) {
      byte[] value = entry == null ? new byte[0] : Value.BINARY.encode(entry.committed);
      loop.send(link, frame(ANSWER, number, value.length).put(value));
    } else {
      commit(
          Objects.requireNonNull(entry),
          new Change(frame.getLong(), frame.getLong()),
          (applied, state) ->
              loop.send(
                  link,
                  frame(ANSWER, number, 1 + Value.STATE_BYTES)
                      .put((byte) (applied ? 1 : 0))
                      .put(Value.STATE.encode(state))));
    }
  }

  private static ByteBuffer frame(byte kind, int number, int bodyBytes) {
    return ByteBuffer.allocate(HEAD_BYTES + bodyBytes).put(kind).putInt(number);
  }

  private static byte[] rest(ByteBuffer frame) {
    byte[] bytes = new byte[frame.remaining()];
    frame.get(bytes);
    return bytes;
  }

  @Override
  public boolean keepsReceipts() {
    return false;
  }

  @Override
  public Map<String, Long> counters() {
    return Map.of("reads", reads.sum(), "localReads", localReads.sum());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
