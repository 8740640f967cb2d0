package dev.leasehold.lab.cluster;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.lab.history.Audits;
import dev.leasehold.lab.member.Watch;
import dev.leasehold.store.Key;

/** Lets the lab watch a member, and delay its messages. */
final class OwnHooks implements Hooks, Observer {
  private final Watch watch;

  OwnHooks(Watch watch) {
    this.watch = watch;
  }

  @Override
  public Observer observer() {
    return this;
  }

  @Override
  public Actor wrap(Actor actor) {
    return new DelayedActor(actor);
  }

  @Override
  public void serving(long member, Key key, long epoch) {
    if (!Audits.isOfLibrary(key)) {
      watch.serving(member, key.name(), epoch);
    }
  }

  @Override
  public void stopped(long member, Key key, long epoch) {
    if (!Audits.isOfLibrary(key)) {
      watch.stopped(member, key.name(), epoch);
    }
  }

  @Override
  public void renewed(Lease lease) {
    watch.renewed(lease.member().id(), lease.untilNanos());
  }
}
