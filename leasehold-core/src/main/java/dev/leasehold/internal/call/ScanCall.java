package dev.leasehold.internal.call;

import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.peer.Ask;
import dev.leasehold.internal.peer.Result;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import org.jspecify.annotations.Nullable;

/** Asks the store for a page of a table. It takes no key, and no owner hears of it. */
public final class ScanCall extends PendingCall {
  private final Scan scan;
  private final Completion<Scan.Page> completion;
  private @Nullable Call asked;

  public ScanCall(Router router, Scan scan, Completion<Scan.Page> completion) {
    super(router, new Key(scan.table(), scan.prefix() + "*"));
    this.scan = scan;
    this.completion = completion;
  }

  @Override
  long bytes() {
    return Scan.PAGE_BYTES;
  }

  @Override
  void attempt() {
    if (!router.context.hasStore()) {
      router.backOff(this);
      return;
    }
    try {
      asked = router.context.store().scan(scan, this::read);
    } catch (UnsupportedOperationException e) {
      router.end(this);
      completion.fail(e);
    }
  }

  private void read(Scan.Page page) {
    asked = null;
    router.end(this);
    completion.succeed(page);
  }

  @Override
  Ask ask(Member owner) {
    throw new IllegalStateException("A scan is never forwarded");
  }

  @Override
  void answered(Result result) {
    throw unexpected(result);
  }

  @Override
  void ended() {
    if (asked != null) {
      asked.cancel();
    }
  }

  @Override
  String awaited() {
    return Waits.STORE;
  }

  @Override
  void giveUp(String reason) {
    completion.fail(new NotAppliedException(reason));
  }
}
