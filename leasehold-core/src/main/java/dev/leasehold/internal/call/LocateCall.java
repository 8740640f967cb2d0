package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.Owner;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Asks the directory who owns a key, without taking it. */
public final class LocateCall extends PendingCall {
  private final Completion<Optional<Owner>> completion;
  private @Nullable Call lookup;

  public LocateCall(Router router, Key key, Completion<Optional<Owner>> completion) {
    super(router, key);
    this.completion = completion;
  }

  @Override
  void attempt() {
    Context context = router.context;
    Locator locator = context.locator();
    if (locator == null) {
      router.backOff(this);
    } else if (router.host.keys.serves(key)) {
      found(context.self());
    } else {
      lookup =
          locator.locate(key, placement -> found(placement == null ? null : placement.owner()));
    }
  }

  private void found(@Nullable Member owner) {
    lookup = null;
    router.end(this);
    completion.succeed(
        Optional.ofNullable(owner)
            .map(
                member ->
                    new Owner(
                        member.id(),
                        member.address().toString(),
                        member.id() == router.host.member())));
  }

  @Override
  Ask ask(Member owner) {
    throw new IllegalStateException("A look-up is never forwarded");
  }

  @Override
  void answered(Result result) {
    throw unexpected(result);
  }

  @Override
  void ended() {
    if (lookup != null) {
      lookup.cancel();
    }
  }

  @Override
  String awaited() {
    return Waits.COORDINATOR;
  }

  @Override
  void giveUp(String reason) {
    completion.fail(new NotAppliedException(reason));
  }
}
