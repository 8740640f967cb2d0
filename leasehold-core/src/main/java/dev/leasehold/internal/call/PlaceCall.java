package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;

/** A hint about where a key belongs: brings it to this member, or has this member give it up. */
public final class PlaceCall extends PendingCall {
  private final boolean here;
  private final Completion<Value> completion;

  public PlaceCall(Router router, Key key, boolean here, Completion<Value> completion) {
    super(router, key);
    this.here = here;
    this.completion = completion;
  }

  @Override
  void attempt() {
    if (here && lacksStore() && !router.host.keys.serves(key)) {
      router.backOff(this);
    } else if (here || router.host.keys.get(key) != null) {
      router.route(this);
    } else {
      answered(Result.Plain.OK);
    }
  }

  /** It could not load the key then, and would only take it from a member that can serve it. */
  private boolean lacksStore() {
    return router.context.reach.isLate(router.context.shards.of(key), router.context.now());
  }

  @Override
  String awaited() {
    return here && lacksStore() ? Waits.STORE : super.awaited();
  }

  @Override
  boolean followsKey() {
    return here && !lacksStore();
  }

  @Override
  Ask ask(Member owner) {
    return here ? Ask.Plain.TAKE : Ask.Plain.RELEASE;
  }

  @Override
  void answered(Result result) {
    if (result == Result.Plain.NO_LEASE || (here && result instanceof Result.Redirect)) {
      router.backOff(this);
      return;
    }
    router.end(this);
    completion.succeed(Value.ABSENT);
  }

  @Override
  void giveUp(String reason) {
    completion.fail(new NotAppliedException(reason));
  }
}
