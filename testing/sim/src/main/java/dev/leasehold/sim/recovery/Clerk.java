package dev.leasehold.sim.recovery;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.shard.ShardedStore;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A member that does nothing but count each key's writes in its value. It keeps its lease and calls
 * the servers with the production classes, but has no engine, so that every answer is the servers'
 * own.
 */
final class Clerk implements Actor, Membership {
  private static final long PATIENCE_NANOS = 3 * World.SECOND;

  final Machine machine;
  private final World world;
  private final Tally tally;
  private final Node keeperNode;
  private final Node node;
  private final LeaseKeeper keeper;
  private @Nullable Tenure tenure;
  private long dueNanos;

  /** Whether it only shows the keys that it has. */
  boolean isIdle;

  Clerk(Site site, Machine machine) {
    this.world = site.world;
    this.tally = site.tally;
    this.machine = machine;
    this.keeperNode = new Node(world, site.network, machine, site.newCaller(machine));
    this.node = new Node(world, site.network, machine, new Address(machine.name(), 7000));
    this.keeper = new LeaseKeeper(keeperNode, site.file.coordinators(), node.self(), this);
    keeperNode.start(keeper);
    node.start(this);
  }

  void kill() {
    keeperNode.kill();
    node.kill();
  }

  boolean holdsLease() {
    return tenure != null && tenure.lease.holds(machine.nanos(), machine.wallMillis());
  }

  @Override
  public void joined(Lease lease, Layout layout) {
    node.execute(() -> tenure = new Tenure(lease, layout));
  }

  @Override
  public void renewed(Lease lease) {}

  @Override
  public void expired(Lease lease) {
    node.execute(() -> tenure = null);
  }

  @Override
  public boolean working() {
    return true;
  }

  @Override
  public void receive(Address from, Message message) {
    if (tenure != null) {
      tenure.rpc.receive(from, message);
    }
  }

  @Override
  public void disconnected(Address peer) {
    if (tenure != null) {
      tenure.rpc.disconnected(peer);
    }
  }

  @Override
  public long endTurn() {
    Tenure present = tenure;
    if (present == null) {
      return Long.MAX_VALUE;
    }
    if (machine.nanos() >= dueNanos) {
      dueNanos = machine.nanos() + world.between(20 * World.MILLISECOND, 300 * World.MILLISECOND);
      if (holdsLease()) {
        present.owned.forEach(
            (key, own) -> tally.shown(key, own.count, tally.floorOf(key), "the heap of " + this));
      }
      if (!isIdle) {
        present.use(world.pick(tally.keys));
      }
    }
    return Math.min(dueNanos, present.rpc.endTurn());
  }

  @Override
  public String toString() {
    return machine.name();
  }

  private record Owned(long epoch, long version, long count) {
    Owned(long epoch, Row row) {
      this(epoch, row.version(), countIn(row));
    }
  }

  private static long countIn(Row row) {
    return row.value() == null ? 0 : ByteBuffer.wrap(row.value()).getLong();
  }

  private record Waiting(Call call, long untilNanos) {}

  /** All that is held under one lease. */
  private final class Tenure {
    final Lease lease;
    final Rpc rpc = new Rpc(node, keeper.book());
    final Directory directory;
    final Store store;

    /** A key is not here while its commit is under way, nor after any doubt. */
    final Map<Key, Owned> owned = new LinkedHashMap<>();

    final Map<Key, Waiting> waiting = new HashMap<>();
    long commits;

    Tenure(Lease lease, Layout layout) {
      this.lease = lease;
      this.directory = new Directory(rpc, layout, lease.member(), (key, epoch) -> {});
      this.store = new ShardedStore(rpc, layout);
    }

    void use(Key key) {
      Waiting earlier = waiting.get(key);
      if (earlier != null) {
        if (machine.nanos() >= earlier.untilNanos) {
          earlier.call.cancel();
          waiting.remove(key);
        }
        return;
      }
      Owned own = owned.remove(key);
      if (own == null) {
        await(key, world.chance(0.3) ? read(key) : acquire(key));
      } else if (holdsLease() && world.chance(0.1)) {
        directory.release(key, own.epoch);
      } else if (holdsLease() || world.chance(0.01)) {
        await(key, commit(key, own));
      } else {
        // A refused commit would drop the key, and a revived lease then have nothing to show.
        owned.put(key, own);
      }
    }

    private void await(Key key, Call call) {
      waiting.put(key, new Waiting(call, machine.nanos() + PATIENCE_NANOS));
    }

    private Call read(Key key) {
      long floor = tally.floorOf(key);
      return store.read(
          key,
          reading -> {
            waiting.remove(key);
            tally.shown(key, countIn(reading.row()), floor, "a read");
          });
    }

    private Call acquire(Key key) {
      return directory.acquire(
          key,
          Directory.Terms.PLAIN,
          placement -> {
            waiting.remove(key);
            if (placement.granted()) {
              await(key, claim(key, placement.epoch()));
            }
          });
    }

    private Call claim(Key key, long epoch) {
      long floor = tally.floorOf(key);
      return store.claim(
          key,
          epoch,
          claim -> {
            waiting.remove(key);
            Row row = claim.row();
            if (row != null) {
              tally.shown(key, countIn(row), floor, "a claim");
              owned.put(key, new Owned(epoch, row));
            }
          });
    }

    private Call commit(Key key, Owned own) {
      byte[] value = ByteBuffer.allocate(Long.BYTES).putLong(own.count + 1).array();
      Row row = new Row(own.version + 1, 0, new byte[0], value);
      Commit commit =
          new Commit(
              lease.member().id(),
              ++commits,
              0,
              List.of(new Commit.Write(key, own.epoch, row, List.of())));
      return store.commit(
          commit,
          accepted -> {
            waiting.remove(key);
            if (accepted) {
              tally.acknowledged(key, countIn(row), row.version());
              owned.put(key, new Owned(own.epoch, row));
            }
          });
    }
  }
}
