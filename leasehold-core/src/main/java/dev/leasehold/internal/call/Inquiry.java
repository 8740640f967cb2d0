package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/** A call that asks the servers something, changes nothing, and goes to no owner. */
abstract class Inquiry<T> extends PendingCall {
  final Completion<T> completion;
  private final String server;

  /** The question that is out, if any is. */
  @Nullable Call asked;

  Inquiry(Router router, Key key, String server, Completion<T> completion) {
    super(router, key);
    this.server = server;
    this.completion = completion;
  }

  final void succeed(T answer) {
    asked = null;
    router.end(this);
    completion.succeed(answer);
  }

  @Override
  final Ask ask(Member owner) {
    throw new IllegalStateException("An inquiry is never forwarded");
  }

  @Override
  final void answered(Result result) {
    throw unexpected(result);
  }

  @Override
  void ended() {
    if (asked != null) {
      asked.cancel();
    }
  }

  @Override
  final String awaited() {
    return server;
  }

  @Override
  final void giveUp(String reason) {
    completion.fail(new NotAppliedException(reason));
  }
}
