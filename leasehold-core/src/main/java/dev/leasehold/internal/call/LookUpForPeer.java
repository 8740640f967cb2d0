package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Locator;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.PeerMessage;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/**
 * Asks the directory about a key, for a member that cannot. It gives up if that is slow here too.
 */
public final class LookUpForPeer extends Timer {
  private final Context context;
  private final Address peer;
  private final Key key;
  private final Call lookUp;

  private LookUpForPeer(Context context, Locator locator, Address peer, Key key) {
    this.context = context;
    this.peer = peer;
    this.key = key;
    lookUp = locator.locate(key, this::found);
  }

  public static void start(Context context, Address peer, Key key) {
    Locator locator = context.locator();
    if (locator != null) {
      context.timers.set(
          new LookUpForPeer(context, locator, peer, key), context.now() + Tuning.SLOW_SERVER_NANOS);
    }
  }

  private void found(Directory.@Nullable Placement placement) {
    context.timers.cancel(this);
    if (context.joined()) {
      long owner = placement == null ? 0 : placement.owner().id();
      long epoch = placement == null ? 0 : placement.epoch();
      context.send(peer, new PeerMessage.Listed(key, owner, epoch, context.self().id()));
    }
  }

  @Override
  protected void due(long nowNanos) {
    lookUp.cancel();
  }
}
