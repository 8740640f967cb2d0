package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.store.Key;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Measures a partition's own CPU and allocation for each request: a leader and a follower, with no
 * Raft and no sockets. A tenth of 400 members die, and the others wait for their keys.
 */
final class DirectoryBench implements Env, ReplicatedLog<Runnable> {
  private static final Address SELF = new Address("partition", 1);
  private static final Message.Reader READER = Envelopes.reader(LeaseRole.READER);
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int MEMBERS = 400;
  private static final int DEAD = 40;
  private static final int KEYS = 2_000_000;
  private static final int IN_A_TURN = 100;

  private final List<Member> members =
      IntStream.rangeClosed(1, MEMBERS)
          .mapToObj(i -> new Member(i, new Address("10.0.12." + i % 25, 7000 + i)))
          .toList();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final RandomGenerator random = new SplittableRandom(1);
  private final Buffer in = new Buffer(1 << 16);
  private final Buffer out = new Buffer(1 << 16);
  private final List<byte[]> entries = new ArrayList<>();
  private final DirectoryRole leader = new DirectoryRole(this, this, Script.LAYOUT, Audit.NONE);
  private final DirectoryRole follower = new DirectoryRole(this, this, Script.LAYOUT, Audit.NONE);
  private final long[] onLeader = new long[2];
  private final long[] onFollower = new long[2];
  private long calls;
  private long answers;

  public static void main(String[] args) {
    for (int round = 0; round < 3; round++) {
      System.out.println("           leader           follower");
      new DirectoryBench().run();
    }
  }

  private void run() {
    leader.startedLeading();
    turn(() -> leader.receive(SELF, new Roster(1, 1, List.of())));
    int orphans = KEYS / MEMBERS * DEAD;
    IntUnaryOperator orphan = i -> i / DEAD * MEMBERS + i % DEAD;
    measure("grant", KEYS, i -> new Acquire(key(i), members.get(i % MEMBERS), Terms.PLAIN));
    measure(
        "owned by",
        KEYS,
        i -> {
          int key = random.nextInt(KEYS);
          return new Acquire(key(key), members.get((key + 1) % MEMBERS), Terms.PLAIN);
        });
    measure(
        "wait",
        orphans,
        i ->
            new Acquire(
                key(orphan.applyAsInt(i)),
                members.get(DEAD + i / IN_A_TURN % (MEMBERS - DEAD)),
                new Terms(0, 0, i % DEAD + 1)));
    answers = 0;
    turn(
        () ->
            leader.receive(
                SELF,
                new Roster(2, MEMBERS + 1, members.stream().skip(DEAD).map(Member::id).toList())));
    if (answers != orphans) {
      throw new IllegalStateException(answers + " of " + orphans + " waiters were answered");
    }
    print("takeover", orphans);
    measure("release", KEYS / 2, i -> new Release(key(i), i + 1));
  }

  private static Key key(int number) {
    return new Key("inventory", "player-" + number);
  }

  private void measure(String name, int count, IntFunction<Message> request) {
    for (int done = 0; done < count; ) {
      in.clear();
      for (int i = 0; i < IN_A_TURN; i++) {
        Messages.put(in, new Request(++calls, request.apply(done++)));
      }
      turn(
          () -> {
            while (in.isReadable()) {
              leader.receive(SELF, Messages.get(in, READER));
            }
          });
    }
    print(name, count);
  }

  private void turn(Runnable deliver) {
    meter(
        onLeader,
        () -> {
          deliver.run();
          leader.endTurn();
          while (!tasks.isEmpty()) {
            out.clear();
            tasks.remove().run();
            leader.endTurn();
          }
          out.clear();
        });
    meter(onFollower, () -> entries.forEach(entry -> follower.apply(0, entry, null)));
    entries.clear();
  }

  private static void meter(long[] total, Runnable work) {
    total[0] -= THREADS.getCurrentThreadCpuTime();
    total[1] -= THREADS.getCurrentThreadAllocatedBytes();
    work.run();
    total[0] += THREADS.getCurrentThreadCpuTime();
    total[1] += THREADS.getCurrentThreadAllocatedBytes();
  }

  private void print(String name, int count) {
    System.out.printf(
        "%-9s %5.2f us %5d B  %5.2f us %5d B%n",
        name,
        onLeader[0] / 1e3 / count,
        onLeader[1] / count,
        onFollower[0] / 1e3 / count,
        onFollower[1] / count);
    Arrays.fill(onLeader, 0);
    Arrays.fill(onFollower, 0);
  }

  @Override
  public void send(Address to, Message message) {
    answers += message instanceof Reply ? 1 : 0;
    Messages.put(out, message);
  }

  @Override
  public void append(byte[] entry, Runnable attachment) {
    entries.add(entry);
    tasks.add(() -> leader.apply(0, entry, attachment));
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
}
