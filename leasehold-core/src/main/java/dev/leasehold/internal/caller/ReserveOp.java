package dev.leasehold.internal.caller;

import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Fetches a key's newest value for the lambdas that are waiting for it. They all run on that one
 * reservation, each on the value of the one before, so a hot key pauses for one round trip and not
 * one each.
 */
final class ReserveOp extends Op {
  private static final int MAX_CHAIN_BYTES = 1 << 20;

  private final List<WriteOp> waiting = new ArrayList<>(1);
  private final Router router;

  private ReserveOp(Key key, Router router) {
    super(key);
    this.router = router;
  }

  static void join(Router router, WriteOp write) {
    ReserveOp reserve = router.reserving.get(write.key);
    if (reserve != null) {
      reserve.waiting.add(write);
      return;
    }
    reserve = new ReserveOp(write.key, router);
    reserve.waiting.add(write);
    router.reserving.put(write.key, reserve);
    router.start(reserve, write.deadlineNanos);
  }

  private void startIfWanted() {
    waiting.removeIf(write -> write.done);
    if (waiting.isEmpty()) {
      router.reserving.remove(key);
    } else {
      router.start(this, waiting.get(0).deadlineNanos);
    }
  }

  @Override
  Ask ask(Router router, Member owner) {
    return Ask.Plain.RESERVE;
  }

  @Override
  void answered(Router router, Result result) {
    if (!(result instanceof Result.Reserved reserved)) {
      throw unexpected(result);
    }
    router.end(this);
    waiting.removeIf(write -> write.done);
    long lastWrite = reserved.lastWrite();
    Value value = reserved.value();
    boolean chainEnded = !router.context.joined();
    long bytes = 0;
    for (int i = 0; i < waiting.size(); i++) {
      WriteOp write = waiting.get(i);
      if (chainEnded) {
        write.attempt(router);
        continue;
      }
      if (write.isLargeOn(value)) {
        // Until that write is through, another reservation would get the value from before it.
        ReserveOp next = new ReserveOp(key, router);
        router.reserving.put(key, next);
        write.runAsideOn(
            router, Objects.requireNonNull(callee), lastWrite, value, next::startIfWanted);
        chainEnded = true;
        continue;
      }
      bytes += value.size();
      chainEnded = i == waiting.size() - 1 || bytes > MAX_CHAIN_BYTES;
      Value after =
          write.runOn(router, Objects.requireNonNull(callee), lastWrite, value, chainEnded);
      if (!write.done) {
        lastWrite = write.call;
        value = after;
      }
    }
  }

  @Override
  void ended(Router router) {
    router.reserving.remove(key);
  }

  /** Those that came later have time left, and try again. */
  @Override
  void giveUp(String reason) {
    for (WriteOp write : waiting) {
      if (write.done) {
        continue;
      }
      if (write.deadlineNanos <= deadlineNanos) {
        router.giveUp(write, reason);
      } else {
        router.pause(write, 0);
      }
    }
  }
}
