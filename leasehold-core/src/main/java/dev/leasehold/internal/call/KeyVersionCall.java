package dev.leasehold.internal.call;

import dev.leasehold.store.Key;

/** Asks the store for a key's version, which rises with each commit and leaps after a repair. */
public final class KeyVersionCall extends Inquiry<Long> {
  public KeyVersionCall(Router router, Key key, Completion<Long> completion) {
    super(router, key, Waits.STORE, completion);
  }

  @Override
  void attempt() {
    if (!router.context.hasStore()) {
      router.backOff(this);
      return;
    }
    asked =
        router
            .context
            .store()
            .read(
                key,
                reading -> {
                  if (!router.context.isAbandoned()) {
                    succeed(reading.row().version());
                  }
                });
  }
}
