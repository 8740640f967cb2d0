package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Keeper} may use of its replica's {@link Leader}, and how it takes on work there.
 */
final class Leading {
  final Env env;
  final Proposals proposals;
  final Queries queries;
  final KeyQueries keyQueries;
  final ShardTime time;
  final CopiedSettings copiedSettings;

  /** Gives the way to call a shard, by its number. */
  final IntFunction<ReplicaGroup> shards;

  /** False from the moment that this leader has resigned. */
  final BooleanSupplier isCurrent;

  private final ShardState state;
  private final LockWaits lockWaits;
  private final Map<Class<?>, BiConsumer<Caller, Message>> reads = new HashMap<>();
  private final Map<Class<?>, BiConsumer<Caller, Message>> changes = new HashMap<>();
  private final List<Runnable> chores = new ArrayList<>();
  private final List<Runnable> turnEnds = new ArrayList<>();

  private final List<Screen> screens = new ArrayList<>();

  /** Looks at a commit or a claim before the leader proposes it. */
  @FunctionalInterface
  interface Screen {
    /**
     * Returns false to let it pass. Otherwise it answers the caller, or later gives {@code again}
     * the request that is to be handled in its place.
     */
    boolean putsOff(Caller caller, Message request, Consumer<Message> again);
  }

  /** Answers requests about one key. */
  @FunctionalInterface
  interface KeyQueries {
    /**
     * Asks for the answer once the replica is sure that it leads, and has the key unlocked. It is
     * null if the caller is answered in another way.
     */
    void add(Caller caller, Key key, Supplier<@Nullable Message> answer);
  }

  Leading(
      ShardState state,
      Env env,
      Proposals proposals,
      LockWaits lockWaits,
      Queries queries,
      KeyQueries keyQueries,
      ShardTime time,
      CopiedSettings copiedSettings,
      IntFunction<ReplicaGroup> shards,
      BooleanSupplier isCurrent) {
    this.shards = shards;
    this.state = state;
    this.env = env;
    this.proposals = proposals;
    this.lockWaits = lockWaits;
    this.queries = queries;
    this.keyQueries = keyQueries;
    this.time = time;
    this.copiedSettings = copiedSettings;
    this.isCurrent = isCurrent;
  }

  /** Takes on a request that changes nothing, and so comes even while the log is backed up. */
  <M extends Message> void onRead(Class<M> type, BiConsumer<Caller, M> handler) {
    reads.put(type, (caller, request) -> handler.accept(caller, type.cast(request)));
  }

  /** Does the same, and passes the request on once the replica has made sure that it leads. */
  <M extends Message> void onQuery(Class<M> type, BiConsumer<Caller, M> handler) {
    onRead(type, (caller, request) -> queries.add(caller, () -> handler.accept(caller, request)));
  }

  /** Takes on a request that comes only while the log has room. A backup may be loading. */
  <M extends Message> void onChange(Class<M> type, BiConsumer<Caller, M> handler) {
    changes.put(type, (caller, request) -> handler.accept(caller, type.cast(request)));
  }

  void screenChanges(Screen screen) {
    screens.add(screen);
  }

  /** Asks each {@link Screen}. */
  boolean putsOff(Caller caller, Message request, Consumer<Message> again) {
    for (int i = 0; i < screens.size(); i++) {
      if (screens.get(i).putsOff(caller, request, again)) {
        return true;
      }
    }
    return false;
  }

  /** Has a task run five times a second, unless the shard waits to be resumed. */
  void onChores(Runnable task) {
    chores.add(task);
  }

  void onTurnEnd(Runnable task) {
    turnEnds.add(task);
  }

  /** Returns a new queue of reads with a cursor. */
  RangeReads<RangeReads.Work> cursorReads() {
    RangeReads<RangeReads.Work> queue = RangeReads.withCursor(state, lockWaits, env);
    onTurnEnd(queue::endTurn);
    return queue;
  }

  /** Returns a new queue of reads of an index. */
  RangeReads<RangeReads.SortedWork> sortedReads(Storage.Index index) {
    RangeReads<RangeReads.SortedWork> queue = RangeReads.in(index, state, lockWaits, env);
    onTurnEnd(queue::endTurn);
    return queue;
  }

  /** Returns a new queue of reads that are done in some other way, so many at a time. */
  <W> RangeReads<W> reads(
      int mostInBatch, Function<List<W>, CompletableFuture<List<Runnable>>> read) {
    RangeReads<W> queue = new RangeReads<>(state, lockWaits, env, mostInBatch, read);
    onTurnEnd(queue::endTurn);
    return queue;
  }

  boolean isRead(Message request) {
    return reads.containsKey(request.getClass());
  }

  boolean isChange(Message request) {
    return changes.containsKey(request.getClass());
  }

  /** Passes a read or a change to its keeper. */
  void handle(Caller caller, Message request) {
    Objects.requireNonNull((isRead(request) ? reads : changes).get(request.getClass()))
        .accept(caller, request);
  }

  void runChores() {
    chores.forEach(Runnable::run);
  }

  void endTurn() {
    turnEnds.forEach(Runnable::run);
  }
}
