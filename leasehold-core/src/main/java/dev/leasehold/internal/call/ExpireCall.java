package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.owner.DueValues;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Removes a key that a read has found due, and gets the value to show instead: none, unless the key
 * has been written meanwhile. It is a write like any other, so no clock can bring the key back.
 */
final class ExpireCall extends PendingCall {
  private final Ask.Expire ask;
  private final Completion<?> read;
  private final Consumer<Value> then;
  private @Nullable PendingCall finder;

  private ExpireCall(
      Router router, Key key, long byMillis, Completion<?> read, Consumer<Value> then) {
    super(router, key);
    this.ask = new Ask.Expire(byMillis);
    this.read = read;
    this.then = then;
  }

  /** Starts it with the time that {@code finder} has left. If that runs out, {@code read} fails. */
  static void start(
      PendingCall finder, Key key, long byMillis, Completion<?> read, Consumer<Value> then) {
    ExpireCall call = new ExpireCall(finder.router, key, byMillis, read, then);
    call.finder = finder;
    call.watch = finder instanceof ReadCall ? finder.watch : null;
    finder.router.start(call, finder.deadlineNanos);
  }

  /** Returns what starts such calls for an owner, which does not wait for them. */
  static DueValues.Removals removals(Router router) {
    Completion<Value> nobody = Completion.of(unused -> {}, () -> {});
    return (key, byMillis, deadlineNanos) ->
        router.start(new ExpireCall(router, key, byMillis, nobody, nobody::succeed), deadlineNanos);
  }

  @Override
  Ask ask(Member owner) {
    return ask;
  }

  @Override
  void answered(Result result) {
    if (!(result instanceof Result.Found found)) {
      throw unexpected(result);
    } else if (found.value().expiresMillis() <= ask.byMillis()) {
      attempt();
    } else {
      router.end(this);
      if (finder != null) {
        finder.queuedNanos = Math.max(finder.queuedNanos, queuedNanos);
      }
      then.accept(found.value());
    }
  }

  @Override
  void giveUp(String reason) {
    read.fail(
        new NotAppliedException(reason + ". The key's time is up, and it must be removed first"));
  }
}
