package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.mirror.Follower;
import dev.leasehold.internal.mirror.StoreCalls;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Runs a {@link Follower}'s thread in turns with the world's, never beside it, so that a seed
 * replays. Each of its calls goes through any member, so it outlives them all.
 */
final class MirrorThread implements StoreCalls, Clock {
  private static final long TIMEOUT_NANOS = 2 * SECOND;
  private static final long LONGEST_REAL_TURN_SECONDS = 120;

  private final Cluster cluster;
  private final World world;
  private final Semaphore followersTurn = new Semaphore(0);
  private final Semaphore worldsTurn = new Semaphore(0);
  private final Queue<Runnable> forWorld = new ArrayDeque<>();
  private volatile boolean isOpen = true;

  MirrorThread(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
  }

  void start(Follower follower) {
    follower.start();
    awaitFollower();
  }

  /** Has the world's thread do something once the follower's turn is over. */
  void inWorld(Runnable action) {
    forWorld.add(action);
  }

  private void resume() {
    if (isOpen) {
      followersTurn.release();
      awaitFollower();
    }
  }

  private void awaitFollower() {
    try {
      if (!worldsTurn.tryAcquire(LONGEST_REAL_TURN_SECONDS, TimeUnit.SECONDS)) {
        throw world.fail("P15", "a mirror's thread has died or hangs");
      }
    } catch (InterruptedException e) {
      throw new AssertionError(e);
    }
    while (!forWorld.isEmpty()) {
      forWorld.remove().run();
    }
  }

  private void endTurn() {
    if (isOpen) {
      worldsTurn.release();
      followersTurn.acquireUninterruptibly();
    }
  }

  @Override
  public void park(long nanos) {
    if (nanos > 0) {
      // A thread may oversleep, and each poll takes many events.
      inWorld(() -> world.after(nanos + world.between(1, 400 * MILLISECOND), this::resume));
      endTurn();
    }
  }

  @Override
  public Answer<FeedQuery.Page> readFeed(FeedQuery query, boolean isBehind) {
    return ask((store, reply) -> store.readFeed(query, reply));
  }

  @Override
  public Answer<Scan.Page> scan(Scan scan) {
    // Small pages let commits come between them.
    Scan shorter = new Scan(scan.table(), scan.prefix(), scan.after(), 2, true);
    return ask((store, reply) -> store.scan(shorter, reply));
  }

  @Override
  public Answer<HistorySetting> confirm(HistorySetting setting) {
    return ask((store, reply) -> store.setHistory(setting, reply));
  }

  /** Each wait after the first asks another member too, and any of their answers will do. */
  private <T> Answer<T> ask(BiConsumer<Store, Consumer<T>> question) {
    CompletableFuture<T> first = new CompletableFuture<>();
    Queue<Supplier<T>> tries = new ArrayDeque<>(List.of(askOnce(question, first)));
    return untilNanos ->
        first.isDone()
            ? first.join()
            : (tries.isEmpty() ? askOnce(question, first) : tries.remove()).get();
  }

  private <T> Supplier<T> askOnce(
      BiConsumer<Store, Consumer<T>> question, CompletableFuture<T> first) {
    CompletableFuture<T> answer = new CompletableFuture<>();
    inWorld(
        () -> {
          List<Service> steady = cluster.services.stream().filter(Service::steady).toList();
          world
              .pick(steady.isEmpty() ? cluster.services : steady)
              .withStore(
                  store ->
                      question.accept(
                          store, ((Consumer<T>) first::complete).andThen(answer::complete)));
          world.after(TIMEOUT_NANOS, () -> answer.cancel(false));
        });
    return () -> {
      if (!answer.isDone()) {
        inWorld(
            () -> {
              var unused = answer.whenComplete((page, failure) -> world.after(0, this::resume));
            });
        endTurn();
      }
      if (!isOpen || answer.isCancelled()) {
        throw new NotAppliedException("No answer");
      }
      return answer.join();
    };
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  /** Lets the follower's thread run to its end. */
  void close() {
    isOpen = false;
    followersTurn.release();
  }

  @Override
  public long nanos() {
    return world.now();
  }

  @Override
  public long wallMillis() {
    throw new UnsupportedOperationException("A mirror needs no time of day");
  }
}
