package dev.leasehold.internal.call;

import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.cluster.Peer;
import dev.leasehold.internal.member.SideThread;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.Stopwatch;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Fetches a key's newest value for the lambdas that are waiting for it. They all run on that one
 * reservation, each on the value of the one before, so a hot key pauses for one round trip and not
 * one each. Writes that a thread has started between two of its lambdas run here with them.
 */
final class ReserveCall extends PendingCall {
  private static final int MAX_CHAIN_BYTES = 1 << 20;

  private final List<WriteCall> waiting = new ArrayList<>(1);

  /** The lambda whose thread's earlier write the owner is to run first, if there is one. */
  private @Nullable WriteCall follower;

  private ReserveCall(Router router, Key key) {
    super(router, key);
    watch = new Stopwatch(Phase.OTHER_FUNCTION, router.context.recentNanos());
  }

  /** Before it starts and after it ends, its lambdas wait for those that run before them. */
  @Override
  Phase phaseOf(Step wait) {
    return wait == Step.ENDED || wait == Step.ACTIVE ? Phase.OTHER_FUNCTION : super.phaseOf(wait);
  }

  private void add(WriteCall write) {
    waiting.add(write);
    if (write.watch != null) {
      write.watch.waitFor(Objects.requireNonNull(watch));
    }
  }

  /**
   * Whether a lambda may ask for its value while the write before it is still out. The request then
   * follows that write at the owner, so it must be one that has yet to be sent.
   */
  static boolean mayFollow(Router router, WriteCall lambda) {
    return !router.reserving.containsKey(lambda.key) && router.order.ahead(lambda) != null;
  }

  static void join(Router router, WriteCall write) {
    write.await(Step.AWAITS_RESERVATION);
    ReserveCall reserve = router.reserving.get(write.key);
    if (reserve != null) {
      reserve.add(write);
      return;
    }
    reserve = new ReserveCall(router, write.key);
    reserve.add(write);
    reserve.follower = router.order.earlier(write) == null ? null : write;
    router.reserving.put(write.key, reserve);
    router.start(reserve, write.deadlineNanos);
  }

  private void startIfWanted() {
    waiting.removeIf(WriteCall::hasEnded);
    if (waiting.isEmpty()) {
      router.reserving.remove(key);
    } else {
      router.start(this, waiting.get(0).deadlineNanos);
    }
  }

  @Override
  Ask ask(Member owner) {
    return Ask.Plain.RESERVE;
  }

  @Override
  void forward(Member owner, @Nullable Peer at, boolean confirmed, long nowNanos) {
    if (follower != null && (follower.hasEnded() || router.order.earlier(follower) == null)) {
      follower = null;
    }
    WriteCall ahead = follower == null ? null : router.order.ahead(follower);
    if (follower != null && (ahead == null || !owner.equals(ahead.callee()))) {
      goOnWithoutFollower();
      return;
    }
    boolean runsAside =
        waiting.stream().anyMatch(write -> write.localRun().belongsAside(owner, Value.ABSENT));
    long after = ahead == null ? 0 : ahead.number();
    router.post(
        this, owner, at, confirmed, nowNanos, Forward.ANY_TIME, after, List.of(), runsAside);
  }

  /** Leaves that lambda to wait until the write before it has ended, or has been sent anew. */
  private void goOnWithoutFollower() {
    WriteCall lambda = Objects.requireNonNull(follower);
    follower = null;
    waiting.remove(lambda);
    if (!lambda.hasEnded() && router.order.earlier(lambda) != null) {
      lambda.goOnFrom(Step.AWAITS_RESERVATION);
      lambda.await(Step.BLOCKED);
    } else if (!lambda.hasEnded()) {
      add(lambda);
    }
    if (waiting.isEmpty()) {
      router.end(this);
    } else {
      attempt();
    }
  }

  @Override
  void answered(Result result) {
    if (result == Result.Plain.OUT_OF_ORDER) {
      goOnWithoutFollower();
      return;
    }
    if (!(result instanceof Result.Reserved reserved)) {
      throw unexpected(result);
    }
    router.end(this);
    router.host.keys.table(key.table()).saw(reserved.value());
    ReservedTurn turn = new ReservedTurn(this, reserved);
    List<WriteCall> chain = chain();
    long bytes = 0;
    for (int i = 0; i < chain.size(); i++) {
      WriteCall write = chain.get(i);
      LocalRun run = write.localRun();
      boolean aside = run.belongsAside(turn.owner, turn.value());
      // Code that runs aside is slow, or may be a repeat, whose result would void all that follow.
      if (!router.context.joined()
          || bytes > MAX_CHAIN_BYTES
          || run.isBarred()
          || (aside && !turn.isLast())) {
        turn.end();
        tryAgain(chain, i);
        return;
      }
      write.goOnFrom(write.step() == Step.BLOCKED ? Step.BLOCKED : Step.AWAITS_RESERVATION);
      run.beginsOn(turn.value());
      Supplier<SideThread.Run> setAside = endingAside(chain, i, turn);
      if (aside) {
        router.sideThread.run(setAside.get(), false);
        return;
      }
      bytes += turn.value().size();
      run.runOn(turn, i == chain.size() - 1 || bytes > MAX_CHAIN_BYTES, setAside);
    }
    turn.end();
  }

  /** Returns what ends a chain with a write whose code runs aside. */
  private Supplier<SideThread.Run> endingAside(
      List<WriteCall> chain, int index, ReservedTurn turn) {
    return () -> {
      // Until that write is through, another reservation would get the value from before it.
      ReserveCall next = new ReserveCall(router, key);
      router.reserving.put(key, next);
      SideThread.Run run = chain.get(index).localRun().setAside(turn, next::startIfWanted);
      tryAgain(chain, index + 1);
      return run;
    };
  }

  /** Leaves the rest of a chain to the next reservation. */
  private static void tryAgain(List<WriteCall> chain, int from) {
    for (WriteCall write : chain.subList(from, chain.size())) {
      if (write.step() == Step.AWAITS_RESERVATION) {
        write.goOnFrom(Step.AWAITS_RESERVATION);
        write.attempt();
      }
    }
  }

  /**
   * Returns each waiting lambda, and what waits behind it in its thread up to the last lambda. It
   * takes only as many of a thread's writes as can be sent, since the rest would run for nothing.
   */
  private List<WriteCall> chain() {
    List<WriteCall> chain = new ArrayList<>(waiting.size());
    for (WriteCall first : waiting) {
      int size = chain.size();
      int end = size + (first.hasEnded() ? 0 : WriteOrder.roomFrom(first));
      for (WriteCall write = first;
          write != null && chain.size() < end && !write.hasEnded() && write.canRunHere();
          write = router.order.blockedBehind(write)) {
        chain.add(write);
        size = write.runsHere() ? chain.size() : size;
      }
      chain.subList(size, chain.size()).clear();
    }
    return chain;
  }

  @Override
  void ended() {
    router.reserving.remove(key);
  }

  /** Those that came later have time left, and try again. */
  @Override
  void giveUp(String reason) {
    for (WriteCall write : waiting) {
      if (write.hasEnded()) {
        continue;
      }
      if (write.deadlineNanos <= deadlineNanos) {
        router.giveUp(write, reason);
      } else {
        write.goOnFrom(Step.AWAITS_RESERVATION);
        router.pause(write, 0);
      }
    }
  }
}
