package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Answer;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.FakeEnv;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.Holdings;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** The world of one leading role, in which time passes and quorums answer only when a test says. */
final class Script extends FakeEnv implements ReplicatedLog<Runnable> {
  static final Address CLIENT = new Address("client", 1);
  private static final List<Address> GROUP = List.of(new Address("replica", 1));
  static final Layout LAYOUT =
      new Layout("one", GROUP, List.of(GROUP), List.of(), Duration.ofDays(1));

  List<Address> group = GROUP;

  /** The processes that run the previous release. */
  final Set<Address> older = new HashSet<>();

  Level required = Level.OLDEST;

  final ArrayDeque<Runnable> entries = new ArrayDeque<>();
  final ArrayDeque<Runnable> confirmations = new ArrayDeque<>();
  final Role<Runnable> role;

  /** Takes what the role sends, other than answers. */
  BiConsumer<Address, Message> network = (to, message) -> {};

  private final ArrayDeque<Runnable> arriving = new ArrayDeque<>();
  private final Map<Long, List<Message>> answers = new HashMap<>();
  private long calls;

  Script(Function<Script, Role<Runnable>> roles) {
    super(GROUP.get(0));
    role = roles.apply(this);
    role.startedLeading();
  }

  static Holdings holdings() {
    return new Holdings(0, LAYOUT.partitionMap());
  }

  /** Delivers a new request in a turn of its own, and returns the list that its answers go to. */
  List<Message> call(Message body) {
    answers.put(++calls, new ArrayList<>());
    repeat(body);
    return answers.get(calls);
  }

  /** Delivers the last request again. */
  void repeat(Message body) {
    role.receive(CLIENT, new Request(calls, body));
    role.endTurn();
  }

  /** Has a message arrive with the quorum's next answer. */
  void deliver(Address from, Message message) {
    arriving.add(() -> role.receive(from, message));
  }

  /** The quorum answers everything that has been asked so far. */
  void quorum() {
    for (ArrayDeque<Runnable> waiting : List.of(entries, confirmations, arriving)) {
      for (int left = waiting.size(); left > 0; left--) {
        waiting.remove().run();
      }
    }
    role.endTurn();
  }

  /** Time passes in turns of 10 ms. */
  void run(long millis, boolean withQuorum) {
    for (long passed = 0; passed < millis; passed += 10) {
      if (withQuorum) {
        quorum();
      }
      stall(10);
      role.endTurn();
    }
  }

  @Override
  public void send(Address to, Message message) {
    if (message instanceof Answer answer) {
      answers.get(answer.call()).add(answer instanceof Reply reply ? reply.body() : answer);
    } else {
      network.accept(to, message);
    }
  }

  @Override
  public Level level(Address peer) {
    return older.contains(peer) ? Level.OLDEST : Level.CURRENT;
  }

  @Override
  public void requireLevel(Level level) {
    required = level;
  }

  @Override
  public void append(byte[] entry, Runnable attachment) {
    entries.add(() -> role.apply(0, entry, attachment));
  }

  @Override
  public void confirm(Runnable then) {
    confirmations.add(then);
  }

  @Override
  public Address leader() {
    return self();
  }

  @Override
  public List<Address> replicas() {
    return group;
  }
}
