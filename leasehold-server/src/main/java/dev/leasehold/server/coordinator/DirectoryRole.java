package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.lease.DirectoryMessages.Guess;
import dev.leasehold.internal.lease.DirectoryMessages.Placed;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.NotLeader;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Question;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.rpc.ServerMessages.ServersAre;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.server.reshape.MapMemory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica of a directory partition. It keeps the {@link DirectoryTable}, and passes requests to
 * its {@link DirectoryLeader} while it leads.
 */
public final class DirectoryRole implements Role<Runnable> {
  /**
   * A segment that fills up drops its free keys anyway, so sweeping only gives memory back. It
   * begins when many members have expired, which is when the thread has the most to do.
   */
  private static final long SWEEP_PAUSE_NANOS = 40 * Timing.MILLISECOND_NANOS;

  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final Layout layout;
  private final GroupId id;
  private final Audit audit;
  private final DirectoryMemory memory;
  private MapMemory maps = MapMemory.NONE;
  private AddressBook book;
  private Supplier<OptionalInt> ownGeneration = OptionalInt::empty;
  private DirectoryTable table;
  private @Nullable DirectoryLeader leader;
  private long nextSweepNanos;

  /** Makes a replica of a new cluster's only partition, which has its process's heap to itself. */
  public DirectoryRole(Env env, ReplicatedLog<Runnable> log, Layout layout, Audit audit) {
    this(env, log, layout, 0, audit, new DirectoryMemory(Runtime.getRuntime().maxMemory(), null));
  }

  /** Takes the cluster file's layout, whatever has become of the partitions since. */
  public DirectoryRole(
      Env env,
      ReplicatedLog<Runnable> log,
      Layout layout,
      int partition,
      Audit audit,
      DirectoryMemory memory) {
    this.memory = memory;
    this.env = env;
    this.log = log;
    this.layout = layout;
    this.id = GroupId.partition(partition);
    this.book = new AddressBook(layout.coordinators());
    this.audit = audit;
    this.table =
        new DirectoryTable(
            memory, new Holdings(partition, layout.partitionMap()), env.random().nextLong());
  }

  /** Has the partition go by the last map that its own server's replica of the lease group has. */
  public DirectoryRole remembering(Supplier<@Nullable RangeMap> logged) {
    maps =
        new MapMemory() {
          @Override
          public @Nullable RangeMap newest() {
            return logged.get();
          }

          @Override
          public boolean isComplete() {
            return true;
          }

          @Override
          public OptionalInt generation() {
            return ownGeneration.get();
          }
        };
    return this;
  }

  /** Has the partition share its server's book. */
  public DirectoryRole using(AddressBook shared) {
    book = shared;
    return this;
  }

  /**
   * Has the partition take only rosters of the generation that its own server's replica of the
   * lease group has. Another address of its cluster file may be another coordinator's by now, whose
   * epochs it would then issue a second time.
   */
  public DirectoryRole ofGeneration(IntSupplier own) {
    ownGeneration = () -> OptionalInt.of(own.getAsInt());
    return this;
  }

  @Override
  public void receive(Address from, Message message) {
    if (Question.refuseStray(env, from, message, id)) {
      return;
    }
    if (message instanceof Request request) {
      Caller caller = new Caller(from, request.call());
      if (leader != null) {
        leader.serve(caller, request.body());
      } else if (request.body() instanceof Guess guess
          && log.leader() != null
          && table.holdings().has(guess.key())) {
        // A replica that hears from no leader could be out of date by any amount.
        caller.reply(env, new Placed(table.find(guess.key())));
      } else {
        env.send(from, new NotLeader(request.call(), log.leader()));
      }
    } else if (message instanceof Probe probe) {
      env.send(from, probe.answer(leader != null, log.leader()));
    } else if (message instanceof ServersAre news) {
      book.take(news);
    } else if (message instanceof Roster roster && leader != null) {
      leader.learn(roster);
    } else if (message instanceof MapIs heard && leader != null) {
      leader.moves.handovers.heard(from, heard);
    } else if (leader != null) {
      leader.moves.rpc.receive(from, message);
    }
  }

  @Override
  public void disconnected(Address peer) {
    if (leader != null) {
      leader.moves.rpc.disconnected(peer);
    }
  }

  @Override
  public long endTurn() {
    long next = leader == null ? Long.MAX_VALUE : leader.endTurn();
    long now = env.clock().nanos();
    if (now >= nextSweepNanos) {
      if (!table.sweep()) {
        return next;
      }
      nextSweepNanos = now + SWEEP_PAUSE_NANOS;
    }
    return Math.min(next, nextSweepNanos);
  }

  @Override
  public void apply(long index, byte[] entry, @Nullable Runnable attachment) {
    long[] epochs = {};
    if (attachment instanceof DirectoryLeader.OwnEntry own) {
      epochs = table.apply(own.entry(), audit);
    } else if (!PartitionMoves.apply(entry, table, env)) {
      epochs = table.apply(DirectoryEntry.of(entry), audit);
    }
    if (attachment != null && leader != null) {
      leader.applied(epochs, attachment);
    }
  }

  @Override
  public List<Figure> figures() {
    return leader == null ? List.of() : leader.figures();
  }

  @Override
  public void startedLeading() {
    leader =
        new DirectoryLeader(
            env,
            log,
            Rpc.leading(env, book, id, log::replicas),
            layout,
            generation -> ownGeneration.get().orElse(generation) == generation,
            table,
            memory,
            maps);
  }

  @Override
  public void stoppedLeading() {
    if (leader != null) {
      leader.moves.handovers.close();
    }
    leader = null;
  }

  @Override
  public Snapshot snapshot() {
    return table.snapshot();
  }

  @Override
  public void restore(Path directory) throws IOException {
    // The heap may not hold both.
    table.discard();
    table = DirectoryTable.restore(directory, memory, table.holdings());
  }

  @Override
  public void close() {
    table.discard();
  }
}
