package dev.leasehold.internal.caller;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;

/** A hint about where a key belongs: brings it to this member, or has this member give it up. */
public final class PlaceOp extends Op {
  private final boolean here;
  private final Completion<Value> completion;

  public PlaceOp(Key key, boolean here, Completion<Value> completion) {
    super(key);
    this.here = here;
    this.completion = completion;
  }

  @Override
  void attempt(Router router) {
    if (here || router.host.has(key)) {
      router.route(this);
    } else {
      answered(router, Result.Plain.OK);
    }
  }

  @Override
  boolean followsKey() {
    return here;
  }

  @Override
  Ask ask(Router router, Member owner) {
    return here ? Ask.Plain.TAKE : Ask.Plain.RELEASE;
  }

  @Override
  void answered(Router router, Result result) {
    router.end(this);
    completion.succeed(Value.ABSENT);
  }

  @Override
  void giveUp(String reason) {
    completion.fail(new NotAppliedException(reason));
  }
}
