package dev.leasehold.internal.call;

import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Call;
import dev.leasehold.store.Store;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * An {@code erase}: its write, and then the removal of the key's transactions' arguments from other
 * keys' histories. In that order no transaction can come between the two and be missed. A retry is
 * answered from the write's receipt, and does the second step again. That step goes by the key's
 * last erasure, which may be a later one than this, and whose arguments must go as well.
 *
 * <p>The bundled store and PostgreSQL take the second step by themselves too, in case the caller is
 * gone. This one lets the call return only once it is done.
 */
public final class Erasure implements Completion<Value> {
  private final Router router;
  private final Change change;
  private final Completion<Value> caller;
  private final WriteCall write;

  private Erasure(Router router, Change change, long thread, Completion<Value> caller) {
    this.router = router;
    this.change = change;
    this.caller = caller;
    write = new WriteCall(router, change, thread, this);
  }

  /** Returns the write, of which {@code caller} hears only after the second step. */
  public static WriteCall of(Router router, Change change, long thread, Completion<Value> caller) {
    return new Erasure(router, change, thread, caller).write;
  }

  @Override
  public boolean succeed(Value result) {
    if (!router.context.store().keepsHistory()) {
      return caller.succeed(result);
    }
    this.<Store.Reading>ask(
        (store, reply) -> store.read(write.key, reply),
        reading -> eraseArguments(Ledger.lifeOf(reading.row()), result));
    // The caller may yet have to retry, so the receipt must stay.
    return false;
  }

  private void eraseArguments(long life, Value result) {
    if (life == 0) {
      // An earlier release has made this erasure, which landed only while no history was kept.
      caller.succeed(result);
      return;
    }
    this.<Value>ask(
        (store, reply) -> store.eraseArguments(write.key, life - 1, () -> reply.accept(result)),
        caller::succeed);
  }

  private <T> void ask(BiFunction<Store, Consumer<T>, Call> question, Consumer<T> then) {
    router.start(
        new HistoryCall<>(router, write.key, question, Completion.of(then, this::timedOut)),
        write.deadlineNanos);
  }

  private void timedOut() {
    caller.fail(
        new OutcomeUnknownException(
            write.key
                + " is erased, but other keys' histories may still hold the arguments of its"
                + " transactions, since a part of the store did not answer in time",
            change.stamp().givenId()));
  }

  @Override
  public boolean fail(RuntimeException failure) {
    return caller.fail(failure);
  }
}
