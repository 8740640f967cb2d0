package dev.leasehold.sim.coordinator;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** A member process with the real lease keeper and directory client, and no engine. */
final class Service implements Membership, Actor, Directory.Listener {
  final Machine machine;
  final LeaseKeeper keeper;
  final List<Lease> leases = new ArrayList<>();
  final List<Key> recalled = new ArrayList<>();

  /** The keys, with their epochs, that it gives up when the directory is crowded. */
  final ArrayDeque<Map.Entry<Key, Long>> idle = new ArrayDeque<>();

  boolean working = true;
  boolean obeysRecalls = true;
  int renewals;
  Directory directory;
  private final Fleet fleet;
  private final Node keeperNode;
  private final Node engineNode;
  private final Rpc rpc;
  private Locator locator;

  /** The present incarnation's calls to the directory; null while there is none. */
  private Rpc directoryRpc;

  /** A call's reply, once it has come. */
  static final class Reply {
    Call call;
    Placement placement;
    boolean came;

    boolean granted() {
      return placement != null && placement.granted();
    }

    void set(Placement answer) {
      placement = answer;
      came = true;
    }
  }

  /** Its clock is as slow as the margin allows, which is the case that tempts an early expiry. */
  Service(Fleet fleet, String host, List<Address> coordinators) {
    this.fleet = fleet;
    machine = new Machine(fleet.world, host, 0.981);
    keeperNode = new Node(fleet.world, fleet.network, machine, new Address(host, 0));
    engineNode = new Node(fleet.world, fleet.network, machine, new Address(host, 7000));
    rpc = new Rpc(engineNode);
    keeper = new LeaseKeeper(keeperNode, coordinators, engineNode.self(), this);
    keeperNode.start(keeper);
    engineNode.start(this);
  }

  Lease lease() {
    return leases.get(leases.size() - 1);
  }

  long id() {
    return lease().member().id();
  }

  boolean holds() {
    return !leases.isEmpty() && holds(id());
  }

  boolean holds(long member) {
    return leases.stream()
        .anyMatch(
            lease ->
                lease.member().id() == member
                    && lease.holds(machine.peekNanos(), machine.peekWallMillis()));
  }

  void kill() {
    keeperNode.kill();
    engineNode.kill();
  }

  void execute(Runnable task) {
    engineNode.execute(task);
  }

  void send(Address to, Message message) {
    execute(() -> engineNode.send(to, message));
  }

  Reply ask(Key key, Terms terms) {
    Reply reply = new Reply();
    execute(() -> reply.call = directory.acquire(key, terms, reply::set));
    return reply;
  }

  Reply waitFor(Key key, Service silent) {
    return ask(key, new Terms(0, 0, silent.id()));
  }

  Placement acquire(Key key) {
    return acquire(key, Terms.PLAIN);
  }

  Placement acquire(Key key, Terms terms) {
    Reply reply = ask(key, terms);
    fleet.within(5000, () -> reply.came);
    return reply.placement;
  }

  /** Takes this many keys of a table. */
  List<Key> take(String table, int count) {
    List<Key> keys = new ArrayList<>();
    List<Reply> replies = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      keys.add(new Key(table, "key-" + i));
      replies.add(ask(keys.get(i), Terms.PLAIN));
    }
    fleet.within(5000, allGranted(replies));
    return keys;
  }

  static BooleanSupplier allGranted(List<Reply> replies) {
    ArrayDeque<Reply> open = new ArrayDeque<>(replies);
    return () -> {
      while (!open.isEmpty() && open.peek().granted()) {
        open.remove();
      }
      return open.isEmpty();
    };
  }

  Reply guess(Key key) {
    Reply reply = new Reply();
    execute(() -> locator.guess(key, reply::set));
    return reply;
  }

  Placement locate(Key key) {
    Reply reply = new Reply();
    execute(() -> locator.locate(key, reply::set));
    fleet.within(5000, () -> reply.came);
    return reply.placement;
  }

  void release(Key key, long epoch) {
    execute(() -> directory.release(key, epoch));
  }

  /** Asks a group's leader, as an operator's command would. */
  <M> M query(List<Address> group, Message question, Class<M> answer) {
    List<Message> replies = new ArrayList<>();
    execute(() -> rpc.group(GroupId.UNNAMED, group).call(question, replies::add));
    fleet.within(5000, () -> !replies.isEmpty());
    return answer.cast(replies.get(0));
  }

  @Override
  public void joined(Lease lease, Layout layout) {
    leases.add(lease);
    execute(() -> locator = new Locator(rpc, layout));
    execute(
        () -> {
          directoryRpc = new Rpc(engineNode);
          directory = new Directory(directoryRpc, layout, lease.member(), this);
        });
  }

  @Override
  public void crowded(int keys) {
    for (int left = keys; left > 0 && !idle.isEmpty(); left--) {
      Map.Entry<Key, Long> oldest = idle.remove();
      directory.release(oldest.getKey(), oldest.getValue());
    }
  }

  @Override
  public void recalled(Key key, long epoch) {
    recalled.add(key);
    if (obeysRecalls) {
      directory.release(key, epoch);
    }
  }

  @Override
  public void renewed(Lease lease) {
    renewals++;
  }

  @Override
  public void expired(Lease lease) {
    execute(
        () -> {
          directoryRpc.close();
          directoryRpc = null;
        });
  }

  @Override
  public boolean working() {
    return working;
  }

  @Override
  public void receive(Address from, Message message) {
    rpc.receive(from, message);
    if (directoryRpc != null) {
      directoryRpc.receive(from, message);
      directory.receive(from, message);
    }
  }

  @Override
  public void disconnected(Address peer) {
    rpc.disconnected(peer);
    if (directoryRpc != null) {
      directoryRpc.disconnected(peer);
    }
  }

  @Override
  public long endTurn() {
    return Math.min(rpc.endTurn(), directoryRpc == null ? Long.MAX_VALUE : directoryRpc.endTurn());
  }
}
